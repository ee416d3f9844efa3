package dev.flotilla.check.workload;

import dev.flotilla.check.call.CheckedDatabase;
import dev.flotilla.check.call.Edges;
import dev.flotilla.check.history.Operation.LimitProbe;
import dev.flotilla.check.history.Operation.LimitProbe.Action;
import dev.flotilla.check.history.Operation.Name;
import dev.flotilla.check.history.RecordedCall;
import dev.flotilla.client.Sql;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Takes an account over its storage limit and back, again and again, in one database, and watches
 * from another. Each cycle fills a row of its own and then deletes it, so a request that is applied
 * late changes nothing.
 */
final class LimitCycle {
  static final long LIMIT_BYTES = 512 << 10;

  private static final int CYCLES = 5_000;

  /** The 5 s that enforcement may take, and time to see that it holds. */
  private static final Duration PHASE = Duration.ofSeconds(7);

  private static final int PROBE_MILLIS = 300;

  private final Edges edges;
  private final CheckedAccount tenant;
  private final CheckedDatabase ballast;
  private final CheckedDatabase probes;

  LimitCycle(Edges edges, CheckedAccount tenant, PhaseEnd setUp) {
    this.edges = edges;
    this.tenant = tenant;
    this.ballast = tenant.mustCreate("ballast", setUp);
    this.probes = tenant.mustCreate("probes", setUp);
    tenant.prepare(
        ballast,
        setUp,
        Sql.of("CREATE TABLE IF NOT EXISTS ballast (cycle INTEGER PRIMARY KEY, pad BLOB)"),
        Sql.of(
            """
            WITH RECURSIVE cycles (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM cycles LIMIT ?)
            INSERT OR IGNORE INTO ballast (cycle) SELECT n FROM cycles\
            """,
            CYCLES));
    tenant.prepare(
        probes,
        setUp,
        Sql.of("CREATE TABLE IF NOT EXISTS probe (n INTEGER PRIMARY KEY)"),
        Sql.of("CREATE VIEW IF NOT EXISTS back_door AS SELECT 1"),
        Sql.of(
            "CREATE TRIGGER IF NOT EXISTS grow INSTEAD OF DELETE ON back_door BEGIN INSERT INTO"
                + " probe VALUES (NULL); END"));
  }

  Name anyDatabase() {
    return (ThreadLocalRandom.current().nextBoolean() ? ballast : probes).name();
  }

  void run(PhaseEnd end) {
    for (int cycle = 1; cycle <= CYCLES && !end.passed(); cycle++) {
      Sql fill = Sql.of("UPDATE ballast SET pad = zeroblob(?) WHERE cycle = ?", LIMIT_BYTES, cycle);
      end.retry(() -> send(ballast, Action.FILL, fill), RecordedCall::ok);
      watch(end);
      tenant.create(tenant.name("extra-" + cycle), 0, CheckedAccount.newKey());
      send(probes, Action.SHRINK, Sql.of("DELETE FROM probe"));
      Sql free = Sql.of("DELETE FROM ballast WHERE cycle <= ?", cycle);
      end.retry(() -> send(ballast, Action.FREE, free), RecordedCall::ok);
      watch(end);
    }
  }

  private void watch(PhaseEnd end) {
    PhaseEnd phase = PhaseEnd.after(PHASE);
    while (!phase.passed() && !end.passed()) {
      send(probes, Action.GROW, Sql.of("INSERT INTO probe DEFAULT VALUES"));
      send(probes, Action.GROW_BY_DELETE, Sql.of("DELETE FROM back_door"));
      send(probes, Action.READ, Sql.of("SELECT count(*) FROM probe"));
      PhaseEnd.dawdle(PROBE_MILLIS);
    }
  }

  private RecordedCall send(CheckedDatabase database, Action action, Sql sql) {
    RecordedCall exchange =
        Edges.send(edges.any(), edge -> database.at(edge).execute(sql)).exchange();
    edges.record(new LimitProbe(exchange, database.name(), action));
    return exchange;
  }
}
