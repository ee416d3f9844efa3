package dev.flotilla.check.workload;

import dev.flotilla.check.call.CheckedDatabase;
import dev.flotilla.check.call.Edges;
import dev.flotilla.check.history.Operation.Name;
import dev.flotilla.check.history.Operation.TokenUse;
import dev.flotilla.check.history.RecordedCall;
import dev.flotilla.client.EdgeClient;

/** Revokes one database's tokens again and again, and tries each token before and after. */
final class Rotation {
  private static final int PAUSE_MILLIS = 2_000;

  private final Edges edges;
  private final CheckedAccount tenant;
  private final CheckedDatabase database;

  /** A rotation with an unknown outcome may yet revoke any token, so none is sure to work. */
  private boolean inDoubt;

  Rotation(Edges edges, CheckedAccount tenant, CheckedDatabase database) {
    this.edges = edges;
    this.tenant = tenant;
    this.database = database;
  }

  Name name() {
    return database.name();
  }

  void run(PhaseEnd end) {
    while (!end.passed()) {
      String token = tenant.mint(database.name()).body();
      if (token != null) {
        if (!inDoubt) {
          use(edges.any(), token, /* revoked= */ false);
        }
        RecordedCall rotation = tenant.rotate(database.name());
        inDoubt |= rotation.unknown();
        if (rotation.ok()) {
          edges.all().forEach(edge -> use(edge, token, /* revoked= */ true));
        }
      }
      PhaseEnd.dawdle(PAUSE_MILLIS);
    }
  }

  private void use(EdgeClient via, String token, boolean revoked) {
    CheckedDatabase bearer = new CheckedDatabase(database.name(), database.id(), token);
    edges.record(new TokenUse(bearer.ping(via), database.name(), revoked));
  }
}
