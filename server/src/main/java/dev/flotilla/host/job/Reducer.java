package dev.flotilla.host.job;

import com.google.protobuf.ByteString;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.job.JobKeys;
import dev.flotilla.limits.Tenant;
import dev.flotilla.object.port.Activity;
import dev.flotilla.object.port.TurnRunners;
import dev.flotilla.object.port.UsageGate;
import dev.flotilla.object.session.ScratchDatabase;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.SqlThread;
import dev.flotilla.sql.pipeline.Session;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.hrana.StmtResult;
import dev.flotilla.wire.job.JobRef;
import dev.flotilla.wire.job.ReduceQuery;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Runs a tenant's query over a job's rows, in the same sandbox as any other SQL. */
public final class Reducer {
  /** Each keeps its table on the heap. An account may have one of them. */
  private static final int MAX_AT_ONCE = 2;

  private static final Duration GRACE = Duration.ofSeconds(1);

  /** A crash is blamed on the job, as that of other SQL is on its database. */
  private record Suspect(String id, String name, long account, List<String> replicas)
      implements SqlThread.Subject {}

  private final NodeContext context;
  private final UsageGate gate;
  private final Session.Factory sessions;
  private final TurnRunners workers;
  private final LongSupplier contentIds;

  /** The accounts whose reduce has not been answered. */
  private final Set<Long> accounts = new HashSet<>();

  /**
   * The accounts that have a worker. One that cannot be interrupted holds up its own account alone.
   */
  private final Set<Long> working = new HashSet<>();

  public Reducer(
      NodeContext context,
      UsageGate gate,
      Session.Factory sessions,
      TurnRunners workers,
      LongSupplier contentIds) {
    this.context = context;
    this.gate = gate;
    this.sessions = sessions;
    this.workers = workers;
    this.contentIds = contentIds;
  }

  /** Call it on the loop, where {@code bill} then gets the processor time in nanoseconds. */
  CompletableFuture<StmtResult> run(
      ReduceQuery query,
      List<String> replicas,
      Supplier<CompletableFuture<Map<String, ByteString>>> rows,
      LongConsumer bill) {
    long account = query.getRef().getAccount();
    if (accounts.size() == MAX_AT_ONCE || accounts.contains(account) || working.contains(account)) {
      throw Code.OVERLOADED.because("another reduce is running");
    }
    Duration limit = admit(query);
    Suspect job =
        new Suspect(JobKeys.text(query.getRef().getId()), "a job's reduce", account, replicas);
    accounts.add(account);
    return rows.get()
        .thenComposeAsync(
            all -> new Run(job, all, query.getSql(), limit).start(bill), context.loop())
        .whenCompleteAsync((_, _) -> accounts.remove(account), context.loop());
  }

  /** Judges it as a request to a database with no limits of its own, and gives its running time. */
  private Duration admit(ReduceQuery query) {
    JobRef job = query.getRef();
    Database scratch =
        Database.newBuilder()
            .setAccount(job.getAccount())
            .setLedgerShard(job.getLedgerShard())
            .build();
    Activity none = new Activity(scratch, _ -> {});
    Failure refusal =
        query.getByOperator()
            ? gate.refusalOfOperator(scratch, none)
            : gate.refusal(scratch, none, /* inTransaction= */ false);
    if (refusal != null) {
      throw refusal;
    }
    gate.count(scratch);
    return Duration.ofMillis(gate.requestMillis(scratch));
  }

  private final class Run {
    private final Suspect job;
    private final long account;
    private final Map<String, ByteString> rows;
    private final String sql;
    private final Duration limit;
    private final CompletableFuture<StmtResult> answer = new CompletableFuture<>();
    private volatile Runnable abandon = () -> {};
    private volatile long cpuNanos;

    Run(Suspect job, Map<String, ByteString> rows, String sql, Duration limit) {
      this.job = job;
      this.account = job.account();
      this.rows = rows;
      this.sql = sql;
      this.limit = limit;
    }

    CompletableFuture<StmtResult> start(LongConsumer bill) {
      Loop loop = context.loop();
      long deadlineNanos = loop.nanoTime() + limit.toNanos();
      Loop.Timer watch = loop.schedule(limit.plus(GRACE), this::giveUp);
      working.add(account);
      Futures.on(
          loop,
          CompletableFuture.supplyAsync(() -> work(deadlineNanos), workers.of(Tenant.of(account)))
              .whenCompleteAsync(
                  (_, _) -> {
                    watch.cancel();
                    working.remove(account);
                    bill.accept(cpuNanos);
                  },
                  loop),
          answer::complete,
          answer::completeExceptionally);
      return answer;
    }

    private StmtResult work(long deadlineNanos) {
      try (TurnRunners.Pace pace = workers.pace();
          var _ = context.memoryGuard().beginWork(Tenant.of(account))) {
        ScratchDatabase database = new ScratchDatabase(account, contentIds, pace);
        database.setRequestMillis(limit.toMillis());
        try (Session session = sessions.open(database)) {
          abandon =
              () -> {
                session.abandon();
                database.discard();
              };
          SqlThread.current().enter(job);
          ResultsTable table = new ResultsTable(session, deadlineNanos);
          table.fill(rows);
          rows.clear();
          return table.query(sql);
        } finally {
          SqlThread.current().leave();
          cpuNanos = pace.takeCpuNanos();
        }
      }
    }

    private void giveUp() {
      answer.completeExceptionally(
          Code.BAD_REQUEST.because(
              "out of time; the limit on a request's running time is %s ms"
                  .formatted(limit.toMillis())));
      abandon.run();
    }
  }
}
