package dev.flotilla.edge.api.rest;

import static com.google.common.base.Strings.nullToEmpty;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import dev.flotilla.auth.EndUser;
import dev.flotilla.auth.Issuer;
import dev.flotilla.auth.KeySet;
import dev.flotilla.edge.JwksOrigins;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.runtime.Failure.Code;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The fields of a mint that make a user token or an app key. */
final class EndUserFields {
  record User(String sub, @Nullable JsonNode claims) {
    EndUser identity() {
      if (claims == null || claims.isNull()) {
        return new EndUser(sub, ApiJson.object());
      }
      if (claims instanceof ObjectNode object) {
        return new EndUser(sub, object);
      }
      throw Code.BAD_REQUEST.because("\"user.claims\" must be an object");
    }
  }

  record SignIn(
      String issuer,
      String audience,
      @Nullable String jwksUrl,
      @Nullable JsonNode jwks,
      @Nullable List<@Nullable String> claims,
      @Nullable String prefix) {
    Issuer checked(JwksOrigins origins) {
      Issuer checked =
          new Issuer(
              issuer,
              audience,
              nullToEmpty(jwksUrl),
              jwks == null || jwks.isNull() ? "" : jwks.toString(),
              claims == null ? List.of() : claims.stream().map(it -> nullToEmpty(it)).toList(),
              nullToEmpty(prefix));
      if (checked.jwks().isEmpty()) {
        var _ = origins.check(checked.jwksUrl());
      } else {
        var _ = KeySet.parsePublic(checked.jwks());
      }
      return checked;
    }
  }

  private EndUserFields() {}

  /** Reads {@code changes}. */
  static List<String> tables(@Nullable List<@Nullable String> changes) {
    List<String> tables =
        changes == null
            ? List.of()
            : changes.stream().map(it -> Ascii.toLowerCase(nullToEmpty(it))).toList();
    if (tables.contains("")) {
      throw Code.BAD_REQUEST.because("\"changes\" has a table's name that is empty");
    }
    return tables;
  }
}
