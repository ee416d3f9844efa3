package dev.flotilla.usage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import dev.flotilla.catalog.AccountMap;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Shards;
import dev.flotilla.runtime.Loop;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.usage.QuotaQuery;
import dev.flotilla.wire.usage.QuotaUpdates;
import dev.flotilla.wire.usage.QuotaVersions;
import dev.flotilla.wire.usage.Report;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Stands between a site's nodes and the ledger, so that the ledger's calls follow the number of
 * sites. It joins the hosts' reports, and keeps a copy of the accounts that are over their limits.
 * It holds nothing that a node would not send or ask again, so any relay can stand in for another.
 */
public final class Relay {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** A relay that nobody has asked for this long leaves the ledger in peace. */
  private static final Duration UNUSED = Duration.ofSeconds(2);

  /** The catalog publishes a suspension before the ledger has it, by less than this. */
  private static final Duration DELIVERY = Duration.ofSeconds(3);

  private record Waiting(Report report, CompletableFuture<Empty> answer) {}

  private final NodeContext context;
  private final Loop loop;
  private final ShardClient shards;
  private final LongFunction<@Nullable Entry> accounts;
  private final Map<Integer, Line> lines = new TreeMap<>();
  private final SuspensionNotices notices;
  private long usedUntilNanos;
  private long wokenNanos;

  /** {@code accounts} gives the last entry about an account that the catalog has published here. */
  public Relay(NodeContext context, ShardClient shards, LongFunction<@Nullable Entry> accounts) {
    this.accounts = accounts;
    this.context = context;
    this.loop = context.loop();
    this.shards = shards;
    this.notices = new SuspensionNotices(loop);
    this.usedUntilNanos = loop.nanoTime();
  }

  public void start() {
    context
        .network()
        .serve(RelayCalls.REPORT, (_, report) -> line(report.getLedgerShard()).add(report));
    context.network().serve(RelayCalls.QUOTAS, (_, known) -> completedFuture(news(known)));
    loop.repeat(Duration.ZERO, QuotaWatcher.PERIOD, this::askLedger);
  }

  /** Call it with each entry about an account that this node's routing replica publishes. */
  public void onAccountEntry(Entry entry) {
    notices.add(SuspensionNotices.noticeOf(entry));
  }

  private Line line(int ledgerShard) {
    return lines.computeIfAbsent(ledgerShard, Line::new);
  }

  private boolean isUsed() {
    return usedUntilNanos - loop.nanoTime() > 0;
  }

  private void askLedger() {
    if (!isUsed()) {
      return;
    }
    for (Placement placement : shards.directory().known()) {
      if (!Shards.isLedger(placement.getShard())) {
        break;
      }
      line(placement.getShard()).ask();
    }
  }

  private QuotaUpdates news(QuotaVersions known) {
    long now = loop.nanoTime();
    boolean waking = !isUsed();
    usedUntilNanos = now + UNUSED.toNanos();
    if (waking) {
      wokenNanos = now;
      askLedger();
    }
    // A copy that is only now being woken gets its chance, or readers would never settle on it.
    boolean hasHadItsChance = now - wokenNanos > QuotaWatcher.STALE.toNanos();
    QuotaUpdates.Builder news =
        QuotaUpdates.newBuilder().setStale(shards.directory().known().isEmpty());
    lines.forEach((shard, line) -> {
      long version = known.getVersionsOrDefault(shard, 0);
      if (line.overLimit.version() > version) {
        news.addUpdates(line.overLimit.since(version));
      }
      if (line.era > 0) {
        news.putEras(shard, line.era);
      }
      if (now - line.currentAtNanos < QuotaWatcher.STALE.toNanos()) {
        news.addCurrent(shard);
      } else {
        news.addAllNotices(notices.of(shard));
      }
      // Answers that are only late are no reason to leave: a detour would add to the same slow way.
      if (hasHadItsChance && now - line.heardAtNanos >= QuotaWatcher.STALE.toNanos()) {
        news.setStale(true);
      }
    });
    // A relay that has restarted has no notice of an end, so the asker names what it waits for.
    for (long account : known.getSuspendedByNoticeList()) {
      Entry latest = accounts.apply(account);
      if (latest != null && !AccountMap.isSuspended(latest.getAccount())) {
        news.addNotices(SuspensionNotices.noticeOf(latest));
      }
    }
    return news.build();
  }

  /** The traffic with one ledger shard. */
  private final class Line {
    private final int shard;
    private final QuotaSet overLimit;
    private final Queue<Waiting> waiting = new ArrayDeque<>();

    /** When the last question that was answered was asked. */
    private long currentAtNanos = loop.nanoTime() - QuotaWatcher.STALE.toNanos();

    private long heardAtNanos = currentAtNanos;

    private long era;

    /** A call to {@link #send} is scheduled. */
    private boolean busy;

    Line(int shard) {
      this.shard = shard;
      this.overLimit = new QuotaSet(shard);
    }

    void ask() {
      long askedNanos = loop.nanoTime();
      QuotaQuery query =
          QuotaQuery.newBuilder().setLedgerShard(shard).setVersion(overLimit.version()).build();
      shards
          .call(shard, LedgerCalls.QUOTAS, query, TIMEOUT)
          .thenAccept(update -> {
            currentAtNanos = Math.max(currentAtNanos, askedNanos);
            heardAtNanos = loop.nanoTime();
            era = Math.max(era, update.getEra());
            overLimit.follow(update);
            notices.drop(shard, askedNanos - DELIVERY.toNanos());
          });
    }

    /** Whatever waits is sent within one pause, which bounds the queue. */
    CompletableFuture<Empty> add(Report report) {
      Waiting next = new Waiting(report, new CompletableFuture<>());
      waiting.add(next);
      if (!busy) {
        busy = true;
        loop.execute(this::send);
      }
      return next.answer();
    }

    private void send() {
      busy = !waiting.isEmpty();
      if (!busy) {
        return;
      }
      Report.Builder joined = Report.newBuilder().setLedgerShard(shard);
      Queue<Waiting> senders = new ArrayDeque<>();
      while (!waiting.isEmpty() && joined.getTotalsCount() < Reporter.MAX_TOTALS_IN_REPORT) {
        joined.addAllTotals(waiting.element().report().getTotalsList());
        senders.add(waiting.remove());
      }
      shards
          .call(shard, LedgerCalls.REPORT, joined.build(), TIMEOUT)
          .whenComplete((done, thrown) -> {
            for (Waiting sender : senders) {
              if (thrown == null) {
                sender.answer().complete(done);
              } else {
                sender.answer().completeExceptionally(thrown);
              }
            }
          });
      boolean full = joined.getTotalsCount() >= Reporter.MAX_TOTALS_IN_REPORT;
      loop.schedule(full ? Duration.ZERO : Reporter.PAUSE, this::send);
    }
  }
}
