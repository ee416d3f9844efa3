package dev.flotilla.check.workload;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.flotilla.check.call.CheckedDatabase;
import dev.flotilla.check.call.Edges;
import dev.flotilla.check.history.Operation.Unsupported;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Makes calls that are valid but for one field, parameter or header that no fleet honours. */
final class Misunderstandings {
  private static final int PAUSE_MILLIS = 300;
  private static final ObjectMapper JSON = new ObjectMapper();

  private record Call(String method, String path, String body, Map<String, String> headers) {
    Call(String method, String path, String body) {
      this(method, path, body, Map.of());
    }
  }

  private final Edges edges;
  private final CheckedAccount tenant;
  private final List<Call> calls;

  Misunderstandings(Edges edges, CheckedAccount tenant, CheckedDatabase database) {
    this.edges = edges;
    this.tenant = tenant;
    String name = database.name().database();
    String own = "/databases/" + name;
    this.calls =
        List.of(
            new Call("POST", own + "/auth/tokens", "{'authorization': 'read-only'}"),
            new Call("POST", own + "/auth/tokens", "{'fine_grained_permissions': [{'a': 1}]}"),
            new Call("POST", own + "/auth/tokens?expires=1h", ""),
            new Call("POST", own + "/auth/tokens?expiration=never&expiration=1h", ""),
            new Call("POST", "/groups/default/auth/tokens", "{'expiration': '1h'}"),
            new Call("GET", "/databases?schema=" + name, ""),
            new Call("GET", "/usage?since=2027-01-01T00:00:00Z", ""),
            new Call("PATCH", own + "/configuration", "{'block_write': true}"),
            new Call("PATCH", own + "/configuration", "{}", Map.of("If-Match", "\"1\"")),
            new Call("GET", own, "", Map.of("x-turso-encryption-key", "AAAA")),
            // If it were made, the lists would have a database that no create accounts for.
            new Call(
                "POST",
                "/databases",
                "{'name': 'unmeant', 'seed': {'type': 'database', 'name': '%s', 'time': 0}}"
                    .formatted(name)));
  }

  void run(PhaseEnd end) {
    for (int i = 0; !end.passed(); i++) {
      Call call = calls.get(i % calls.size());
      var reply =
          tenant.call(
              edges.any(),
              call.method(),
              tenant.path(call.path()),
              call.headers(),
              parse(call.body()));
      edges.record(new Unsupported(reply.exchange(), call.toString()));
      PhaseEnd.dawdle(PAUSE_MILLIS);
    }
  }

  private static @Nullable JsonNode parse(String body) {
    try {
      return body.isEmpty() ? null : JSON.readTree(body.replace('\'', '"'));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
