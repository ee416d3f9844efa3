package dev.flotilla.check.workload;

import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import dev.flotilla.check.call.Edges;
import dev.flotilla.check.call.Edges.Timed;
import dev.flotilla.check.call.Hrana;
import dev.flotilla.check.history.Operation.Edit;
import dev.flotilla.check.history.Operation.Roster;
import dev.flotilla.check.history.Operation.View;
import dev.flotilla.check.history.RecordedCall;
import java.util.Set;

/**
 * Adds and removes an account's groups or API tokens, one at a time, while another client looks.
 */
final class Editing {
  static final String API_TOKENS = "/v1/auth/api-tokens";

  /** The account also has items that are not this client's. */
  private static final String PREFIX = "item-";

  private static final int EDIT_MILLIS = 400;
  private static final int VIEW_MILLIS = 200;

  private final Edges edges;
  private final CheckedAccount tenant;
  private final Roster roster;
  private final String path;

  Editing(Edges edges, CheckedAccount tenant, Roster roster) {
    this.edges = edges;
    this.tenant = tenant;
    this.roster = roster;
    this.path = roster == Roster.GROUPS ? tenant.path("/groups") : API_TOKENS;
  }

  void edit(PhaseEnd end) {
    for (int i = 0; !end.passed(); i++) {
      String item = PREFIX + i;
      edges.record(new Edit(add(item).exchange(), roster, item, /* adds= */ true));
      view();
      PhaseEnd.dawdle(EDIT_MILLIS);
      end.retry(() -> remove(item), done -> !done.inconclusive());
      view();
    }
  }

  void watch(PhaseEnd end) {
    while (!end.passed()) {
      view();
      PhaseEnd.dawdle(VIEW_MILLIS);
    }
  }

  private Timed<JsonNode> add(String item) {
    return switch (roster) {
      case GROUPS ->
          tenant.call(edges.any(), "POST", path, Hrana.JSON.createObjectNode().put("name", item));
      case API_TOKENS -> tenant.call(edges.any(), "POST", path + "/" + item, null);
    };
  }

  private RecordedCall remove(String item) {
    RecordedCall exchange = tenant.call(edges.any(), "DELETE", path + "/" + item, null).exchange();
    return edges.record(new Edit(exchange, roster, item, /* adds= */ false)).exchange();
  }

  private void view() {
    Timed<JsonNode> reply = tenant.call(edges.any(), "GET", path, null);
    edges.record(new View(reply.exchange(), roster, reply.map(Editing::items, Set.of())));
  }

  private static Set<String> items(JsonNode list) {
    return list.findValuesAsText("name").stream()
        .filter(name -> name.startsWith(PREFIX))
        .collect(toSet());
  }
}
