package dev.flotilla.edge.manage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import com.google.protobuf.Empty;
import dev.flotilla.control.placement.Copies;
import dev.flotilla.edge.locate.Reads;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Shards;
import dev.flotilla.fleet.Topology;
import dev.flotilla.protocol.BackupCalls;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.protocol.NodeCalls;
import dev.flotilla.protocol.NodePoll;
import dev.flotilla.protocol.ReplicaCalls;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.SharedRun;
import dev.flotilla.wire.backup.EndsQuery;
import dev.flotilla.wire.backup.LoadBackup;
import dev.flotilla.wire.backup.Loading;
import dev.flotilla.wire.backup.LogEnds;
import dev.flotilla.wire.catalog.NodeRecord;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.control.Finalized;
import dev.flotilla.wire.control.OverrideShard;
import dev.flotilla.wire.raft.Copy;
import dev.flotilla.wire.raft.CopyQuery;
import dev.flotilla.wire.routing.Placements;
import dev.flotilla.wire.routing.PlacementsQuery;
import dev.flotilla.wire.shard.Follow;
import dev.flotilla.wire.status.NodeStatus;
import dev.flotilla.wire.status.Suspect;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** What can be asked about the fleet as a whole. */
public final class Fleet {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** Most of those have been stopped, and must not hold every status up for long. */
  private static final Duration DRAINED_TIMEOUT = Duration.ofSeconds(1);

  /** However many people watch, an edge asks no more than a thousand nodes a second. */
  private static final Duration PAUSE_FOR_EACH_NODE = Duration.ofMillis(1);

  private static final Duration PROBE_PAUSE = Duration.ofMillis(100);

  /** How long an override waits for a backup to load. */
  private static final Duration RESTORE_WAIT = Duration.ofSeconds(10);

  private final NodeContext context;
  private final Reads reads;
  private final SequencerClient sequencer;
  private final NodePoll nodePoll;
  private final SharedRun<FleetStatus> statusPolls;
  private final SharedRun<Placements> probes;

  Fleet(NodeContext context, Reads reads, SequencerClient sequencer) {
    this.sequencer = sequencer;
    this.context = context;
    this.reads = reads;
    this.nodePoll = new NodePoll(context.network());
    Duration pause = PAUSE_FOR_EACH_NODE.multipliedBy(context.topology().nodes().size());
    this.statusPolls = new SharedRun<>(context.loop(), pause, this::pollStatus);
    PlacementsQuery nothing = PlacementsQuery.newBuilder().setKnownVersion(Long.MAX_VALUE).build();
    this.probes =
        new SharedRun<>(
            context.loop(), PROBE_PAUSE, () -> reads.fromRouting(RoutingCalls.PLACEMENTS, nothing));
  }

  /** The sites that can hold databases, each with its region. */
  public Map<String, String> locations() {
    Map<String, String> regions = new LinkedHashMap<>();
    context.topology().active(Role.HOST).forEach(host -> regions.put(host.site(), host.region()));
    return regions;
  }

  /** Asks every node. It does not fail: a node that does not answer is part of the report. */
  public CompletableFuture<FleetStatus> status() {
    return statusPolls.join();
  }

  /** Adds a node, gives it a new address, or starts or calls off its drain. */
  public CompletableFuture<NodeRecord> putNode(NodeRecord node, Deadline deadline) {
    return sequencer.call(FleetCalls.PUT_NODE, node, deadline);
  }

  public CompletableFuture<Empty> removeNode(String name, Deadline deadline) {
    return sequencer.call(
        FleetCalls.REMOVE_NODE, NodeRecord.newBuilder().setName(name).build(), deadline);
  }

  public CompletableFuture<Finalized> finalizeUpgrade(Deadline deadline) {
    return sequencer.call(FleetCalls.FINALIZE, Empty.getDefaultInstance(), deadline);
  }

  /** Fails unless a routing replica of some site has the catalog, and answers this edge. */
  public CompletableFuture<?> reachRouting() {
    return probes.join();
  }

  /**
   * Has the sequencer let a leaderless shard go on from the best copy in reach, at the risk of
   * acknowledged writes. If no member has one, the shard is founded anew. Gives the members that
   * took part, once the shard has a leader.
   *
   * <p>The operator has judged the risk by this edge's status. So the order names the nodes that
   * answer here, and the sequencer must not pass over one that only it cannot reach.
   */
  public CompletableFuture<List<String>> override(int shard, Deadline deadline) {
    return survey(shard, deadline)
        .thenCompose(inReach -> override(shard, inReach.byNode().keySet(), deadline));
  }

  /** The same, but it is called off unless each of the {@code expected} nodes takes part. */
  public CompletableFuture<List<String>> override(
      int shard, Collection<String> expected, Deadline deadline) {
    // The sequencer waits for silent members too, so its time begins anew.
    Deadline forSequencer = new Deadline(context.loop());
    deadline.check();
    OverrideShard order =
        OverrideShard.newBuilder().setShard(shard).addAllExpected(expected).build();
    return sequencer
        .call(FleetCalls.OVERRIDE, order, forSequencer)
        .thenCompose(decided ->
            awaitLeader(shard, decided.getEra()).thenApply(_ -> decided.getMembersList()));
  }

  /** The members that took part, and whether the shard was loaded from its backup. */
  public record Overridden(List<String> members, boolean isRestored) {
    public static Overridden by(List<String> members) {
      return new Overridden(members, /* isRestored= */ false);
    }
  }

  /** An override that gives up nothing that the backup has. */
  public CompletableFuture<Overridden> overrideOrRestore(int shard, Deadline deadline) {
    return survey(shard, deadline)
        .thenCompose(inReach -> {
          List<String> members = List.copyOf(inReach.byNode().keySet());
          deadline.check();
          if (!inReach.areAllEmpty()) {
            return new BackupChecks(context)
                .checkHasNoMoreThan(inReach)
                .exceptionally(thrown -> {
                  throw orDiscard(Failure.of(thrown));
                })
                .thenCompose(_ -> override(shard, members, new Deadline(context.loop())))
                .thenApply(Overridden::by);
          }
          long endNanos = context.loop().nanoTime() + RESTORE_WAIT.toNanos();
          return restoreIfAny(shard, endNanos)
              .thenCompose(restored ->
                  restored
                      ? completedFuture(new Overridden(members, /* isRestored= */ true))
                      : override(shard, members, new Deadline(context.loop()))
                          .thenApply(Overridden::by));
        });
  }

  private CompletableFuture<Boolean> restoreIfAny(int shard, long endNanos) {
    LoadBackup load = LoadBackup.newBuilder().setShard(shard).setIfAny(true).build();
    return restore(load, new Deadline(context.loop()))
        .exceptionally(thrown -> {
          throw orDiscard(Failure.of(thrown));
        })
        .thenCompose(loading -> {
          if (loading.getDone() || loading.getAbsent()) {
            return completedFuture(loading.getDone());
          }
          if (context.loop().nanoTime() - endNanos > 0) {
            throw orDiscard(
                "shard %s has no copy, and its backup is still loading".formatted(shard)
                    + "; `flotilla shard restore` finishes that");
          }
          return Futures.delay(context.loop(), PROBE_PAUSE)
              .thenCompose(_ -> restoreIfAny(shard, endNanos));
        });
  }

  private static Failure orDiscard(Failure failure) {
    return failure.code() == Code.CONFLICT ? orDiscard(failure.getMessage()) : failure;
  }

  private static Failure orDiscard(String refusal) {
    return Code.CONFLICT.because(
        refusal
            + ". If the cause can pass or be mended, repeat the override then. Only to give up what"
            + " the backup has, override it with `--discard-backup`");
  }

  private CompletableFuture<Copies> survey(int shard, Deadline deadline) {
    return placement(shard)
        .thenCompose(placement -> {
          deadline.check();
          Duration timeout = Comparators.min(TIMEOUT, deadline.untilLastSend().dividedBy(2));
          CopyQuery query = CopyQuery.newBuilder().setShard(shard).build();
          return Futures.gather(
                  Shards.holders(placement),
                  node -> context.network().call(node, ReplicaCalls.DESCRIBE_COPY, query, timeout))
              .thenApply(answers -> new Copies(placement, answers));
        })
        .thenApply(inReach -> {
          // With so few nodes up, a small fleet has no sequencer to say whom to start.
          if (!inReach.haveLeader()) {
            inReach.requireEnough();
          }
          return inReach;
        });
  }

  /**
   * Takes the restore of a shard that has no copy a step further, and says how far it is. One
   * member loads the backup, and the call that finds it ready has the shard founded anew on that.
   */
  public CompletableFuture<Loading> restore(int shard, boolean acceptOlder, Deadline deadline) {
    LoadBackup load = LoadBackup.newBuilder().setShard(shard).setAcceptOlder(acceptOlder).build();
    return restore(load, deadline);
  }

  private CompletableFuture<Loading> restore(LoadBackup load, Deadline deadline) {
    int shard = load.getShard();
    CopyQuery query = CopyQuery.newBuilder().setShard(shard).build();
    return placement(shard)
        .thenApply(Shards::holders)
        .thenCompose(members ->
            nodePoll
                .ask(members, ReplicaCalls.DESCRIBE_COPY, query, TIMEOUT)
                .thenCompose(answers -> restore(load, members, answers, deadline)));
  }

  private CompletableFuture<Loading> restore(
      LoadBackup load, List<String> members, Map<String, Copy> answers, Deadline deadline) {
    int shard = load.getShard();
    boolean isFounded =
        answers.values().stream().anyMatch(it -> !it.getEmpty() && it.getRestoredEra() > 0);
    if (!isFounded) {
      checkAllEmpty(shard, members, answers);
    }
    OverrideShard order = OverrideShard.newBuilder().setShard(shard).setFromBackup(true).build();
    return Futures.unavailableIfLost(
            context.network().call(members.getFirst(), BackupCalls.LOAD, load, TIMEOUT))
        .thenCompose(loading -> {
          if (!loading.getDone()) {
            return completedFuture(loading);
          }
          CompletableFuture<?> founded =
              isFounded
                  ? completedFuture(null)
                  : sequencer.call(FleetCalls.OVERRIDE, order, deadline);
          return founded
              .thenCompose(_ ->
                  Futures.unavailableIfLost(
                      reads.fromShard(
                          shard, ShardCalls.FOLLOW, Follow.newBuilder().setShard(shard).build())))
              .thenApply(_ -> loading);
        });
  }

  private static void checkAllEmpty(int shard, List<String> members, Map<String, Copy> answers) {
    answers.forEach((member, answer) -> {
      if (!answer.getEmpty()) {
        throw Code.CONFLICT.because(
            "%s has a copy of shard %s, so its backup is not needed".formatted(member, shard)
                + "; if the shard stays without a leader, use the override");
      }
    });
    for (String member : members) {
      if (!answers.containsKey(member)) {
        throw Code.UNAVAILABLE.because(
            member
                + " does not answer; start it, with an empty folder if its disk is lost,"
                + " or use `flotilla region restore` if its whole region is");
      }
    }
  }

  private CompletableFuture<Placement> placement(int shard) {
    // Routing may be as badly off as the shard, and must not use up the order's time.
    return Futures.within(context.loop(), TIMEOUT, placements(), Deadline::tooLate)
        .exceptionally(_ -> reads.knownShards())
        .thenApply(all ->
            all.stream()
                .filter(placement -> placement.getShard() == shard)
                .findFirst()
                .orElseThrow(() -> Code.NOT_FOUND.because("there is no shard " + shard)));
  }

  /**
   * Ends a database's quarantine. Gives the hosts that did not answer, and so may still keep it.
   */
  public CompletableFuture<List<String>> release(String id, Deadline deadline) {
    deadline.check();
    List<String> hosts =
        context.topology().with(Role.HOST).stream().map(Topology.Node::name).toList();
    return nodePoll
        .ask(hosts, NodeCalls.RELEASE, Suspect.newBuilder().setId(id).build(), TIMEOUT)
        .thenApply(answers -> hosts.stream().filter(host -> !answers.containsKey(host)).toList());
  }

  private CompletableFuture<FleetStatus> pollStatus() {
    Topology topology = context.topology();
    List<String> nodes = topology.nodes().stream().map(Topology.Node::name).toList();
    CompletableFuture<List<Placement>> placements = placements();
    CompletableFuture<Map<String, NodeStatus>> drained =
        Futures.gather(
            topology.drained().stream().map(Topology.Node::name).toList(),
            node ->
                context
                    .network()
                    .call(node, NodeCalls.STATUS, Empty.getDefaultInstance(), DRAINED_TIMEOUT));
    return nodePoll
        .ask(nodes, NodeCalls.STATUS, Empty.getDefaultInstance(), TIMEOUT)
        .thenCompose(answers ->
            drained.thenCompose(
                more -> context.offload(() -> new Reports(topology, answers, more))))
        .thenCompose(reports -> placements.thenCompose(shards -> statusOf(reports, shards)));
  }

  private CompletableFuture<FleetStatus> statusOf(Reports reports, List<Placement> shards) {
    EndsQuery unled = EndsQuery.newBuilder().addAllLogs(reports.unledLogs(shards)).build();
    return reports
        .backupReader()
        .filter(_ -> unled.getLogsCount() > 0)
        .map(node -> context.network().call(node, BackupCalls.ENDS, unled, TIMEOUT))
        .orElse(completedFuture(LogEnds.getDefaultInstance()))
        .exceptionally(_ -> LogEnds.getDefaultInstance())
        .thenCompose(stored -> context.offload(() -> reports.status(shards, stored)));
  }

  /**
   * This method looks twice, since an override and the election after it can outlast one search.
   */
  private CompletableFuture<?> awaitLeader(int shard, int era) {
    Follow nothing = Follow.newBuilder().setShard(shard).setEra(era).build();
    return reads
        .fromShard(shard, ShardCalls.FOLLOW, nothing)
        .exceptionallyCompose(_ -> reads.fromShard(shard, ShardCalls.FOLLOW, nothing))
        .exceptionally(_ -> {
          throw Code.CONFLICT.because(
              "shard " + shard + " still has no leader; the status says what it waits for");
        });
  }

  private CompletableFuture<List<Placement>> placements() {
    return reads
        .fromRouting(RoutingCalls.PLACEMENTS, PlacementsQuery.getDefaultInstance())
        .thenApply(Placements::getShardsList)
        .exceptionally(_ -> reads.knownShards());
  }
}
