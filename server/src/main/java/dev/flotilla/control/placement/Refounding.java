package dev.flotilla.control.placement;

import com.google.protobuf.MessageLite;
import dev.flotilla.control.sequencer.Epoch;
import dev.flotilla.fleet.Shards;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.shard.Command;
import dev.flotilla.wire.shard.Found;
import dev.flotilla.wire.usage.Report;
import java.time.Duration;
import java.util.List;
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
final class Refounding {
  private static final Logger LOG = LoggerFactory.getLogger(Refounding.class);
  private static final Duration TIMEOUT = Duration.ofMillis(800);

  private final Epoch epoch;
  private final Network network;

  Refounding(Epoch epoch) {
    this.epoch = epoch;
    this.network = epoch.context.network();
  }

  /** Names the founders. It refuses unless every member and joiner has said that it has no copy. */
  Found plan(Copies copies, boolean fromBackup) {
    int shard = copies.placement().getShard();
    copies
        .byNode()
        .forEach((member, copy) -> {
          if (!copy.getEmpty()) {
            throw Code.CONFLICT.because(
                member + ", a member of shard " + shard + ", has a copy of it");
          }
        });
    List<String> absent = copies.missing(Shards.holders(copies.placement()));
    if (!absent.isEmpty()) {
      throw Code.UNAVAILABLE.because(absent.getFirst() + " does not answer the sequencer");
    }
    List<String> members = copies.placement().getMembersList();
    String restoredBy =
        members.stream().filter(it -> copies.of(it).getRestoredEra() > 0).findFirst().orElse("");
    if (fromBackup && restoredBy.isEmpty()) {
      throw Code.UNAVAILABLE.because("no member of shard " + shard + " has loaded its backup");
    }
    Found.Builder found =
        Found.newBuilder()
            .setShard(shard)
            .setPreferredLeader(restoredBy.isEmpty() ? members.getFirst() : restoredBy)
            .setRestoredBy(restoredBy);
    for (String member : members) {
      found.addFoundersBuilder().setNode(member).setIncarnation(copies.of(member).getIncarnation());
    }
    return found.build();
  }

  /** Call it once the era is published. */
  CompletableFuture<Void> found(Found plan, int era) {
    LOG.warn("Every copy of shard {} is lost, and it is being founded anew", plan.getShard());
    MessageLite own = firstCommand(plan.getShard(), !plan.getRestoredBy().isEmpty());
    Command first = Command.newBuilder().setOwn(own.toByteString()).build();
    Found found = plan.toBuilder().setEra(era).setFirstCommand(first.toByteString()).build();
    return Futures.all(
        found.getFoundersList().stream()
            .map(founder -> network.call(founder.getNode(), ShardCalls.FOUND, found, TIMEOUT))
            .toList());
  }

  private MessageLite firstCommand(int shard, boolean restored) {
    return Shards.isLedger(shard)
        ? Report.newBuilder().setAnew(!restored).setRestored(restored).build()
        : DataCommand.newBuilder().setLostThrough(epoch.log.published().getSequence()).build();
  }
}
