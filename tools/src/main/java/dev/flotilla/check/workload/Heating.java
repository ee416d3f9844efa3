package dev.flotilla.check.workload;

import dev.flotilla.check.call.CheckedDatabase;
import dev.flotilla.check.call.Edges;
import dev.flotilla.client.Sql;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Makes a database hot, so that the other workloads' reads of it are answered by copies. A read
 * that visits many rows counts as many reads, so a few a second are enough. They are not judged.
 */
final class Heating {
  private static final Duration SPELL = Duration.ofSeconds(4);
  private static final int PAUSE_MILLIS = 180;

  /** With fewer, a database would not get hot where its sites are far apart. */
  private static final int CLIENTS = 6;

  /** It needs no table of the tenant's. */
  private static final Sql HEAVY =
      Sql.of(
          """
          WITH RECURSIVE n(i) AS MATERIALIZED (
            SELECT min(count(*), 1) FROM sqlite_schema UNION ALL SELECT i + 1 FROM n WHERE i < 30)
          SELECT count(*) FROM n a, n b, n c\
          """);

  private Heating() {}

  /** Heats one database after another, each for a few seconds. It may be deleted meanwhile. */
  static void run(Edges edges, Supplier<CheckedDatabase> next, PhaseEnd end) {
    while (!end.passed()) {
      CheckedDatabase database = next.get();
      PhaseEnd spell = PhaseEnd.after(SPELL);
      try (Clients clients = new Clients()) {
        for (int i = 0; i < CLIENTS; i++) {
          clients.start(() -> heat(edges, database, spell, end));
        }
      }
    }
  }

  private static void heat(Edges edges, CheckedDatabase database, PhaseEnd spell, PhaseEnd end) {
    boolean exists = true;
    while (exists && !spell.passed() && !end.passed()) {
      exists =
          !Edges.send(edges.any(), edge -> database.at(edge).execute(HEAVY)).exchange().notFound();
      PhaseEnd.dawdle(PAUSE_MILLIS);
    }
  }
}
