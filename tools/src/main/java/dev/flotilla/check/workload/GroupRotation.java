package dev.flotilla.check.workload;

import dev.flotilla.check.call.CheckedDatabase;
import dev.flotilla.check.call.Edges;
import dev.flotilla.check.history.Operation.OldToken;
import dev.flotilla.check.history.Operation.TokenUse;
import dev.flotilla.check.history.RecordedCall;
import dev.flotilla.client.EdgeClient;
import java.time.Duration;

/** Revokes a group's tokens again and again, and tries the old and the new on every edge. */
final class GroupRotation {
  /** A little more than a rotation may take to reach every edge. */
  static final Duration SPREAD = Duration.ofMillis(5_200);

  private final Edges edges;
  private final CheckedAccount tenant;
  private final CheckedDatabase database;

  /** A rotation with an unknown outcome may yet revoke any token, so none is sure to work. */
  private boolean inDoubt;

  GroupRotation(Edges edges, CheckedAccount tenant, CheckedDatabase database) {
    this.edges = edges;
    this.tenant = tenant;
    this.database = database;
  }

  /** Leaves the tenant with a token that works. */
  void run(PhaseEnd end) {
    while (!end.passed()) {
      CheckedDatabase old = bearer();
      RecordedCall rotation = tenant.rotateGroup();
      inDoubt |= rotation.unknown();
      if (PhaseEnd.after(CheckRun.PATIENCE).retry(tenant::renewGroupToken, done -> done)
          && !inDoubt) {
        for (EdgeClient edge : edges.all()) {
          edges.record(new TokenUse(bearer().ping(edge), database.name(), /* revoked= */ false));
        }
      }
      PhaseEnd.sleep(SPREAD);
      if (rotation.ok()) {
        for (EdgeClient edge : edges.all()) {
          edges.record(new OldToken(old.ping(edge), database.name(), rotation.end()));
        }
      }
    }
    PhaseEnd.after(CheckRun.PATIENCE).retry(tenant::renewGroupToken, done -> done);
  }

  private CheckedDatabase bearer() {
    return tenant.byName(database.name(), database.id());
  }
}
