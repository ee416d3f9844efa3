package dev.flotilla.host.job;

import static java.util.Objects.requireNonNull;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.job.StoredJobs;
import dev.flotilla.limits.Tenant;
import dev.flotilla.object.TurnRunners;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import dev.flotilla.sql.pipeline.Session;
import dev.flotilla.wire.hrana.StmtResult;
import dev.flotilla.wire.job.JobRecord;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;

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
  CompletableFuture<StmtResult> run(StoredJobs jobs, JobRecord job, String sql) {
    long account = job.getRef().getAccount();
    if (accounts.size() == MAX_AT_ONCE || !accounts.add(account)) {
      throw Code.OVERLOADED.because("another reduce is running");
    }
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
                table.fill(jobs, job);
                return table.query(sql);
              }
            },
            workers.of(Tenant.of(account)))
        .whenCompleteAsync(
            (_, _) -> {
              watch.cancel();
              accounts.remove(account);
            },
            context.loop());
  }
}
