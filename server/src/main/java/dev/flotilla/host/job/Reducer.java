package dev.flotilla.host.job;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.limits.Tenant;
import dev.flotilla.object.ScratchDatabase;
import dev.flotilla.object.TurnRunners;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import dev.flotilla.sql.pipeline.Session;
import dev.flotilla.wire.hrana.StmtResult;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Runs a tenant's query over a job's rows, in the same sandbox as any other SQL. */
public final class Reducer {
  /** Each keeps its table on the heap. An account may have one of them. */
  private static final int MAX_AT_ONCE = 2;

  private static final Duration GRACE = Duration.ofSeconds(1);

  private final NodeContext context;
  private final Session.Factory sessions;
  private final TurnRunners workers;
  private final LongSupplier contentIds;
  private final Set<Long> accounts = new HashSet<>();

  public Reducer(
      NodeContext context, Session.Factory sessions, TurnRunners workers, LongSupplier contentIds) {
    this.context = context;
    this.sessions = sessions;
    this.workers = workers;
    this.contentIds = contentIds;
  }

  /** Call it on the loop. */
  CompletableFuture<StmtResult> run(
      long account, Supplier<CompletableFuture<Map<String, ByteString>>> rows, String sql) {
    if (accounts.size() == MAX_AT_ONCE || !accounts.add(account)) {
      throw Code.OVERLOADED.because("another reduce is running");
    }
    return rows.get()
        .thenComposeAsync(all -> query(account, all, sql), context.loop())
        .whenCompleteAsync((_, _) -> accounts.remove(account), context.loop());
  }

  private CompletableFuture<StmtResult> query(
      long account, Map<String, ByteString> rows, String sql) {
    Duration limit = Duration.ofMillis(context.limits().requestMillis());
    long deadlineNanos = context.loop().nanoTime() + limit.toNanos();
    AtomicReference<Runnable> abandon = new AtomicReference<>(() -> {});
    Loop.Timer watch =
        context.loop().schedule(limit.plus(GRACE), () -> requireNonNull(abandon.get()).run());
    return CompletableFuture.supplyAsync(
            () -> {
              try (TurnRunners.Pace pace = workers.pace();
                  Session session = sessions.open(new ScratchDatabase(account, contentIds, pace))) {
                abandon.set(session::abandon);
                ResultsTable table = new ResultsTable(session, deadlineNanos);
                table.fill(rows);
                return table.query(sql);
              }
            },
            workers.of(Tenant.of(account)))
        .whenCompleteAsync((_, _) -> watch.cancel(), context.loop());
  }
}
