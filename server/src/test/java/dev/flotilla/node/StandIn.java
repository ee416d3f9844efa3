package dev.flotilla.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import dev.flotilla.catalog.CatalogPositions;
import dev.flotilla.catalog.feed.FeedCalls;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Shards;
import dev.flotilla.host.HostPolls;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.protocol.ReplicaCalls;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.routing.Gateway;
import dev.flotilla.runtime.Futures;
import dev.flotilla.storage.Records;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.feed.Append;
import dev.flotilla.wire.feed.Appended;
import dev.flotilla.wire.feed.FeedStatus;
import dev.flotilla.wire.feed.Position;
import dev.flotilla.wire.feed.Stretch;
import dev.flotilla.wire.move.ShardLoad;
import dev.flotilla.wire.placer.ClockReading;
import dev.flotilla.wire.placer.HostSummary;
import dev.flotilla.wire.raft.Members;
import dev.flotilla.wire.shard.Cursor;
import dev.flotilla.wire.shard.Follow;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Answers a sequencer as a host or a routing replica would, and stores nothing. */
final class StandIn {
  private static final Duration COMMIT = Duration.ofMillis(4);

  private final NodeContext context;
  private final Network network;
  private final Map<Integer, Long> cursors = new HashMap<>();
  private final FeedStatus.Builder status = FeedStatus.newBuilder().setWhole(true).setCounts(true);

  StandIn(NodeContext context) {
    this.context = context;
    this.network = context.network();
  }

  void serveAsHost() {
    HostPolls.serve(context, this::summary, List::of, _ -> {});
    network.serve(ShardCalls.FOUND, (_, _) -> completedFuture(Empty.getDefaultInstance()));
    network.serve(ShardCalls.FOLLOW, (_, follow) -> follow(follow));
    network.serve(
        FleetCalls.CLOCK,
        (_, _) ->
            completedFuture(
                ClockReading.newBuilder().setWallMillis(context.loop().wallMillis()).build()));
    network.serve(
        ReplicaCalls.CHANGE_MEMBERS,
        (_, change) ->
            completedFuture(
                Members.newBuilder()
                    .addAllVoters(change.getMembersList())
                    .setSettled(true)
                    .build()));
  }

  /** Its answers to the feed take {@code delay}. It shows its peers an empty log. */
  void serveAsReplica(Duration delay) {
    Gateway.serve(network);
    network.serve(
        FeedCalls.INQUIRE,
        (_, inquiry) ->
            completedFuture(
                status
                    .clone()
                    .clearLast()
                    .clearPublished()
                    .setFenced(inquiry.getFence() != 0)
                    .build()));
    network.serve(
        FeedCalls.APPEND,
        (_, append) -> {
          Appended answer = append(append);
          return Futures.delay(context.loop(), delay).thenApply(_ -> answer);
        });
  }

  private HostSummary summary() {
    HostSummary.Builder summary = HostSummary.newBuilder();
    for (int shard : cursors.keySet()) {
      ShardLoad.Builder load =
          Shards.isLedger(shard) ? summary.addLedgersBuilder() : summary.addShardsBuilder();
      load.setShard(shard);
    }
    return summary.build();
  }

  private CompletableFuture<Cursor> follow(Follow follow) {
    List<Entry> entries = follow.getEntriesList();
    long last = entries.isEmpty() ? follow.getDelivered() : entries.getLast().getSequence();
    Cursor.Builder cursor =
        Cursor.newBuilder().setSequence(cursors.merge(follow.getShard(), last, Math::max));
    return Futures.delay(context.loop(), COMMIT).thenApply(_ -> cursor.build());
  }

  private Appended append(Append append) {
    if (append.hasPrevious()) {
      Append onward = append.toBuilder().clearPassOnTo().clearVoucher().build();
      append.getPassOnToList().forEach(peer -> network.send(peer, FeedCalls.PASS_ON, onward));
      List<Entry> entries = Records.parse(Stretch.parser(), append.getStretch()).getEntriesList();
      Position last =
          entries.isEmpty() ? append.getPrevious() : CatalogPositions.of(entries.getLast());
      status.setLast(last).setPublished(Math.min(last.getSequence(), append.getPublished()));
    }
    status.setPromised(append.getEpoch());
    return Appended.newBuilder().setAccepted(append.hasPrevious()).setStatus(status).build();
  }
}
