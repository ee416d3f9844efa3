package dev.flotilla.host.read;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import dev.flotilla.limits.Served;
import dev.flotilla.object.port.Activity;
import dev.flotilla.protocol.ReadCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.shard.Forwarding;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.read.ReadReport;
import dev.flotilla.wire.usage.Excess;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;

/**
 * What a copy has done, on its way to the leader. A count is sent once and never again, so trouble
 * can leave the bill low but not high. It belongs to the loop, but where it says otherwise.
 */
final class CopyUsage {
  private static final int MAX_SLOW = 32;

  /** This timeout outlasts an election. */
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** For any thread. */
  final Activity activity;

  private final ShardClient shards;
  private final Multiset<String> arrived = LinkedHashMultiset.create();
  private final BlockingQueue<ReadReport.Slow> slow = new ArrayBlockingQueue<>(MAX_SLOW);

  CopyUsage(ShardClient shards, Database database) {
    this.shards = shards;
    this.activity = new Activity(database, _ -> {});
  }

  void onArrived(String edge) {
    arrived.add(edge);
  }

  /** For any thread. */
  void onSlow(String sql, long nanos, long rowsRead) {
    var _ =
        slow.offer(
            ReadReport.Slow.newBuilder().setSql(sql).setNanos(nanos).setRowsRead(rowsRead).build());
  }

  /** The future never fails. */
  CompletableFuture<?> report() {
    Served served = activity.take();
    if (served.isNone() && arrived.isEmpty()) {
      return completedFuture(null);
    }
    ReadReport.Builder report =
        ReadReport.newBuilder().setDatabase(activity.database()).setServed(served.toUsage());
    arrived.forEachEntry(report::putArrived);
    arrived.clear();
    for (ReadReport.Slow each; (each = slow.poll()) != null; ) {
      report.addSlow(each);
    }
    return send(report).thenAccept(activity::setExcess).handle((_, _) -> true);
  }

  private CompletableFuture<Excess> send(ReadReport.Builder report) {
    Route route = report.getDatabase().getRoute();
    return shards
        .call(route.getShard(), ReadCalls.REPORT, report.build(), TIMEOUT)
        .exceptionallyCompose(thrown -> {
          Failure failure = Failure.of(thrown);
          if (failure.code() != Code.MOVED) {
            return failedFuture(failure);
          }
          report.getDatabaseBuilder().setRoute(Forwarding.follow(route, failure));
          return send(report);
        });
  }
}
