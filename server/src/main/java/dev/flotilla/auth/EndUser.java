package dev.flotilla.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.flotilla.runtime.Failure.Code;
import java.util.regex.Pattern;

/**
 * Who an end user is, as stored operations see it.
 *
 * @param sub their {@code $uid}
 * @param claims each is their {@code $claim_NAME}. Nobody may change them. A list or an object is
 *     kept as its JSON, which is what SQL gets, and a thirtieth of the heap of its tree.
 */
public record EndUser(String sub, ObjectNode claims) {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int MAX_SUB_CHARS = 256;
  private static final Pattern CLAIM_NAME = Pattern.compile("\\w{1,64}");

  public EndUser {
    // Two texts that are cut at a NUL, or that lose half of a pair, could become one id.
    if (sub.isEmpty() || sub.length() > MAX_SUB_CHARS || !isWhole(sub)) {
      throw Code.BAD_REQUEST.because(
          "a user's \"sub\" must be valid text of 1 to %s characters".formatted(MAX_SUB_CHARS));
    }
    claims.forEachEntry((name, value) -> {
      checkClaimName(name);
      if (!isWhole(value.isTextual() ? value.textValue() : value.toString())
          || (value.isIntegralNumber() && !value.canConvertToLong())
          || (value.isNumber() && !Double.isFinite(value.doubleValue()))) {
        throw Code.BAD_REQUEST.because("SQL cannot hold the value of the claim " + name);
      }
    });
    claims = withoutTrees(claims);
  }

  private static ObjectNode withoutTrees(ObjectNode claims) {
    ObjectNode flat = JSON.createObjectNode();
    claims.forEachEntry((name, value) ->
        flat.set(
            name,
            value.isContainerNode() ? flat.rawValueNode(new RawValue(value.toString())) : value));
    return flat;
  }

  static ObjectNode parseClaims(String json) {
    try {
      return JSON.readValue(json, ObjectNode.class);
    } catch (JsonProcessingException e) {
      throw Code.UNAUTHORIZED.because("a token's claims are not valid JSON");
    }
  }

  static void checkClaimName(String name) {
    if (!CLAIM_NAME.matcher(name).matches()) {
      throw Code.BAD_REQUEST.because(
          "a claim's name must be 1 to 64 letters, digits and underscores");
    }
  }

  private static boolean isWhole(String text) {
    return text.indexOf('\0') < 0 && UTF_8.newEncoder().canEncode(text);
  }
}
