package dev.flotilla.edge.api.route;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.flotilla.edge.http.RequestHead;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.audit.AuditEntry;
import java.util.Map;
import java.util.Optional;

/**
 * A request to an endpoint.
 *
 * @param placeholders the segments that matched those of the endpoint's path
 * @param audit its entry on the audit list, which learns the caller as that is checked
 */
public record ApiCall(
    Endpoint endpoint,
    RequestHead request,
    Map<String, String> placeholders,
    Deadline deadline,
    AuditEntry.Builder audit) {
  private static final int MAX_LIMIT = 200;

  public String get(String placeholder) {
    return requireNonNull(placeholders.get(placeholder), placeholder);
  }

  String token() {
    return request.bearerToken();
  }

  public Optional<String> parameter(String name) {
    checkArgument(endpoint.parameters().contains(name), "%s does not declare %s", endpoint, name);
    return request.parameter(name);
  }

  public String parameter(String name, String fallback) {
    return parameter(name).orElse(fallback);
  }

  /** The size of a page of an operator's list. */
  public int limit() {
    return limit(MAX_LIMIT);
  }

  public int limit(int most) {
    Integer limit = Ints.tryParse(parameter("limit", "50"));
    if (limit == null || limit < 1 || limit > most) {
      throw Code.BAD_REQUEST.because("limit must be a number from 1 to " + most);
    }
    return limit;
  }
}
