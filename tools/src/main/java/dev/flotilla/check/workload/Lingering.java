package dev.flotilla.check.workload;

import static java.util.Objects.requireNonNull;

import dev.flotilla.check.call.CheckedDatabase;
import dev.flotilla.check.call.Edges;
import dev.flotilla.check.call.Edges.Timed;
import dev.flotilla.check.history.Operation.Name;
import dev.flotilla.check.history.Operation.Resumption;
import dev.flotilla.check.history.RecordedCall;
import dev.flotilla.client.Answer;
import dev.flotilla.client.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Keeps streams open with no transaction, through failovers and moves, and uses any edge. */
final class Lingering {
  private static final int PAUSE_MILLIS = 1_000;

  private final Edges edges;
  private final CheckedDatabase database;

  /** It only opens the streams, so a new one in their place would have the keys on. */
  private final CheckedDatabase withKeysOff;

  Lingering(Edges edges, CheckedAccount tenant, PhaseEnd setUp) {
    this.edges = edges;
    this.database = tenant.mustCreate("lingering", setUp);
    this.withKeysOff = tenant.withKeysOff(database, setUp);
    tenant.prepare(database, setUp, Sql.of("CREATE TABLE IF NOT EXISTS marks (n)"));
  }

  Name name() {
    return database.name();
  }

  /** A stream that has a temporary table has something to lose. */
  void run(boolean temporary, PhaseEnd end) {
    String table = temporary ? "scraps" : "marks";
    while (!end.passed()) {
      long mark = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
      List<Sql> opening = new ArrayList<>();
      if (temporary) {
        opening.add(Sql.of("CREATE TEMP TABLE scraps (n)"));
      }
      opening.add(Sql.of("INSERT INTO " + table + " (rowid) VALUES (?)", mark));
      Timed<Answer> opened =
          edges.chore("open a stream", edge -> withKeysOff.at(edge).stream(null, opening, false));
      if (opened.exchange().ok()) {
        follow(requireNonNull(opened.body()), table, mark, temporary, end);
      }
      PhaseEnd.dawdle(PAUSE_MILLIS);
    }
  }

  /** Until the stream ends, or an answer is lost with its baton. */
  private void follow(Answer opened, String table, long mark, boolean temporary, PhaseEnd end) {
    List<Sql> probe =
        List.of(
            Sql.of("SELECT rowid FROM " + table + " WHERE rowid = last_insert_rowid()"),
            Sql.of("PRAGMA foreign_keys"));
    Answer last = opened;
    while (!end.passed()) {
      PhaseEnd.dawdle(PAUSE_MILLIS);
      String baton = last.baton();
      Timed<Answer> reply =
          Edges.send(edges.any(), edge -> database.at(edge).stream(baton, probe, false));
      RecordedCall exchange = reply.exchange();
      last = exchange.ok() ? requireNonNull(reply.body()) : last;
      boolean same =
          exchange.ok()
              && last.rows(0).rows().equals(List.of(List.of(mark)))
              && last.rows(1).rows().equals(List.of(List.of(0L)));
      edges.record(new Resumption(exchange, temporary, same));
      if (!exchange.ok() && (exchange.unknown() || !exchange.inconclusive())) {
        return;
      }
    }
    // A move of its database would otherwise wait a minute for the stream to expire.
    String baton = last.baton();
    var _ = Edges.send(edges.any(), edge -> database.at(edge).stream(baton, List.of(), true));
  }
}
