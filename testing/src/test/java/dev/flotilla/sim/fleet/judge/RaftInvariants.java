package dev.flotilla.sim.fleet.judge;

import static dev.flotilla.sim.fleet.judge.Check.APPLIED_ENTRIES_AGREE;
import static dev.flotilla.sim.fleet.judge.Check.DURABLE_PROMISES;
import static dev.flotilla.sim.fleet.judge.Check.NO_FALSE_ALARM;
import static dev.flotilla.sim.fleet.judge.Check.ONE_LEADER_A_TERM;
import static dev.flotilla.sim.fleet.judge.Check.OUTLASTS_A_SITE;
import static dev.flotilla.sim.fleet.judge.Check.SOUND_SHARDS_GO_ON;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import dev.flotilla.fleet.Role;
import dev.flotilla.raft.StoredReplica;
import dev.flotilla.raft.StoredReplica.Applied;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.SimNetwork.Message;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.raft.Envelope;
import dev.flotilla.wire.raft.LogEntry;
import dev.flotilla.wire.raft.Membership;
import dev.flotilla.wire.raft.RaftMessage;
import dev.flotilla.wire.raft.ReplicaRecord;
import dev.flotilla.wire.raft.ScrubPoint;
import dev.flotilla.wire.routing.HeartbeatReply;
import dev.flotilla.wire.routing.Placements;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Watches every message and every write to a disk. It stops a run at the event that breaks one of
 * Raft's rules, which is often long before any caller could tell.
 */
public final class RaftInvariants {
  private record Term(int shard, long term) {}

  private record Ballot(Term term, String voter) {}

  private final Fleet fleet;
  private final World world;
  private final VoteHolds voteHolds;
  private final List<Machine> hosts;
  private final Map<Term, String> leaders = new HashMap<>();
  private final Map<Ballot, CastVote> votes = new HashMap<>();
  private final Map<Applied, Integer> effects = new HashMap<>();
  private final Map<Integer, Membership> memberships = new HashMap<>();

  /** Shards whose founding was given up, and those that have a place or a state. */
  private final Set<Integer> abandoned = new HashSet<>();

  private final Set<Integer> used = new HashSet<>();

  private RaftInvariants(Fleet fleet) {
    this.fleet = fleet;
    this.world = fleet.world();
    this.hosts = world.machines().stream().filter(each -> each.node().has(Role.HOST)).toList();
    this.voteHolds = new VoteHolds(world);
  }

  public static void watch(Fleet fleet) {
    RaftInvariants invariants = new RaftInvariants(fleet);
    World world = fleet.world();
    world.network().observe(invariants::onMessage);
    world.machines().forEach(machine -> machine.disk().observe(invariants::onWrite));
  }

  private void onMessage(Message message) {
    switch (message.body()) {
      case Envelope envelope ->
          envelope
              .getMessagesList()
              .forEach(each -> {
                onRaft(message.from(), message.to(), each);
                voteHolds.onRaft(message.from(), each);
              });
      case HeartbeatReply reply ->
          reply.getAbandonedList().forEach(shard -> note(abandoned, shard));
      case Placements placements ->
          placements.getShardsList().forEach(it -> note(used, it.getShard()));
      case ScrubPoint point when message.method().name().equals("raft.diverged") ->
          NO_FALSE_ALARM.require(
              fleet.wasDamaged(message.to()),
              "a scrub condemns the copy on %s: %s",
              message.to(),
              point);
      default -> {}
    }
  }

  private void note(Set<Integer> shards, int shard) {
    shards.add(shard);
    DURABLE_PROMISES.require(
        !abandoned.contains(shard) || !used.contains(shard),
        "shard %s is abandoned, and in use",
        shard);
  }

  private void onRaft(String from, String to, RaftMessage message) {
    Term term = new Term(message.getShard(), message.getTerm());
    if (message.hasAppend() || message.hasHeartbeat()) {
      String first = leaders.computeIfAbsent(term, _ -> from);
      ONE_LEADER_A_TERM.require(first.equals(from), "%s and %s lead %s", first, from, term);
      message.getAppend().getEntriesList().forEach(it -> onEntry(term.shard, it));
    } else if (message.hasVoteRequest() && !message.getVoteRequest().getPreVote()) {
      onVote(term, from, from);
    } else if (message.getVoteReply().getGranted() && !message.getVoteReply().getPreVote()) {
      onVote(term, from, to);
    } else if (message.getAppendReply().hasMatched()) {
      long index = message.getAppendReply().getMatched();
      StoredReplica synced = synced(from, term);
      DURABLE_PROMISES.require(
          synced.reaches(index) || isSuperseded(synced.record(), term),
          "%s acknowledged entry %s in %s before it was on disk",
          from,
          index,
          term);
    }
  }

  private void onEntry(int shard, ByteString bytes) {
    LogEntry entry = Records.parse(LogEntry.parser(), bytes.toByteArray());
    if (entry.hasMembership()) {
      Membership next = entry.getMembership();
      Membership last = memberships.put(shard, next);
      if (last != null
          && last.getVotersCount() == 3
          && next.getVotersCount() == 4
          && next.getVotersList().getLast().equals(last.getNominee())
          && next.getVotersList().containsAll(last.getVotersList())
          && next.getPosition().getIndex() > last.getPosition().getIndex()
          && next.getTargetList().equals(last.getTargetList())
          && sitesOf(last.getVotersList()).size() == 3
          && next.getTargetCount() == 3
          && sitesOf(next.getTargetList()).size() == 3) {
        requireNoSiteIsNeeded(next);
      }
    }
  }

  private void requireNoSiteIsNeeded(Membership next) {
    List<String> voters = next.getVotersList();
    for (String site : sitesOf(voters)) {
      List<String> rest = voters.stream().filter(it -> !siteOf(it).equals(site)).toList();
      OUTLASTS_A_SITE.require(
          rest.size() == 3 || rest.equals(next.getStayersList()), "%s needs %s", next, site);
    }
  }

  private Set<String> sitesOf(List<String> nodes) {
    return nodes.stream().map(this::siteOf).collect(Collectors.toSet());
  }

  private String siteOf(String node) {
    return world.machine(node).node().site();
  }

  private void onVote(Term term, String voter, String candidate) {
    CastVote vote = CastVote.now(world, voter, candidate, term.term);
    CastVote earlier = requireNonNullElse(votes.put(new Ballot(term, voter), vote), vote);
    DURABLE_PROMISES.require(
        earlier.candidate().equals(candidate) || earlier.hasLapsed(world, leaders.get(term)),
        "%s voted for %s and %s in %s",
        voter,
        earlier.candidate(),
        candidate,
        term);
    ReplicaRecord record = synced(voter, term).record();
    DURABLE_PROMISES.require(
        (record.getTerm() == term.term && record.getVote().equals(candidate))
            || isSuperseded(record, term),
        "the vote of %s in %s was not on disk",
        voter,
        term);
  }

  /** A reply can wait for its sync while the replica moves to a later term, or leaves the group. */
  private static boolean isSuperseded(ReplicaRecord record, Term term) {
    return record.getTerm() > term.term
        || (record.getTerm() == term.term && record.getIncarnation() == 0);
  }

  private StoredReplica synced(String node, Term term) {
    return new StoredReplica(world.machine(node).disk().synced(), term.shard);
  }

  private void onWrite(Batch batch) {
    List<Integer> halted = StoredReplica.haltedBy(batch);
    SOUND_SHARDS_GO_ON.require(halted.isEmpty(), "the shards %s halt", halted);
    StoredReplica.appliedBy(batch)
        .ifPresent(entry -> {
          if (batch.changes().stream()
              .anyMatch(change -> StoredReplica.storesState(entry.shard(), change))) {
            note(used, entry.shard());
          }
          if (!effects.containsKey(entry) && !abandoned.contains(entry.shard())) {
            requireDurable(entry);
          }
          int hash = hash(batch);
          APPLIED_ENTRIES_AGREE.require(
              effects.computeIfAbsent(entry, _ -> hash) == hash,
              "%s made other changes on another replica",
              entry);
        });
  }

  /**
   * A disk that was swapped gets the benefit of the doubt. An abandoned shard is not held to this,
   * since its members drop it one by one.
   */
  private void requireDurable(Applied entry) {
    long copies =
        hosts.stream()
            .map(Machine::disk)
            .filter(disk ->
                disk.wasSwapped()
                    || new StoredReplica(disk.synced(), entry.shard()).reaches(entry.index()))
            .limit(2)
            .count();
    DURABLE_PROMISES.require(
        copies >= Math.min(2, fleet.foundingHosts()), "%s is on %s disks", entry, copies);
  }

  private static int hash(Batch batch) {
    int hash = 0;
    for (Batch.Change change : batch.changes()) {
      hash +=
          switch (change) {
            case Batch.Put put -> 31 * Arrays.hashCode(put.key()) ^ Arrays.hashCode(put.value());
            case Batch.Delete delete -> Arrays.hashCode(delete.key());
            case Batch.DeleteRange range -> Arrays.hashCode(range.from());
          };
    }
    return hash;
  }
}
