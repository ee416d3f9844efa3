package dev.flotilla.edge.manage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import dev.flotilla.edge.locate.Reads;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Shards;
import dev.flotilla.fleet.Topology;
import dev.flotilla.protocol.BackupCalls;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.protocol.NodeCalls;
import dev.flotilla.protocol.NodePoll;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.backup.EndsQuery;
import dev.flotilla.wire.backup.LogEnd;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.control.RehomeRegion;
import dev.flotilla.wire.control.Rehomed;
import dev.flotilla.wire.routing.PlacementsQuery;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Begins the restore of a lost region, once it has seen that the backup can finish it. */
public final class RegionRestores {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(20);

  private final NodeContext context;
  private final Reads reads;
  private final SequencerClient sequencer;
  private final NodePoll nodePoll;

  RegionRestores(NodeContext context, Reads reads, SequencerClient sequencer) {
    this.context = context;
    this.reads = reads;
    this.sequencer = sequencer;
    this.nodePoll = new NodePoll(context.network());
  }

  /** Gives the shards that now wait for {@link Fleet#restore}. It can be repeated. */
  public CompletableFuture<List<Integer>> begin(String region, String to, Deadline deadline) {
    if (region.equals(to)) {
      throw Code.BAD_REQUEST.because("\"to\" must name another region");
    }
    List<String> lostHosts = hostsOf(region);
    List<String> heirs = hostsOf(to);
    deadline.check();
    RehomeRegion order = RehomeRegion.newBuilder().setRegion(region).setTo(to).build();
    return reads
        .fromRouting(RoutingCalls.PLACEMENTS, PlacementsQuery.getDefaultInstance())
        .thenApply(all ->
            all.getShardsList().stream()
                .filter(shard -> lostHosts.containsAll(Shards.holders(shard)))
                .toList())
        .thenCompose(lost -> lost.isEmpty() ? completedFuture(null) : checkBackup(lost, heirs))
        .thenCompose(_ -> sequencer.call(FleetCalls.REHOME, order, new Deadline(context.loop())))
        .thenApply(Rehomed::getEmptyShardsList);
  }

  private List<String> hostsOf(String region) {
    List<String> hosts =
        context.topology().with(Role.HOST).stream()
            .filter(host -> host.region().equals(region))
            .map(Topology.Node::name)
            .toList();
    if (hosts.isEmpty()) {
      throw Code.NOT_FOUND.because("the fleet has no host in a region named " + region);
    }
    return hosts;
  }

  /** One of the hosts that are to load the backup is asked, since it is their reach that counts. */
  private CompletableFuture<Void> checkBackup(List<Placement> lost, List<String> heirs) {
    EndsQuery query =
        EndsQuery.newBuilder()
            .setFresh(true)
            .addAllLogs(lost.stream().map(Placement::getShard).toList())
            .build();
    return nodePoll
        .ask(heirs, NodeCalls.STATUS, Empty.getDefaultInstance(), TIMEOUT)
        .thenCompose(answers ->
            Futures.unavailableIfLost(
                context.network().call(reader(answers), BackupCalls.ENDS, query, STORE_TIMEOUT)))
        .thenAccept(ends -> lost.forEach(it -> checkEnd(it, ends.getLogsOrThrow(it.getShard()))));
  }

  private static String reader(Map<String, NodeStatus> heirs) {
    return heirs.entrySet().stream()
        .filter(it -> !it.getValue().getBackupPlace().isEmpty())
        .map(Map.Entry::getKey)
        .findFirst()
        .orElseThrow(() -> refusal("no host of the new region answers and has a backup"));
  }

  private static void checkEnd(Placement shard, LogEnd end) {
    if (!end.getProblem().isEmpty()) {
      throw refusal(
          "shard %s cannot be restored: %s".formatted(shard.getShard(), end.getProblem()));
    }
    if (end.getEra() < Shards.wholeSinceEra(shard)) {
      throw refusal(
          "the backup of shard %s ends before its last override or restore"
              .formatted(shard.getShard()));
    }
  }

  private static Failure refusal(String reason) {
    return Code.CONFLICT.because(reason + "; nothing was changed");
  }
}
