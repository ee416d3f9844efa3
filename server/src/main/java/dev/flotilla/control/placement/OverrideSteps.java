package dev.flotilla.control.placement;

import static java.util.Comparator.comparing;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.function.BinaryOperator.maxBy;

import com.google.common.collect.Sets;
import com.google.protobuf.Empty;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Shards;
import dev.flotilla.fleet.Witnesses;
import dev.flotilla.protocol.ReplicaCalls;
import dev.flotilla.raft.log.Positions;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.raft.Appointment;
import dev.flotilla.wire.raft.Copy;
import dev.flotilla.wire.raft.CopyQuery;
import dev.flotilla.wire.raft.Fence;
import dev.flotilla.wire.raft.Membership;
import dev.flotilla.wire.raft.ObservedCommit;
import dev.flotilla.wire.raft.ObservedCommitsQuery;
import dev.flotilla.wire.raft.Stamp;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The calls that {@link Overrides} makes to a shard's nodes. */
public record OverrideSteps(NodeContext context) {
  private static final Duration SURVEY_TIMEOUT = Duration.ofMillis(800);
  private static final Duration RECALL_TIMEOUT = Duration.ofMillis(500);

  /** A node answers an order only after a sync, and the best copy may be on a slow disk. */
  private static final Duration ORDER_TIMEOUT = Duration.ofSeconds(20);

  /**
   * Asks each member and each joiner what it has. If one has halted for lack of an entry, it asks
   * them again who has that entry. It changes nothing, and does not fail.
   */
  public CompletableFuture<Copies> survey(Placement placement) {
    return survey(placement, placement.getPending().getSought()).thenCompose(this::seekLacked);
  }

  /**
   * The latest of {@code own} and the commits that the other witnesses in reach have observed. A
   * shard may have taken a create from a routing replica, unseen by the sequencer.
   */
  CompletableFuture<Stamp> latestObserved(int shard, Stamp own) {
    ObservedCommitsQuery query = ObservedCommitsQuery.newBuilder().addShards(shard).build();
    return Futures.gather(
            new Witnesses(context).names(),
            node ->
                context
                    .network()
                    .call(node, ReplicaCalls.RECALL_OBSERVED_COMMITS, query, RECALL_TIMEOUT))
        .thenApply(answers ->
            answers.values().stream()
                .flatMap(it -> it.getObservedCommitsList().stream())
                .map(ObservedCommit::getStamp)
                .reduce(own, maxBy(comparing(Stamp::getPosition, Positions.ORDER))));
  }

  CompletableFuture<Copies> seekLacked(Copies first) {
    return first.lacked().map(it -> survey(first.placement(), it)).orElse(completedFuture(first));
  }

  CompletableFuture<Copies> survey(Placement placement, Stamp sought) {
    CopyQuery query =
        CopyQuery.newBuilder().setShard(placement.getShard()).setSought(sought).build();
    return Futures.gather(
            Shards.holders(placement),
            node -> context.network().call(node, ReplicaCalls.DESCRIBE_COPY, query, SURVEY_TIMEOUT))
        .thenApply(answers -> new Copies(placement, answers));
  }

  /**
   * Fences the surveyed nodes, and appoints the best of their copies. The heir is chosen only now,
   * since the old era may have committed more until the fence.
   *
   * <p>Unless the heir is named, call it at most once for an era. Two heirs in one era would have
   * different entries that pass for the same.
   */
  public CompletableFuture<?> carryOut(Entry published, Copies surveyed) {
    return carryOut(published.getPlacement(), published.getSequence(), surveyed);
  }

  public CompletableFuture<?> carryOut(Placement decided, long version, Copies surveyed) {
    Fence fence =
        Fence.newBuilder()
            .setShard(decided.getShard())
            .setEra(decided.getEra())
            .setSought(decided.getPending().getSought())
            .build();
    return Futures.gather(
            surveyed.withoutHungDisks().byNode().keySet(),
            node -> context.network().call(node, ReplicaCalls.FENCE, fence, ORDER_TIMEOUT))
        .thenCompose(answers -> appoint(new Copies(decided, answers), version));
  }

  /** The heir goes first, so that no other member waits for an entry that no disk has. */
  private CompletableFuture<?> appoint(Copies fenced, long version) {
    String heir =
        Shards.namedHeir(fenced.placement())
            .map(fenced::confirmHeir)
            .orElseGet(() -> fenced.heir(fenced.placement().getPending()));
    Membership first = firstMembership(fenced, heir).setTargetVersion(version).build();
    return send(heir, fenced, heir, first).thenCompose(_ -> tellOthers(fenced, heir, first));
  }

  /**
   * Has the other nodes trust their disks, and vote for an heir that has the {@code first} entry.
   */
  CompletableFuture<?> tellOthers(Copies copies, String heir, Membership first) {
    return Futures.gather(
        Sets.difference(copies.byNode().keySet(), Set.of(heir)),
        node -> send(node, copies, heir, first));
  }

  private CompletableFuture<Empty> send(String node, Copies copies, String heir, Membership first) {
    Appointment order =
        Appointment.newBuilder()
            .setShard(copies.placement().getShard())
            .setIncarnation(copies.of(node).getIncarnation())
            .setHeir(heir)
            .setMembership(first)
            .build();
    return context.network().call(node, ReplicaCalls.APPOINT, order, ORDER_TIMEOUT);
  }

  /** The catalog names the voters, since those in the heir's log may have left long ago. */
  private Membership.Builder firstMembership(Copies fenced, String heir) {
    Placement placement = fenced.placement();
    Set<String> voters = new LinkedHashSet<>(placement.getMembersList());
    voters.add(heir);
    Map<String, Long> lives = new TreeMap<>();
    for (Copy copy : fenced.byNode().values()) {
      copy.getLivesMap().forEach((node, life) -> lives.merge(node, life, Math::max));
    }
    List<String> target = Spread.target(placement);
    Membership.Builder first = Membership.newBuilder();
    if (placement.getPending().getHeals()) {
      first.setHealedFrom(Math.toIntExact(Copies.wholeSinceEra(fenced.of(heir))));
    }
    return first
        .setPosition(
            Positions.startOfEra(placement.getEra()).toBuilder()
                .setIndex(fenced.of(heir).getLast().getIndex() + 1))
        .addAllVoters(voters)
        .addAllStayers(stayers(voters, target))
        .addAllTarget(target)
        .setPreferredLeader(target.getFirst())
        .setChanging(true)
        .putAllLives(lives);
  }

  /** As in any move, the other two of four voters are a quorum if a leaver shares its site. */
  private Set<String> stayers(Set<String> voters, List<String> target) {
    if (voters.size() != Shards.MEMBERS + 1) {
      return Set.of();
    }
    return Sets.cartesianProduct(voters, voters).stream()
        .filter(pair -> !target.contains(pair.getFirst()) && target.contains(pair.getLast()))
        .filter(pair -> context.topology().sharesSite(pair.getFirst(), pair.getLast()))
        .findFirst()
        .<Set<String>>map(pair -> Sets.difference(voters, Set.copyOf(pair)))
        .orElse(Set.of());
  }
}
