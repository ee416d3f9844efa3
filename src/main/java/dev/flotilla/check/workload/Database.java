package dev.flotilla.check.workload;

import dev.flotilla.check.history.Operation.Name;
import dev.flotilla.client.DatabaseClient;
import dev.flotilla.client.EdgeClient;

/** One object, and a token that reaches it. */
record Database(Name name, String id, String token) {
  DatabaseClient at(EdgeClient edge) {
    return edge.database(name.account(), name.database(), token);
  }
}
