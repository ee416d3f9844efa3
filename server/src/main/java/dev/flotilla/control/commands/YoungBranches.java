package dev.flotilla.control.commands;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.flotilla.control.sequencer.Epoch;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.catalog.Seed;
import dev.flotilla.wire.shard.AwaitEntry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * The branches that their shards' backups may still lack. The delete of a source waits until they
 * have them. Otherwise a restore could keep the delete and lose the branch, and with it data of any
 * age. Further branches wait for that delete, or a stream of them would put it off for good.
 */
final class YoungBranches {
  /** Three times the lag that a backup may have. One that has stopped must not bar deletes. */
  private static final Duration YOUTH = Duration.ofSeconds(30);

  /** The share of a delete's time. The upload goes on, so that a repeat finds it done. */
  private static final Duration PATIENCE = Duration.ofMillis(1_200);

  private static final Duration TIMEOUT = Duration.ofSeconds(6);
  private static final int MAX_BRANCHES = 50_000;

  /** So many of an earlier sequencer's last entries are searched for branches. */
  private static final int INHERITED_ENTRIES = 10_000;

  private record Branch(String sourceId, Route route, long notedNanos) {}

  private final Epoch epoch;
  private final ShardClient shards;
  private final BirthClock births;
  private final Deque<Branch> byAge = new ArrayDeque<>();

  /** By the ids of the source and of the branch. */
  private final Table<String, String, Branch> bySource = HashBasedTable.create();

  /** The ends of the deletes that wait, by the ids of their databases. */
  private final Map<String, CompletableFuture<Void>> deletes = new HashMap<>();

  private boolean isWatching;

  YoungBranches(Epoch epoch, ShardClient shards, BirthClock births) {
    this.births = births;
    this.epoch = epoch;
    this.shards = shards;
  }

  /** Only a fleet with a backup calls this. */
  void watch() {
    isWatching = true;
    long last = epoch.log.last().getSequence();
    for (Entry entry :
        epoch.log.entries(Math.max(0, last - INHERITED_ENTRIES), last, INHERITED_ENTRIES)) {
      if (entry.hasDatabaseDeleted()) {
        onDeleted(entry.getDatabaseDeleted());
      } else if (entry.getDatabaseCreated().getCreatedAtMillis()
          > births.millis() - YOUTH.toMillis()) {
        onCreated(entry.getDatabaseCreated());
      }
    }
  }

  void onCreated(Database database) {
    if (isWatching && database.hasSeed()) {
      Branch branch =
          new Branch(database.getSeed().getParentId(), database.getRoute(), epoch.nanoTime());
      byAge.add(branch);
      bySource.put(branch.sourceId(), branch.route().getId(), branch);
      forgetOld();
    }
  }

  void onDeleted(Database database) {
    bySource.remove(database.getSeed().getParentId(), database.getRoute().getId());
  }

  boolean areOf(Database source) {
    forgetOld();
    return bySource.containsRow(source.getRoute().getId());
  }

  /** Completes once the delete that now waits for a seed's source, if any, has been answered. */
  CompletableFuture<Void> deleteOf(Seed seed) {
    return deletes.getOrDefault(seed.getParentId(), completedFuture(null));
  }

  /** Completes once the backup has a source's branches, even those made meanwhile, or refuses. */
  CompletableFuture<Void> backUp(Database source, CompletableFuture<?> delete) {
    String id = source.getRoute().getId();
    CompletableFuture<Void> end = new CompletableFuture<>();
    deletes.put(id, end);
    var _ =
        delete.whenComplete((_, _) -> {
          deletes.remove(id, end);
          end.complete(null);
        });
    Failure refusal =
        Code.UNAVAILABLE.because(
            "the backup lacks a new branch of " + source.getName() + ", so nothing was deleted");
    long begunNanos = epoch.nanoTime();
    CompletableFuture<Void> uploads =
        Futures.whileTrue(
                () -> areOf(source) && epoch.nanoTime() - begunNanos < PATIENCE.toNanos(),
                () -> uploadPresent(source))
            .thenRun(() -> {
              if (areOf(source)) {
                throw refusal;
              }
            })
            .exceptionallyCompose(_ -> failedFuture(refusal));
    return Futures.within(epoch.context.loop(), PATIENCE, uploads, () -> refusal);
  }

  private CompletableFuture<Void> uploadPresent(Database source) {
    Map<Integer, List<Branch>> byShard =
        bySource.row(source.getRoute().getId()).values().stream()
            .collect(Collectors.groupingBy(it -> it.route().getShard()));
    return Futures.all(byShard.values().stream().map(this::upload).toList());
  }

  private CompletableFuture<Void> upload(List<Branch> ofOneShard) {
    Route last = ofOneShard.getLast().route();
    AwaitEntry request =
        AwaitEntry.newBuilder()
            .setShard(last.getShard())
            .setSequence(last.getSequence())
            .setEra(shards.directory().era(last.getShard()))
            .setBackedUp(true)
            .build();
    return shards
        .call(last.getShard(), ShardCalls.AWAIT_ENTRY, request, TIMEOUT)
        .thenRun(() -> ofOneShard.forEach(this::forget));
  }

  private void forgetOld() {
    while (byAge.size() > MAX_BRANCHES
        || (!byAge.isEmpty()
            && epoch.nanoTime() - byAge.getFirst().notedNanos() > YOUTH.toNanos())) {
      forget(byAge.removeFirst());
    }
  }

  private void forget(Branch branch) {
    bySource.remove(branch.sourceId(), branch.route().getId());
  }
}
