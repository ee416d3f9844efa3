package dev.flotilla.check.call;

import dev.flotilla.check.history.Operation.Name;
import dev.flotilla.check.history.RecordedCall;
import dev.flotilla.client.DatabaseClient;
import dev.flotilla.client.EdgeClient;
import dev.flotilla.client.Sql;

/** One object, and a token that reaches it. */
public record CheckedDatabase(Name name, String id, String token) {
  public DatabaseClient at(EdgeClient edge) {
    return edge.database(name.account(), name.database(), token);
  }

  /** A query that needs no table. The caller records it. */
  public RecordedCall ping(EdgeClient via) {
    return Edges.send(via, edge -> at(edge).execute(Sql.of("SELECT 1"))).exchange();
  }
}
