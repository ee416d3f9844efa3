package dev.flotilla.check.workload;

import com.fasterxml.jackson.databind.JsonNode;
import dev.flotilla.check.call.Edges;
import dev.flotilla.check.call.Edges.Timed;
import dev.flotilla.check.history.Operation.Chore;
import dev.flotilla.check.history.Operation.Name;
import dev.flotilla.check.history.Operation.OldToken;
import dev.flotilla.check.history.Operation.TokenUse;
import dev.flotilla.check.history.RecordedCall;
import dev.flotilla.client.EdgeClient;

/** Makes API tokens and revokes them, and tries each on every edge before and after. */
final class Revocation {
  private final Edges edges;
  private final CheckedAccount tenant;

  Revocation(Edges edges, CheckedAccount tenant) {
    this.edges = edges;
    this.tenant = tenant;
  }

  void run(PhaseEnd end) {
    for (int i = 0; !end.passed(); i++) {
      live(tenant.name("api-token-" + i), end);
    }
  }

  private void live(Name name, PhaseEnd end) {
    String token = call(edges.any(), "POST", name).map(json -> json.path("token").asText(), "");
    if (!token.isEmpty()) {
      for (EdgeClient edge : edges.all()) {
        edges.record(new TokenUse(use(edge, token), name, /* revoked= */ false));
      }
    }
    // Also after a create that failed, since an account can have only so many.
    EdgeClient via = edges.any();
    RecordedCall revocation =
        end.retry(() -> call(via, "DELETE", name).exchange(), done -> !done.inconclusive());
    if (token.isEmpty() || !revocation.ok()) {
      return;
    }
    edges.record(new TokenUse(use(via, token), name, /* revoked= */ true));
    PhaseEnd.sleep(GroupRotation.SPREAD);
    for (EdgeClient edge : edges.all()) {
      edges.record(new OldToken(use(edge, token), name, revocation.end()));
    }
  }

  private Timed<JsonNode> call(EdgeClient via, String method, Name name) {
    Timed<JsonNode> reply =
        tenant.call(via, method, Editing.API_TOKENS + "/" + name.database(), null);
    edges.record(new Chore(reply.exchange(), method + " an API token"));
    return reply;
  }

  private static RecordedCall use(EdgeClient via, String token) {
    return Edges.send(via, edge -> edge.call("GET", "/v1/auth/validate", token, null)).exchange();
  }
}
