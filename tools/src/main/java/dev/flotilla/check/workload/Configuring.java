package dev.flotilla.check.workload;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.CaseFormat;
import dev.flotilla.check.call.CheckedDatabase;
import dev.flotilla.check.call.Edges;
import dev.flotilla.check.call.Hrana;
import dev.flotilla.check.history.Operation.Change;
import dev.flotilla.check.history.Operation.Name;
import dev.flotilla.check.history.Operation.Setting;
import dev.flotilla.check.history.Operation.SettingProbe;
import dev.flotilla.check.history.RecordedCall;
import dev.flotilla.client.EdgeClient;
import dev.flotilla.client.Sql;
import java.time.Duration;
import java.util.List;

/** Turns a setting on and off, and keeps trying what it forbids. */
final class Configuring {
  /** The 5 s that a new limit may take, and time to see that it holds. */
  private static final Duration LIMIT_PHASE = Duration.ofSeconds(7);

  private static final Duration PHASE = Duration.ofSeconds(2);
  private static final int PROBE_MILLIS = 600;

  private static final Sql BEGIN = Sql.of("BEGIN");
  private static final Sql TABLE = Sql.of("CREATE TABLE IF NOT EXISTS probe (n)");
  private static final Sql ROW = Sql.of("INSERT INTO probe VALUES (0)");
  private static final Sql READ = Sql.of("SELECT count(*) FROM probe");
  private static final Sql EMPTY = Sql.of("DELETE FROM probe");
  private static final Sql PAGES = Sql.of("INSERT INTO probe VALUES (zeroblob(10000))");

  private final Edges edges;
  private final CheckedAccount tenant;
  private final Setting setting;
  private final CheckedDatabase database;

  Configuring(Edges edges, CheckedAccount tenant, Setting setting, PhaseEnd setUp) {
    this.edges = edges;
    this.tenant = tenant;
    this.setting = setting;
    this.database =
        tenant.mustCreate(
            CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_HYPHEN, setting.name()), setUp);
    tenant.prepare(database, setUp, TABLE);
    RecordedCall first = setUp.retry(() -> change(isAlwaysOn()), RecordedCall::ok);
    checkState(first.ok(), "cannot configure %s: %s", database.name(), first);
  }

  Name name() {
    return database.name();
  }

  /** What it forbids cannot be tried twice without it. */
  private boolean isAlwaysOn() {
    return setting == Setting.DELETE_PROTECTION;
  }

  void run(PhaseEnd end) {
    for (boolean on = true; !end.passed(); on = !on || isAlwaysOn()) {
      change(on);
      PhaseEnd phase = PhaseEnd.after(setting == Setting.STORAGE_LIMIT ? LIMIT_PHASE : PHASE);
      while (!phase.passed() && !end.passed()) {
        edges.record(new SettingProbe(probe(edges.any()), name(), setting));
        PhaseEnd.dawdle(PROBE_MILLIS);
      }
    }
    if (setting == Setting.BLOCK_READS) { // The audit must read.
      PhaseEnd.after(CheckRun.PATIENCE).retry(() -> change(false), RecordedCall::ok);
    }
  }

  private RecordedCall change(boolean on) {
    ObjectNode body = Hrana.JSON.createObjectNode();
    RecordedCall exchange =
        switch (setting) {
          case BLOCK_READS -> tenant.configure(name(), body.put("block_reads", on));
          case SIZE_LIMIT -> tenant.configure(name(), body.put("size_limit", on ? "1" : "0"));
          case BLOCK_WRITES -> tenant.configure(name(), body.put("block_writes", on));
          case DELETE_PROTECTION -> tenant.configure(name(), body.put("delete_protection", on));
          case STORAGE_LIMIT ->
              tenant.configureAccount(body.put("storage_limit_bytes", on ? Long.valueOf(1) : null));
        };
    return edges.record(new Change(exchange, name(), setting, on)).exchange();
  }

  /** A limit is judged at commit, so it cannot refuse a write that is rolled back. */
  private RecordedCall probe(EdgeClient via) {
    return switch (setting) {
      case BLOCK_READS -> query(via, List.of(READ));
      case SIZE_LIMIT -> query(via, List.of(EMPTY, PAGES));
      case BLOCK_WRITES -> query(via, List.of(BEGIN, ROW));
      case STORAGE_LIMIT -> query(via, List.of(ROW));
      case DELETE_PROTECTION -> tenant.tryDelete(name(), CheckedAccount.newKey());
    };
  }

  private RecordedCall query(EdgeClient via, List<Sql> statements) {
    return Edges.send(via, edge -> database.at(edge).stream(null, statements, /* close= */ true))
        .exchange();
  }
}
