package dev.flotilla.backup.restore;

import com.google.common.collect.Maps;
import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.ArchiveEnd;
import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.Chain;
import dev.flotilla.backup.archive.Point;
import dev.flotilla.backup.blob.Threads;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.BackupCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.backup.EndsQuery;
import dev.flotilla.wire.backup.LastStamps;
import dev.flotilla.wire.backup.LogEnd;
import dev.flotilla.wire.backup.LogEnds;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Reads from the store how far logs are backed up, for when they have no leader that knows. */
public final class StoredEnds {
  private static final int READERS = 8;

  /** Each holds several objects in memory. */
  private static final int WHOLE_READERS = 2;

  /** A status must not wait long for the store, so it then gets what was read before. */
  private static final Duration PATIENCE = Duration.ofMillis(700);

  /** A reading of all objects that nobody has asked about for this long counts no more. */
  private static final Duration ABANDONED = Duration.ofSeconds(30);

  /** How long one call waits for such a reading. */
  private static final Duration WHOLE_PATIENCE = Duration.ofSeconds(10);

  /** A leader adds an object every 4 s, even if its log is idle. */
  private static final Duration SILENCE = Duration.ofSeconds(8);

  private record WholeReading(CompletableFuture<LogEnds> ends, long askedNanos) {}

  private final Backup backup;
  private final Threads threads;
  private final Executor readers;
  private final Executor wholeReaders;
  private final Map<EndsQuery, WholeReading> wholeReadings = new HashMap<>();
  private final Map<Integer, LogEnd> known = new ConcurrentHashMap<>();
  private final Map<Integer, CompletableFuture<?>> readings = new HashMap<>();
  private volatile List<String> ownRegion = List.of();

  public StoredEnds(Backup backup, Threads threads) {
    this.threads = threads;
    this.backup = backup;
    this.readers = threads.atMost(READERS);
    this.wholeReaders = threads.atMost(WHOLE_READERS);
  }

  /** For answers that are due in seconds, which the place of a distant region must not hold up. */
  private Backup near() {
    return backup.prompt(threads).searching(ownRegion);
  }

  public void start(NodeContext context) {
    ownRegion = List.of(context.self().region());
    context.network().serve(BackupCalls.ENDS, (_, query) -> answer(query, context.loop()));
    context.network().serve(BackupCalls.LAST, (_, query) -> lastStamps(query, context.loop()));
  }

  private CompletableFuture<LastStamps> lastStamps(EndsQuery query, Loop loop) {
    return CompletableFuture.supplyAsync(
            () -> {
              LastStamps.Builder stamps = LastStamps.newBuilder();
              for (int shard : query.getLogsList()) {
                new ArchiveEnd(near().shard(shard).listFromNewest())
                    .stamp()
                    .ifPresent(stamp -> stamps.putShards(shard, stamp));
              }
              return stamps.build();
            },
            readers)
        .whenCompleteAsync((_, _) -> {}, loop);
  }

  /** A reading outlasts the calls that ask for it, and its result is given once. */
  private CompletableFuture<LogEnds> answerWhole(EndsQuery query, Loop loop) {
    wholeReadings
        .values()
        .removeIf(
            it -> it.ends().isDone() && loop.nanoTime() - it.askedNanos() > ABANDONED.toNanos());
    WholeReading earlier = wholeReadings.get(query);
    CompletableFuture<LogEnds> ends = earlier == null ? readWhole(query) : earlier.ends();
    wholeReadings.put(query, new WholeReading(ends, loop.nanoTime()));
    return CompletableFuture.anyOf(ends, Futures.delay(loop, WHOLE_PATIENCE))
        .handleAsync(
            (_, _) -> {
              if (!ends.isDone()) {
                return LogEnds.newBuilder().setReading(true).build();
              }
              wholeReadings.remove(query);
              return ends.join();
            },
            loop);
  }

  /** The logs are those of a region that is about to be replaced, which must not be running. */
  private CompletableFuture<LogEnds> readWhole(EndsQuery query) {
    Map<Integer, CompletableFuture<LogEnd>> ends =
        Maps.toMap(
            query.getLogsList(),
            log ->
                CompletableFuture.supplyAsync(
                        () ->
                            endOf(
                                () -> readWhole(log, query.getAcceptOlder()),
                                it -> it.archive().storedBytesFrom(it.snapshot())),
                        wholeReaders)
                    .thenCombine(
                        problemIfAdvancing(log),
                        (end, problem) ->
                            end.getProblem().isEmpty()
                                ? end.toBuilder().setProblem(problem).build()
                                : end));
    return Futures.all(List.copyOf(ends.values()))
        .thenApply(_ ->
            LogEnds.newBuilder()
                .putAllLogs(Maps.transformValues(ends, CompletableFuture::join))
                .build());
  }

  /** Empty if the log gets no new object for a while. */
  private CompletableFuture<String> problemIfAdvancing(int log) {
    Executor later =
        task ->
            threads.execute(() -> {
              threads.sleep(SILENCE);
              readers.execute(task);
            });
    return CompletableFuture.supplyAsync(() -> points(log), readers)
        .thenApplyAsync(
            before ->
                before.containsAll(points(log))
                    ? ""
                    : "its backup still advances, so its region is running; stop its hosts first",
            later)
        .exceptionally(thrown -> Failure.of(thrown).getMessage());
  }

  private Set<Point> points(int log) {
    return near().log(log).listFromNewest().points().collect(Collectors.toSet());
  }

  private CompletableFuture<LogEnds> answer(EndsQuery query, Loop loop) {
    if (query.getWhole()) {
      return answerWhole(query, loop);
    }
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
                ? CompletableFuture.runAsync(
                    () -> known.put(log, endOf(() -> list(log), _ -> 0)), readers)
                : last);
  }

  private Chain list(int log) {
    Archive archive = near().log(log);
    Chain chain = archive.latest();
    if (!archive.isWhole(chain.snapshot())) {
      throw Code.NOT_FOUND.because("the last snapshot of " + archive.title() + " lacks a part");
    }
    return chain;
  }

  /** It reads what the shard's load will. */
  private Chain readWhole(int shard, boolean takesLess) {
    Backup patient = backup.patient(threads);
    return new ShardReading(
            (takesLess ? patient.searchingWhatAnswers() : patient).placesOf(shard),
            Long.MAX_VALUE,
            takesLess,
            new ShardReading.Sink() {})
        .read()
        .chain();
  }

  private LogEnd endOf(Supplier<Chain> reading, ToLongFunction<Chain> size) {
    try {
      Chain chain = reading.get();
      if (!backup.catalog().forks().isEmpty()
          || chain.archive().forks().stream().anyMatch(fork -> fork.era() >= chain.end().era())) {
        throw Code.CONFLICT.because("the backup has a later history than the fleet");
      }
      return LogEnd.newBuilder()
          .setCompleteMillis(chain.completeMillis())
          .setEra(chain.end().era())
          .setStoredBytes(size.applyAsLong(chain))
          .build();
    } catch (Failure failure) {
      return LogEnd.newBuilder().setProblem(failure.getMessage()).build();
    }
  }
}
