package dev.flotilla.backup.restore;

import com.google.common.collect.Maps;
import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.Chain;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.BackupCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.backup.EndsQuery;
import dev.flotilla.wire.backup.LogEnd;
import dev.flotilla.wire.backup.LogEnds;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;

/** Reads from the store how far logs are backed up, for when they have no leader that knows. */
public final class StoredEnds {
  private static final int READERS = 8;

  /** A status must not wait long for the store, so it then gets what was read before. */
  private static final Duration PATIENCE = Duration.ofMillis(700);

  private final Backup backup;
  private final Executor readers;
  private final Map<Integer, LogEnd> known = new ConcurrentHashMap<>();
  private final Map<Integer, CompletableFuture<?>> readings = new HashMap<>();

  public StoredEnds(Backup backup, ThreadFactory threads) {
    this.backup = backup;
    this.readers = Executors.newFixedThreadPool(READERS, threads);
  }

  public void start(NodeContext context) {
    context.network().serve(BackupCalls.ENDS, (_, query) -> answer(query, context.loop()));
  }

  private CompletableFuture<LogEnds> answer(EndsQuery query, Loop loop) {
    CompletableFuture<?> read =
        Futures.all(query.getLogsList().stream().map(this::reading).toList());
    return (query.getFresh() ? read : CompletableFuture.anyOf(read, Futures.delay(loop, PATIENCE)))
        .thenApplyAsync(
            _ ->
                LogEnds.newBuilder()
                    .putAllLogs(Maps.filterKeys(known, Set.copyOf(query.getLogsList())::contains))
                    .build(),
            loop);
  }

  private CompletableFuture<?> reading(int log) {
    return readings.compute(
        log,
        (_, last) ->
            last == null || last.isDone()
                ? CompletableFuture.runAsync(() -> known.put(log, read(log)), readers)
                : last);
  }

  private LogEnd read(int log) {
    try {
      Archive archive = backup.log(log);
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
