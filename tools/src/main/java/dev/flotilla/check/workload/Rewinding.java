package dev.flotilla.check.workload;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.check.call.CheckedDatabase;
import dev.flotilla.check.call.Edges;
import dev.flotilla.check.call.Edges.Timed;
import dev.flotilla.check.call.Hrana;
import dev.flotilla.check.history.Micros;
import dev.flotilla.check.history.Operation.Overwrite;
import dev.flotilla.check.history.Operation.Overwrite.Means;
import dev.flotilla.check.history.Operation.Sight;
import dev.flotilla.check.history.RecordedCall;
import dev.flotilla.client.Answer;
import dev.flotilla.client.EdgeClient;
import dev.flotilla.client.Sql;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Restores databases in place, to their own past and from one another. A database's whole content
 * follows from one stamp, so a read can tell a mixture of two. A pair of databases is used until a
 * call is left in doubt.
 */
final class Rewinding {
  private static final int ROUNDS = 6;
  private static final int RIVAL_WRITES = 4;

  /** More than the clocks may differ by. */
  private static final Duration MARGIN = Duration.ofMillis(250);

  /** Stamps have one width, so that {@code echo} has the same bytes after each fill. */
  private static final long FIRST_STAMP = 1L << 32;

  private static final String PAD = "replace(hex(zeroblob(150)), '0', stamp)";
  private static final String ROWS = "1 + stamp * 37 % 100";

  /** Changes a page that a restore has just found equal, and must replace all the same. */
  private static final Sql ECHO = Sql.of("UPDATE echo SET stamp = (SELECT stamp FROM head)");

  private static final List<Sql> LOOK =
      List.of(
          Sql.of(
              """
              SELECT stamp,
                (SELECT count(*) FROM body) = %1$s
                AND (SELECT count(*) FROM body WHERE pad = %2$s) = %1$s
                AND (SELECT echo.stamp IN (%3$s, head.stamp) FROM echo)
              FROM head\
              """
                  .formatted(ROWS, PAD, FIRST_STAMP)),
          Sql.of("PRAGMA integrity_check"));

  private final Edges edges;
  private final CheckedAccount tenant;
  private long stamp = FIRST_STAMP;

  Rewinding(Edges edges, CheckedAccount tenant) {
    this.edges = edges;
    this.tenant = tenant;
  }

  void run(PhaseEnd end) {
    for (int pair = 0; !end.passed(); pair++) {
      CheckedDatabase one = tenant.create("one-" + pair, end).database();
      CheckedDatabase other = tenant.create("other-" + pair, end).database();
      if (one != null && other != null) {
        int rounds = 0;
        while (rounds++ < ROUNDS && !end.passed() && round(one, other, end)) {
          PhaseEnd.sleep(MARGIN);
        }
        tenant.delete(one, end);
        tenant.delete(other, end);
      }
    }
  }

  /** Returns whether the content of both is still certain. */
  private boolean round(CheckedDatabase database, CheckedDatabase other, PhaseEnd end) {
    CheckedDatabase source = ThreadLocalRandom.current().nextBoolean() ? database : other;
    if (!fill(source, end)) {
      return false;
    }
    long wanted = stamp;
    PhaseEnd.sleep(MARGIN);
    long moment = Micros.now();
    PhaseEnd.sleep(MARGIN);
    ObjectNode body = Hrana.JSON.createObjectNode();
    if (source.equals(database)) {
      body.put("timestamp", Micros.toInstant(moment).toString());
    } else {
      body.put("source", source.name().database());
    }
    Means means = source.equals(database) ? Means.RESTORE_OF_PAST : Means.RESTORE_OF_OTHER;
    return fill(database, end) && settle(restore(database, body), database, means, wanted, end);
  }

  private RecordedCall restore(CheckedDatabase database, ObjectNode body) {
    String path = tenant.path("/databases/" + database.name().database() + "/restore");
    try (Clients rival = new Clients()) {
      rival.start(() -> {
        for (int i = 0; i < RIVAL_WRITES; i++) {
          edges.chore("write beside a restore", edge -> database.at(edge).execute(ECHO));
        }
      });
      return tenant.call(edges.any(), "POST", path, body).exchange();
    }
  }

  private boolean fill(CheckedDatabase database, PhaseEnd end) {
    List<Sql> statements =
        List.of(
            Sql.of("CREATE TABLE IF NOT EXISTS head (stamp)"),
            Sql.of("CREATE TABLE IF NOT EXISTS body (pad)"),
            Sql.of("CREATE TABLE IF NOT EXISTS echo AS SELECT " + FIRST_STAMP + " AS stamp"),
            Sql.of("REPLACE INTO head (rowid, stamp) VALUES (1, ?)", ++stamp),
            Sql.of("UPDATE echo SET stamp = ?", FIRST_STAMP),
            Sql.of("DELETE FROM body"),
            Sql.of(
                """
                WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n, head WHERE i < %s)
                INSERT INTO body SELECT %s FROM n, head\
                """
                    .formatted(ROWS, PAD)));
    RecordedCall exchange =
        Edges.send(edges.any(), edge -> database.at(edge).transaction(statements)).exchange();
    if (!exchange.ok()) { // There may be no table to look at.
      edges.record(new Overwrite(exchange, database.name(), database.id(), Means.SQL, stamp));
      return false;
    }
    return settle(exchange, database, Means.SQL, stamp, end);
  }

  private boolean settle(
      RecordedCall exchange, CheckedDatabase database, Means means, long wanted, PhaseEnd end) {
    edges.record(new Overwrite(exchange, database.name(), database.id(), means, wanted));
    end.retry(() -> look(edges.any(), database), done -> !done.inconclusive());
    return !exchange.unknown();
  }

  private RecordedCall look(EdgeClient via, CheckedDatabase database) {
    Timed<Answer> reply = Edges.send(via, edge -> database.at(edge).stream(null, LOOK, true));
    long seen = 0;
    boolean whole = false;
    if (reply.exchange().ok()) {
      Answer answer = requireNonNull(reply.body());
      for (var row : answer.rows(0).rows()) {
        seen = (Long) requireNonNull(row.get(0));
        whole = Long.valueOf(1).equals(row.get(1));
      }
      whole &= answer.rows(1).rows().equals(List.of(List.of("ok")));
    }
    return edges.record(new Sight(reply.exchange(), database.id(), seen, whole)).exchange();
  }
}
