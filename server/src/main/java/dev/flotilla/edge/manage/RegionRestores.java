package dev.flotilla.edge.manage;

import dev.flotilla.control.placement.Copies;
import dev.flotilla.edge.locate.Reads;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Shards;
import dev.flotilla.fleet.Topology;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.protocol.NodePoll;
import dev.flotilla.protocol.ReplicaCalls;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.control.RehomeRegion;
import dev.flotilla.wire.control.Rehomed;
import dev.flotilla.wire.placer.HostPoll;
import dev.flotilla.wire.placer.HostSummary;
import dev.flotilla.wire.raft.CopyQuery;
import dev.flotilla.wire.routing.PlacementsQuery;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Begins the restore of a lost region, once it has seen that the backup can finish it. */
public final class RegionRestores {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration SEARCH_TIMEOUT = Duration.ofSeconds(2);

  /** The refusal while the backup is being read, which may take as long as loading it. */
  public static final String STILL_READING = "the backup is still being checked; repeat the call";

  private final NodeContext context;
  private final Reads reads;
  private final SequencerClient sequencer;
  private final NodePoll nodePoll;
  private final BackupChecks backup;

  RegionRestores(NodeContext context, Reads reads, SequencerClient sequencer) {
    this.context = context;
    this.reads = reads;
    this.sequencer = sequencer;
    this.nodePoll = new NodePoll(context.network());
    this.backup = new BackupChecks(context);
  }

  /** Gives the shards that now wait for {@link Fleet#restore}. It can be repeated. */
  public CompletableFuture<List<Integer>> begin(
      String region, String to, boolean acceptOlder, Deadline deadline) {
    if (region.equals(to)) {
      throw Code.BAD_REQUEST.because("\"to\" must name another region");
    }
    List<String> lostHosts = hostsOf(region);
    List<String> heirs = hostsOf(to);
    deadline.check();
    RehomeRegion order = RehomeRegion.newBuilder().setRegion(region).setTo(to).build();
    return checkSilent(region, lostHosts)
        .thenCompose(
            _ -> reads.fromRouting(RoutingCalls.PLACEMENTS, PlacementsQuery.getDefaultInstance()))
        .thenCompose(all -> {
          List<CompletableFuture<Copies>> outside =
              all.getShardsList().stream()
                  .filter(shard -> Shards.needsRegion(shard, region, context.topology()))
                  .map(shard -> copiesOutside(lostHosts, shard))
                  .toList();
          return Futures.all(outside)
              .thenApply(_ -> outside.stream().map(CompletableFuture::join).toList());
        })
        .thenCompose(outside -> checkBackup(outside, heirs, acceptOlder))
        .thenCompose(_ -> sequencer.call(FleetCalls.REHOME, order, new Deadline(context.loop())))
        .thenApply(Rehomed::getEmptyShardsList);
  }

  /**
   * Has a host of every other site look for the region. One that has only lost the centre still
   * serves, and its backup may be behind.
   */
  private CompletableFuture<Void> checkSilent(String region, List<String> lostHosts) {
    Map<String, String> scouts = new TreeMap<>();
    context.topology().with(Role.HOST).stream()
        .filter(host -> !host.region().equals(region))
        .forEach(host -> scouts.putIfAbsent(host.site(), host.name()));
    HostPoll poll =
        HostPoll.newBuilder().addAllHosts(lostHosts).setObservedCommitsOnly(true).build();
    return nodePoll
        .ask(List.copyOf(scouts.values()), FleetCalls.POLL_HOSTS, poll, SEARCH_TIMEOUT)
        .thenAccept(answers ->
            answers.forEach((scout, found) -> {
              for (HostSummary host : found.getHostsList()) {
                if (lostHosts.contains(host.getHost())) {
                  throw Code.CONFLICT.because(
                      "%s still answers %s, so the region %s is not lost; stop its hosts first"
                          .formatted(host.getHost(), scout, region));
                }
              }
            }));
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

  private CompletableFuture<Copies> copiesOutside(List<String> lostHosts, Placement shard) {
    List<String> others =
        Shards.holders(shard).stream().filter(it -> !lostHosts.contains(it)).toList();
    CopyQuery query = CopyQuery.newBuilder().setShard(shard.getShard()).build();
    return nodePoll
        .ask(others, ReplicaCalls.DESCRIBE_COPY, query, TIMEOUT)
        .thenApply(answers -> new Copies(shard, answers));
  }

  /** A shard goes on from a copy outside the region if there is one, and else from the backup. */
  private CompletableFuture<Void> checkBackup(
      List<Copies> outside, List<String> heirs, boolean acceptOlder) {
    List<Placement> loaded =
        outside.stream().filter(Copies::areAllEmpty).map(Copies::placement).toList();
    return Futures.all(
            Stream.concat(
                    Stream.of(backup.checkCanLoad(loaded, heirs, acceptOlder)),
                    outside.stream()
                        .filter(it -> !it.areAllEmpty())
                        .map(backup::checkHasNoMoreThan))
                .toList())
        .exceptionally(thrown -> {
          Failure failure = Failure.of(thrown);
          throw failure.code() == Code.CONFLICT
              ? Code.CONFLICT.because(failure.getMessage() + "; nothing was changed")
              : failure;
        });
  }
}
