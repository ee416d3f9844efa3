package dev.flotilla.edge.manage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import com.google.protobuf.Empty;
import dev.flotilla.control.placement.Copies;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Shards;
import dev.flotilla.protocol.BackupCalls;
import dev.flotilla.protocol.NodeCalls;
import dev.flotilla.protocol.NodePoll;
import dev.flotilla.protocol.ReplicaCalls;
import dev.flotilla.raft.log.Positions;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.storage.DiskUse;
import dev.flotilla.storage.Store;
import dev.flotilla.wire.backup.EndsQuery;
import dev.flotilla.wire.backup.LogEnd;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.raft.Copy;
import dev.flotilla.wire.raft.CopyQuery;
import dev.flotilla.wire.raft.Stamp;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Asks a host about the backup, before an order gives up copies for good. Each check fails with
 * {@code CONFLICT} and the reason.
 */
final class BackupChecks {

  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration STAMPS_TIMEOUT = Duration.ofSeconds(5);

  private final NodeContext context;
  private final NodePoll nodePoll;

  BackupChecks(NodeContext context) {
    this.context = context;
    this.nodePoll = new NodePoll(context.network());
  }

  /**
   * One of the hosts that are to load these shards reads every object that they will. While it is
   * at that, this fails with {@code UNAVAILABLE}.
   */
  CompletableFuture<Void> checkCanLoad(
      List<Placement> shards, List<String> hosts, boolean acceptOlder) {
    if (shards.isEmpty()) {
      return completedFuture(null);
    }
    EndsQuery query =
        queryFor(shards).setFresh(true).setWhole(true).setAcceptOlder(acceptOlder).build();
    return readerAmong(hosts)
        .thenApply(reader ->
            reader.orElseThrow(
                () -> Code.CONFLICT.because("no host of the new region has a backup")))
        .thenCompose(reader ->
            Futures.unavailableIfLost(
                context.network().call(reader, BackupCalls.ENDS, query, STORE_TIMEOUT)))
        .thenCompose(ends -> {
          if (ends.getReading()) {
            throw Code.UNAVAILABLE.because(RegionRestores.STILL_READING);
          }
          shards.forEach(it -> checkEnd(it, ends.getLogsOrThrow(it.getShard()), acceptOlder));
          return checkRoom(
              hosts, ends.getLogsMap().values().stream().mapToLong(LogEnd::getStoredBytes).sum());
        });
  }

  /** A host that gives no figures now may still take its share, so then nothing can be said. */
  private CompletableFuture<Void> checkRoom(List<String> hosts, long storedBytes) {
    return nodePoll
        .ask(hosts, NodeCalls.STATUS, Empty.getDefaultInstance(), TIMEOUT)
        .thenAccept(answers -> {
          long needed = Shards.MEMBERS * storedBytes;
          long spare =
              answers.values().stream()
                  .map(NodeStatus::getLoad)
                  .map(it -> new Store.Room(it.getDiskFreeBytes(), it.getDiskBytes()))
                  .mapToLong(it -> Math.max(0, it.spareBytes(DiskUse.ORDINARY)))
                  .sum();
          long measured =
              answers.values().stream().filter(it -> it.getLoad().getDiskBytes() > 0).count();
          if (measured == hosts.size() && needed > spare) {
            throw Code.CONFLICT.because(
                "the shards' replicas need at least %s MiB, and the new region's hosts have room for %s; add disks or hosts there"
                    .formatted(needed >> 20, spare >> 20));
          }
        });
  }

  private static void checkEnd(Placement shard, LogEnd end, boolean acceptOlder) {
    if (!end.getProblem().isEmpty()) {
      throw Code.CONFLICT.because(
          "shard %s cannot be restored: %s".formatted(shard.getShard(), end.getProblem()));
    }
    if (!acceptOlder && end.getEra() < Shards.lastServedLossEra(shard)) {
      throw Code.CONFLICT.because(
          "the backup of shard %s ends before its last override or restore"
              .formatted(shard.getShard()));
    }
  }

  /** One of the copies must have the backup's last entry, unless that was given up before. */
  CompletableFuture<Void> checkHasNoMoreThan(Copies copies) {
    if (copies.haveLeader()) {
      return completedFuture(null);
    }
    Placement shard = copies.placement();
    List<String> nodes = List.copyOf(copies.byNode().keySet());
    return readerAmong(nodes)
        .thenCompose(reader ->
            reader
                .map(it -> lastStamp(shard, it))
                .orElse(completedFuture(Stamp.getDefaultInstance())))
        .thenCompose(last ->
            last.hasPosition() && Positions.eraOf(last.getPosition()) >= Shards.wholeSinceEra(shard)
                ? checkAnyHas(nodes, shard.getShard(), last)
                : completedFuture(null));
  }

  private CompletableFuture<Stamp> lastStamp(Placement shard, String reader) {
    return context
        .network()
        .call(reader, BackupCalls.LAST, queryFor(List.of(shard)).build(), STAMPS_TIMEOUT)
        .thenApply(all -> all.getShardsOrDefault(shard.getShard(), Stamp.getDefaultInstance()))
        .exceptionally(thrown -> {
          throw Code.CONFLICT.because(
              "the backup of shard %s may have writes that its copies lack, and cannot be read: %s"
                  .formatted(shard.getShard(), Failure.of(thrown).getMessage()));
        });
  }

  private CompletableFuture<Void> checkAnyHas(List<String> nodes, int shard, Stamp entry) {
    CopyQuery query = CopyQuery.newBuilder().setShard(shard).setSought(entry).build();
    return nodePoll
        .ask(nodes, ReplicaCalls.DESCRIBE_COPY, query, TIMEOUT)
        .thenAccept(answers -> {
          if (answers.values().stream().anyMatch(Copy::hasFound)) {
            return;
          }
          if (answers.size() < nodes.size()) {
            throw Code.UNAVAILABLE.because(
                "a member of shard " + shard + " has just fallen silent");
          }
          throw Code.CONFLICT.because(
              ("the backup of shard %s has confirmed writes that no copy within reach has; start a"
                      + " member that has them, or start %s with empty folders and restore it")
                  .formatted(shard, String.join(" and ", nodes)));
        });
  }

  /** Empty if those that answer have no backup. */
  private CompletableFuture<Optional<String>> readerAmong(List<String> hosts) {
    return nodePoll
        .ask(hosts, NodeCalls.STATUS, Empty.getDefaultInstance(), TIMEOUT)
        .thenApply(answers -> {
          if (answers.isEmpty()) {
            throw Code.UNAVAILABLE.because("none of " + String.join(", ", hosts) + " answers");
          }
          return Maps.filterValues(answers, it -> !it.getBackupPlace().isEmpty()).keySet().stream()
              .min(String::compareTo);
        });
  }

  private static EndsQuery.Builder queryFor(List<Placement> shards) {
    return EndsQuery.newBuilder().addAllLogs(shards.stream().map(Placement::getShard).toList());
  }
}
