package dev.flotilla.control.placement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.flotilla.catalog.CatalogSnapshot;
import dev.flotilla.catalog.Changes;
import dev.flotilla.control.sequencer.Epoch;
import dev.flotilla.control.sequencer.Sequencer;
import dev.flotilla.fleet.Shards;
import dev.flotilla.protocol.OrderReceiver.Validity;
import dev.flotilla.protocol.ReplicaCalls;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.backup.FeedQuery;
import dev.flotilla.wire.backup.ShardFeed;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.raft.Overridden;
import dev.flotilla.wire.raft.OverrideSafety;
import dev.flotilla.wire.shard.Command;
import dev.flotilla.wire.shard.Found;
import dev.flotilla.wire.usage.Report;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Founds a shard anew, on an operator's order, once every member has lost its copy. The shard then
 * follows its feed from the start. A data shard takes each database that it had for lost, so none
 * is served empty and each can be deleted. A ledger shard is sent every total again.
 *
 * <p>If a member has loaded the shard's backup, the shard is founded on that instead.
 */
public final class Refounding {
  private static final Logger LOG = LoggerFactory.getLogger(Refounding.class);
  private static final Duration TIMEOUT = Duration.ofMillis(800);

  private final Epoch epoch;
  private final Sequencer sequencer;
  private final Network network;

  public Refounding(Epoch epoch, Sequencer sequencer) {
    this.epoch = epoch;
    this.sequencer = sequencer;
    this.network = epoch.context.network();
  }

  /** The members come from here, since those of an old placement may be empty for having left. */
  public CompletableFuture<Empty> refound(OverrideSafety order, Validity validity) {
    validity.check();
    Entry placed = epoch.log.map().placementEntries().get(order.getShard());
    if (placed == null) {
      throw Code.NOT_FOUND.because("there is no shard " + order.getShard());
    }
    Placement placement = placed.getPlacement();
    Map<String, CompletableFuture<Overridden>> answers = new LinkedHashMap<>();
    for (String member :
        Iterables.concat(placement.getMembersList(), placement.getWantedMembersList())) {
      answers.computeIfAbsent(
          member, _ -> network.call(member, ReplicaCalls.DESCRIBE_COPY, order, TIMEOUT));
    }
    return Futures.all(List.copyOf(answers.values()))
        .thenCompose(_ -> sequencer.confirmLeadership())
        .thenRun(validity::check)
        .thenCompose(
            _ -> found(order, placement, Maps.transformValues(answers, CompletableFuture::join)))
        .thenApply(_ -> Empty.getDefaultInstance());
  }

  /** What a shard that may have lost entries needs to know of the catalog. */
  public CompletableFuture<ShardFeed> feed(FeedQuery query) {
    return sequencer
        .confirmLeadership()
        .thenCompose(_ -> {
          long last = epoch.log.tallies().of(query.getShard()).getLast();
          long committed = sequencer.shardFeeder().acknowledgedAtMost(query.getShard());
          CatalogSnapshot snapshot = epoch.log.snapshot();
          return epoch.context.offload(() -> {
            try (snapshot) {
              List<Entry> entries = snapshot.entriesOf(query.getShard());
              return ShardFeed.newBuilder()
                  .addAllLive(Changes.liveRoutes(entries))
                  .addAllEntries(
                      Iterables.filter(entries, it -> it.getSequence() > query.getAfter()))
                  .setLast(last)
                  .setCommitted(committed)
                  .addAllLeaving(snapshot.leaving(entries))
                  .build();
            }
          });
        });
  }

  private CompletableFuture<Void> found(
      OverrideSafety order, Placement placement, Map<String, Overridden> answers) {
    int shard = placement.getShard();
    answers.forEach((member, answer) -> {
      if (!answer.getEmpty()) {
        throw Code.CONFLICT.because(member + ", a member of shard " + shard + ", has a copy of it");
      }
    });
    List<String> members = placement.getMembersList();
    String restoredBy =
        members.stream()
            .filter(it -> requireNonNull(answers.get(it)).getRestoredEra() > 0)
            .findFirst()
            .orElse("");
    if (order.getFromBackup() && restoredBy.isEmpty()) {
      throw Code.UNAVAILABLE.because("no member of shard " + shard + " has loaded its backup");
    }
    LOG.warn("Every copy of shard {} is lost, and it is being founded anew", shard);
    String first = restoredBy.isEmpty() ? members.getFirst() : restoredBy;
    int era = Shards.nextEra(placement.getEra(), epoch.context.loop().wallMillis());
    Found.Builder found =
        Found.newBuilder()
            .setShard(shard)
            .setPreferredLeader(first)
            .setRestoredBy(restoredBy)
            .setEra(Math.max(era, requireNonNull(answers.get(first)).getRestoredEra()))
            .setFirstCommand(
                Command.newBuilder()
                    .setOwn(firstCommand(shard, !restoredBy.isEmpty()).toByteString())
                    .build()
                    .toByteString());
    for (String member : members) {
      found
          .addFoundersBuilder()
          .setNode(member)
          .setIncarnation(requireNonNull(answers.get(member)).getIncarnation());
    }
    return Futures.all(
        members.stream()
            .map(member -> network.call(member, ShardCalls.FOUND, found.build(), TIMEOUT))
            .toList());
  }

  private MessageLite firstCommand(int shard, boolean restored) {
    return Shards.isLedger(shard)
        ? Report.newBuilder().setAnew(!restored).setRestored(restored).build()
        : DataCommand.newBuilder().setLostThrough(epoch.log.published().getSequence()).build();
  }
}
