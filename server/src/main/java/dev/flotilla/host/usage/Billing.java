package dev.flotilla.host.usage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.EvictingQueue;
import com.google.protobuf.Empty;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.history.HourClock;
import dev.flotilla.host.leader.LeaderFeature;
import dev.flotilla.host.leader.LocalLeaders;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.read.HotDatabases;
import dev.flotilla.host.services.Services;
import dev.flotilla.host.state.HoldingsScan;
import dev.flotilla.host.state.HourlyUsage;
import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.host.state.StayScan;
import dev.flotilla.host.state.StaySweep;
import dev.flotilla.job.JobCalls;
import dev.flotilla.limits.Served;
import dev.flotilla.object.port.Activity;
import dev.flotilla.object.port.UsageGate;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.ScanTurns;
import dev.flotilla.transport.Network;
import dev.flotilla.usage.Hours;
import dev.flotilla.usage.ledger.LedgerShard;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.LastReads;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.host.SummaryOrBuilder;
import dev.flotilla.wire.job.ReduceBill;
import dev.flotilla.wire.usage.Breakdown;
import dev.flotilla.wire.usage.BreakdownQuery;
import dev.flotilla.wire.usage.Holdings;
import dev.flotilla.wire.usage.HoldingsQuery;
import dev.flotilla.wire.usage.PeriodQuery;
import dev.flotilla.wire.usage.Uncounted;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A leader's part in usage by database. It gathers what the objects have read, logs each new hour,
 * answers for periods, and gives up those that are too old.
 */
public final class Billing implements LeaderFeature {
  private static final int MAX_SCANS = 8;
  private static final int REMEMBERED_DELETES = 1_024;
  private static final Duration REMEMBERED_FOR = Duration.ofSeconds(30);
  private static final int HOURS_BETWEEN_SWEEPS = 24;

  /** Old hours are given up by this clock, so no jump may take more than a tenth of them. */
  private static final Duration LONGEST_JUMP = Duration.ofHours(Hours.KEPT_HOURS / 10);

  private record Deleted(Database database, long nanos) {}

  private final NodeContext context;
  private final HourClock clock;
  private final UsageGate gate;
  private final ShardLeader leader;
  private final LoadMeter load;
  private final HotDatabases hot;
  private final ReadTally reads;
  public final DatabaseQuotas quotas;
  private final Queue<Activity> active = new ConcurrentLinkedQueue<>();
  private final ScanTurns turns;

  /** A count of their reads may still be on its way through the log. */
  private final Queue<Deleted> justDeleted = EvictingQueue.create(REMEMBERED_DELETES);

  private boolean started;
  private boolean askingTime;
  private @Nullable StaySweep sweep;
  private int nextSweepHour;
  private boolean sweeping;

  public Billing(Services services, ShardLeader leader, LoadMeter load, HotDatabases hot) {
    this.context = services.context();
    this.clock = services.hourClock();
    this.gate = services.usageGate();
    this.leader = leader;
    this.load = load;
    this.hot = hot;
    this.turns =
        new ScanTurns(
            context.loop(),
            MAX_SCANS,
            MAX_SCANS,
            "a shard is already summing usage for " + MAX_SCANS + " calls of this organization");
    this.reads = new ReadTally(this::propose);
    this.quotas = new DatabaseQuotas(leader, reads);
  }

  public static void serve(Network network, LocalLeaders<Billing> billing) {
    network.serve(
        ShardCalls.BREAKDOWN, (_, query) -> billing.of(query.getShard()).breakdown(query));
    network.serve(ShardCalls.HOLDINGS, (_, query) -> billing.of(query.getShard()).holdings(query));
    network.serve(ShardCalls.COUNT, (_, more) -> billing.of(more.getShard()).count(more));
    network.serve(
        ShardCalls.FORGET_ACCOUNT,
        (_, gone) -> billing.of(gone.getShard()).forget(gone.getAccount()));
    network.serve(JobCalls.BILL, (_, bill) -> billing.of(bill.getShard()).countReduce(bill));
  }

  /**
   * Call it ahead of the term's first feed entry, or at once if the shard has had one. Until then
   * the shard must log nothing, or its founding could not be abandoned.
   */
  public void start() {
    if (!started) {
      started = true;
      if (hour() == 0) {
        leader.propose(DataCommand.newBuilder().setHour(HourlyUsage.UNKNOWN_HOUR));
      }
      keepTime();
    }
  }

  /** For any thread. */
  public void onActive(Activity activity) {
    active.add(activity);
    if (activity.isBusy()) {
      context.loop().execute(() -> count(activity));
    }
  }

  /** The counts of a database that is leaving may go into its freeze. */
  public Served unlogged(long sequence) {
    gatherActivity();
    if (!reads.unflushed(sequence).isNone()
        && leader.state().records.get(sequence).filter(ObjectRecords::isLeaving).isPresent()) {
      reads.flushAccounts();
    }
    return reads.unflushed(sequence);
  }

  /**
   * The database's reads then share the delete's round of the log, and need none of their own after
   * it.
   */
  public void beforeDelete(Database database) {
    gatherActivity();
    reads.flush(database);
  }

  /** The reads that ran while the delete was in the log follow it. */
  @Override
  public void onDeleted(ObjectRecord last) {
    gatherActivity();
    long sequence = ObjectRecords.sequenceOf(last);
    if (!ObjectRecords.isFrozen(last)) {
      justDeleted.add(new Deleted(last.getDatabase(), context.loop().nanoTime()));
    }
    onLateReads(sequence, reads.take(sequence));
  }

  @Override
  public void onLateReads(long sequence, Served served) {
    if (!served.isNone()) {
      justDeleted.stream()
          .map(Deleted::database)
          .filter(database -> database.getRoute().getSequence() == sequence)
          .findFirst()
          .ifPresent(database -> context.loop().execute(() -> logLastReads(database, served)));
    }
  }

  private void propose(DataCommand.Builder counts) {
    quotas.onProposed(leader.proposeUnhurried(counts));
  }

  private void logLastReads(Database database, Served served) {
    reads.flushAccounts();
    var command = LastReads.newBuilder().setDatabase(database).setServed(served.toUsage());
    leader.propose(DataCommand.newBuilder().setLastReads(command));
  }

  /** Call it before a planned change of leader too. */
  public void logReads() {
    gatherActivity();
    reads.flush();
  }

  @Override
  public void tick() {
    logReads();
    keepTime();
    sweepSome();
    forgetOldDeletes();
  }

  private void forgetOldDeletes() {
    long oldestNanos = context.loop().nanoTime() - REMEMBERED_FOR.toNanos();
    while (!justDeleted.isEmpty() && justDeleted.element().nanos() - oldestNanos < 0) {
      justDeleted.remove();
    }
  }

  /** The hour never goes back, so it must not follow one wrong clock ahead. */
  private void keepTime() {
    if (!started || askingTime || Hours.of(context.loop().wallMillis()) == hour()) {
      return;
    }
    askingTime = true;
    clock
        .agreedMillis(leader.replicas(), LONGEST_JUMP)
        .thenAccept(millis -> {
          askingTime = false;
          if (Hours.of(millis) > hour()) {
            leader.propose(DataCommand.newBuilder().setHour(Hours.of(millis)));
          }
        });
  }

  private CompletableFuture<Breakdown> breakdown(BreakdownQuery query) {
    return query.getName().isEmpty()
        ? turns.run(query.getPeriod().getAccount(), () -> scan(query))
        : scan(query);
  }

  private CompletableFuture<Holdings> holdings(HoldingsQuery query) {
    return turns.run(
        query.getAccount(),
        () ->
            runLatest(() -> {
              if (query.getWithCounts()) {
                checkCountsAreWhole(query.getLedgerShard());
              }
              return new HoldingsScan(query, context.store(), leader.state())::run;
            }));
  }

  private CompletableFuture<Empty> count(Uncounted uncounted) {
    if (leader.state().summary().getFormat() < LedgerShard.COUNT_AUDIT_LEVEL) {
      throw Code.UNAVAILABLE.because("the shard has not logged the fleet's level yet");
    }
    return leader
        .proposeUnhurried(DataCommand.newBuilder().setUncounted(uncounted))
        .thenApply(_ -> Empty.getDefaultInstance());
  }

  /** What the shard has yet to take over from the ledger would be counted twice. */
  private void checkCountsAreWhole(int ledgerShard) {
    SummaryOrBuilder summary = leader.state().summary();
    if (summary.getEra() != 0 && !summary.containsRecounted(ledgerShard)) {
      throw Code.UNAVAILABLE.because("the shard has not taken over the ledger's counts yet");
    }
  }

  private CompletableFuture<Empty> forget(long account) {
    return leader
        .proposeUnhurried(DataCommand.newBuilder().setForgetAccount(account))
        .thenApply(_ -> Empty.getDefaultInstance());
  }

  private CompletableFuture<Breakdown> scan(BreakdownQuery query) {
    return runLatest(() -> {
      StayScan scan = new StayScan(query, context.store(), leader.state(), unlogged(query));
      if (!query.getWithTotal()) {
        return scan::run;
      }
      var total = leader.state().totals.of(query.getPeriod().getAccount());
      return () -> scan.run().toBuilder().setTotal(total).build();
    });
  }

  /** Makes a scan on the loop, once it is sure to see every commit, and runs it off the loop. */
  private <T> CompletableFuture<T> runLatest(Supplier<Supplier<T>> scan) {
    return leader
        .confirmLeadership()
        .thenRun(leader::checkLeading)
        .thenCompose(_ -> context.offload(scan.get()));
  }

  private Map<Long, Served> unlogged(BreakdownQuery query) {
    gatherActivity();
    PeriodQuery period = query.getPeriod();
    boolean open = period.getFromHour() <= hour() && hour() < period.getToHour();
    return open && !query.getWithTotal() ? reads.unflushed() : Map.of();
  }

  private void sweepSome() {
    if (sweep == null && hour() >= nextSweepHour) {
      nextSweepHour = hour() + HOURS_BETWEEN_SWEEPS;
      sweep = new StaySweep(context.store(), leader.shard(), hour());
    }
    StaySweep pass = sweep;
    if (pass == null || sweeping) {
      return;
    }
    sweeping = true;
    context
        .offload(pass::step)
        .thenCompose(garbage ->
            garbage.getKeysCount() == 0
                ? completedFuture(null)
                : leader.propose(DataCommand.newBuilder().setGarbage(garbage)))
        .whenComplete((_, _) -> {
          sweeping = false;
          sweep = pass.isOver() ? null : pass;
        });
  }

  private int hour() {
    return leader.state().summary().getHour();
  }

  private void gatherActivity() {
    for (int left = active.size(); left > 0; left--) {
      count(active.remove());
    }
  }

  /** A copy's reads are no load on this host, so the placer is not told of them. */
  public void countOfCopy(Database database, Served served) {
    hot.onAnswers(database.getRoute(), served.requests(), served.rowsRead());
    load.origins.onAnswers(database.getRoute().getSequence(), served.requests());
    reads.add(database, served);
  }

  /** Counts a request that no object serves, or throws if a rate limit or a quota refuses it. */
  public void admit(ObjectRecord record) {
    Database database = record.getDatabase();
    Activity standing = new Activity(database, _ -> {});
    standing.setExcess(quotas.of(record));
    Failure refusal = gate.refusal(database, standing, /* inTransaction= */ false);
    if (refusal != null) {
      throw refusal;
    }
    gate.count(database);
    reads.add(database, new Served(/* requests= */ 1, 0, 0, 0));
  }

  private CompletableFuture<Empty> countReduce(ReduceBill bill) {
    Served served = new Served(0, 0, bill.getCpuMicros(), 0);
    reads.addToAccount(bill.getRef().getAccount(), bill.getRef().getLedgerShard(), served);
    return completedFuture(Empty.getDefaultInstance());
  }

  public void countEgress(Database database, long bytes) {
    reads.add(database, new Served(0, 0, 0, bytes));
    quotas.onUsed(database);
  }

  private void count(Activity activity) {
    Database database = activity.database();
    Served served = activity.take();
    hot.onAnswers(database.getRoute(), served.requests(), served.rowsRead());
    load.onServed(database, served);
    reads.add(database, served);
    quotas.onUsed(database);
  }
}
