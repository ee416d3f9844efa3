package dev.flotilla.check.workload;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import dev.flotilla.check.call.CheckedDatabase;
import dev.flotilla.check.call.Edges;
import dev.flotilla.check.call.Hrana;
import dev.flotilla.check.history.Operation.Name;
import dev.flotilla.check.history.Operation.QuotaChange;
import dev.flotilla.check.history.Operation.QuotaRead;
import dev.flotilla.check.history.Operation.QuotaWrite;
import dev.flotilla.check.history.RecordedCall;
import dev.flotilla.client.Answer;
import dev.flotilla.client.Sql;
import java.time.Duration;
import java.util.List;

/**
 * Writes until a monthly quota has been used up for a while, raises it a little, and starts again.
 */
final class QuotaCycle {
  /** Whose quota it is. */
  enum Holder {
    DATABASE,
    ACCOUNT
  }

  /** Time to reach the quota, the 5 s that enforcement may take, and time to see that it holds. */
  private static final Duration PHASE = Duration.ofSeconds(11);

  private static final int ROWS_IN_PHASE = 4;
  private static final int PROBE_MILLIS = 600;
  private static final Sql TABLE = Sql.of("CREATE TABLE IF NOT EXISTS probe (n)");
  private static final Sql ROW = Sql.of("INSERT INTO probe VALUES (0)");
  private static final Sql COUNT = Sql.of("SELECT count(*) FROM probe");

  final CheckedAccount account;
  private final Edges edges;
  private final Holder holder;
  private final CheckedDatabase database;
  private long rowsSeen;

  QuotaCycle(Edges edges, String adminToken, Holder holder, PhaseEnd setUp) {
    this.edges = edges;
    this.holder = holder;
    this.account =
        new CheckedAccount(edges, adminToken, Ascii.toLowerCase(holder.name()) + "-quota", null);
    this.database = account.mustCreate("db", setUp);
    account.prepare(database, setUp, TABLE);
  }

  Name name() {
    return database.name();
  }

  void run(PhaseEnd end) {
    while (!end.passed()) {
      setQuota(rowsSeen + ROWS_IN_PHASE);
      for (PhaseEnd phase = PhaseEnd.after(PHASE); !phase.passed() && !end.passed(); ) {
        edges.record(new QuotaWrite(query(ROW).exchange(), name()));
        count();
        PhaseEnd.dawdle(PROBE_MILLIS);
      }
    }
  }

  private void setQuota(long rows) {
    ObjectNode body = Hrana.JSON.createObjectNode();
    body.putObject("quota").put("rows_written", rows);
    RecordedCall exchange =
        holder == Holder.DATABASE
            ? account.configure(name(), body)
            : account.configureAccount(body);
    edges.record(new QuotaChange(exchange, name(), rows));
  }

  private void count() {
    var sent = query(COUNT);
    if (sent.exchange().ok()
        && sent.body() != null
        && sent.body().rows(0).rows().getFirst().getFirst() instanceof Long rows) {
      rowsSeen = rows;
    }
    edges.record(new QuotaRead(sent.exchange(), name(), rowsSeen));
  }

  private Edges.Timed<Answer> query(Sql sql) {
    return Edges.send(
        edges.any(), edge -> database.at(edge).stream(null, List.of(sql), /* close= */ true));
  }
}
