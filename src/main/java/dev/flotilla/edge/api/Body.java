package dev.flotilla.edge.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.google.protobuf.ByteString;
import dev.flotilla.edge.http.Json;
import dev.flotilla.runtime.Failure.Code;
import java.util.OptionalLong;
import java.util.function.Predicate;

/**
 * A management call's JSON body, whatever its Content-Type says. A null field counts as absent. A
 * wrong one throws a {@code BAD_REQUEST} that names it.
 */
final class Body {
  private final JsonNode fields;

  Body(ByteString bytes) {
    JsonNode parsed = Json.parse(bytes);
    if (!parsed.isObject() && !parsed.isMissingNode()) {
      throw Code.BAD_REQUEST.because("the body must be a JSON object");
    }
    this.fields = parsed;
  }

  boolean has(String field) {
    return fields.hasNonNull(field);
  }

  /** True also for a field that is null. */
  boolean mentions(String field) {
    return fields.has(field);
  }

  String string(String field) {
    if (!has(field)) {
      throw Code.BAD_REQUEST.because("the body needs the field \"" + field + "\"");
    }
    return expect(field, JsonNode::isTextual, "a string").textValue();
  }

  String string(String field, String fallback) {
    return has(field) ? string(field) : fallback;
  }

  boolean flag(String field) {
    return has(field) && expect(field, JsonNode::isBoolean, "true or false").booleanValue();
  }

  OptionalLong count(String field) {
    return has(field)
        ? OptionalLong.of(expect(field, Body::isCount, "a whole number, 0 or more").longValue())
        : OptionalLong.empty();
  }

  /** Refuses a field whose meaning would otherwise be dropped without a word. */
  void refuse(String field) {
    if (has(field) && !fields.get(field).equals(BooleanNode.FALSE)) {
      throw Code.BAD_REQUEST.because("\"" + field + "\" is not supported");
    }
  }

  private JsonNode expect(String field, Predicate<JsonNode> valid, String expected) {
    JsonNode value = fields.get(field);
    if (!valid.test(value)) {
      throw Code.BAD_REQUEST.because("\"" + field + "\" must be " + expected);
    }
    return value;
  }

  private static boolean isCount(JsonNode value) {
    return value.canConvertToExactIntegral() && value.canConvertToLong() && value.longValue() >= 0;
  }
}
