package dev.flotilla.backup.restore;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.Chain;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.BackupCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.backup.EndsQuery;
import dev.flotilla.wire.backup.LogEnd;
import dev.flotilla.wire.backup.LogEnds;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Gatherers;

/** Reads from the store how far logs are backed up, for when they have no leader that knows. */
public final class StoredEnds {
  private static final Executor THREADS = Thread::startVirtualThread;
  private static final int AT_ONCE = 16;

  private final Backup backup;

  /** Every status asks during an outage, and must not wait for the store each time. */
  private final LoadingCache<Integer, LogEnd> known =
      CacheBuilder.newBuilder()
          .refreshAfterWrite(Duration.ofSeconds(4))
          .expireAfterWrite(Duration.ofMinutes(1))
          .build(CacheLoader.asyncReloading(CacheLoader.from(this::read), THREADS));

  public StoredEnds(Backup backup) {
    this.backup = backup;
  }

  public void start(NodeContext context) {
    context
        .network()
        .serve(
            BackupCalls.ENDS,
            (_, query) ->
                CompletableFuture.supplyAsync(() -> answer(query), THREADS)
                    .whenCompleteAsync((_, _) -> {}, context.loop()::execute));
  }

  private LogEnds answer(EndsQuery query) {
    if (query.getFresh()) {
      known.invalidateAll(query.getLogsList());
    }
    LogEnds.Builder ends = LogEnds.newBuilder();
    query.getLogsList().stream()
        .gather(Gatherers.mapConcurrent(AT_ONCE, log -> Map.entry(log, known.getUnchecked(log))))
        .forEachOrdered(it -> ends.putLogs(it.getKey(), it.getValue()));
    return ends.build();
  }

  private LogEnd read(int log) {
    try {
      Archive archive = log == BackupCalls.CATALOG_LOG ? backup.catalog() : backup.shard(log);
      Chain chain = archive.latest();
      if (!archive.isWhole(chain.snapshot())) {
        throw Code.NOT_FOUND.because("the last snapshot of " + archive.title() + " lacks a part");
      }
      if (!backup.catalog().forks().isEmpty()
          || archive.forks().stream().anyMatch(fork -> fork.era() >= chain.end().era())) {
        throw Code.CONFLICT.because("the backup has a later history than the fleet");
      }
      return LogEnd.newBuilder()
          .setCompleteMillis(chain.completeMillis())
          .setEra(chain.end().era())
          .build();
    } catch (Failure failure) {
      return LogEnd.newBuilder().setProblem(failure.getMessage()).build();
    }
  }
}
