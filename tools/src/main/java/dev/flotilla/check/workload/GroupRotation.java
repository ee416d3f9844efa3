package dev.flotilla.check.workload;

import dev.flotilla.check.history.Exchange;
import dev.flotilla.check.history.Operation.OldToken;
import dev.flotilla.check.history.Operation.TokenUse;
import dev.flotilla.client.EdgeClient;
import java.time.Duration;

/** Revokes a group's tokens again and again, and tries the old and the new on every edge. */
final class GroupRotation {
  /** A little more than a rotation may take to reach every edge. */
  static final Duration SPREAD = Duration.ofMillis(5_200);

  private final Edges edges;
  private final Tenant tenant;
  private final Database database;

  /** A rotation with an unknown outcome may yet revoke any token, so none is sure to work. */
  private boolean inDoubt;

  GroupRotation(Edges edges, Tenant tenant, Database database) {
    this.edges = edges;
    this.tenant = tenant;
    this.database = database;
  }

  /** Leaves the tenant with a token that works. */
  void run(Deadline end) {
    while (!end.passed()) {
      Database old = bearer();
      Exchange rotation = tenant.rotateGroup();
      inDoubt |= rotation.unknown();
      if (Deadline.after(Workload.PATIENCE).retry(tenant::renewGroupToken, done -> done)
          && !inDoubt) {
        for (EdgeClient edge : edges.all()) {
          edges.record(new TokenUse(bearer().ping(edge), database.name(), /* revoked= */ false));
        }
      }
      Deadline.sleep(SPREAD);
      if (rotation.ok()) {
        for (EdgeClient edge : edges.all()) {
          edges.record(new OldToken(old.ping(edge), database.name(), rotation.end()));
        }
      }
    }
    Deadline.after(Workload.PATIENCE).retry(tenant::renewGroupToken, done -> done);
  }

  private Database bearer() {
    return tenant.byName(database.name(), database.id());
  }
}
