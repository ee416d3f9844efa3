package dev.flotilla.edge.api;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.flotilla.auth.Claims;
import dev.flotilla.auth.Terms;
import dev.flotilla.edge.http.Request;
import dev.flotilla.runtime.Failure.Code;
import java.util.Map;

/** A request, with the segments that matched the placeholders of its route. */
record Call(Request request, Map<String, String> placeholders, Deadline deadline) {
  private static final int MAX_LIMIT = 200;

  String get(String placeholder) {
    return requireNonNull(placeholders.get(placeholder), placeholder);
  }

  /** Names the account for the audit list, which the path may not. */
  void attribute(Claims.Api account) {
    placeholders.put("org", account.slug());
  }

  String token() {
    return request.bearerToken();
  }

  String parameter(String name, String fallback) {
    return request.parameter(name).orElse(fallback);
  }

  /** The size of a page of an operator's list. */
  int limit() {
    Integer limit = Ints.tryParse(parameter("limit", "50"));
    if (limit == null || limit < 1 || limit > MAX_LIMIT) {
      throw Code.BAD_REQUEST.because("limit must be a number from 1 to " + MAX_LIMIT);
    }
    return limit;
  }

  Terms terms() {
    return Terms.parse(parameter("authorization", "full-access"), parameter("expiration", "never"));
  }
}
