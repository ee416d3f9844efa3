package dev.flotilla.sim.fleet.judge;

import static dev.flotilla.sim.fleet.judge.Check.ANSWERS_ARE_CONFIRMED;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.sim.SimNetwork.Message;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Client;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.Reply;
import dev.flotilla.wire.raft.Envelope;
import dev.flotilla.wire.raft.LeaderAck;
import dev.flotilla.wire.raft.LeaderAckRequest;
import dev.flotilla.wire.raft.LeaderAcks;
import dev.flotilla.wire.raft.RaftMessage;
import dev.flotilla.wire.read.Heard;
import dev.flotilla.wire.read.Inquiry;
import dev.flotilla.wire.read.ReadIndexRequest;
import dev.flotilla.wire.read.WitnessRequest;
import dev.flotilla.wire.shard.Query;
import java.util.HashMap;
import java.util.Map;

/**
 * Demands that some follower spoke for its leader while each answered query was under way. A read
 * that skips this is stale only if a new leader has written just then, which few runs would meet.
 * An outpost asks no leader, so for its reads another of its hosts must have spoken.
 */
public final class ConfirmedAnswers {
  /** {@link Client#stamp} may be this far ahead of the true time. */
  private static final long NUDGE_NANOS = 1_000;

  private record Term(int shard, long number) {}

  private record Member(String node, int shard) {}

  private record Ends(String copy, String witness) {}

  private final World world;
  private final Map<Term, String> leaders = new HashMap<>();
  private final SetMultimap<Member, CastVote> votes = HashMultimap.create();
  private final SetMultimap<String, Integer> shardsByAsker = HashMultimap.create();
  private final SetMultimap<Ends, WitnessRequest> ackRequests = HashMultimap.create();
  private final Map<Integer, Long> lastWordNanos = new HashMap<>();

  private final SetMultimap<String, Integer> shardsByInquirer = HashMultimap.create();
  private final Map<Member, Long> lastHeardNanos = new HashMap<>();

  ConfirmedAnswers(World world) {
    this.world = world;
  }

  /** A fleet of one host has no followers. */
  public static void watch(Fleet fleet, Client client) {
    if (fleet.foundingHosts() > 1) {
      ConfirmedAnswers answers = new ConfirmedAnswers(fleet.world());
      fleet.world().network().observe(answers::onMessage);
      client.observe(answers::onReply);
    }
  }

  private void onReply(Reply<?> reply) {
    if (reply.value() instanceof Queries.Result result) {
      int shard = result.database().getShard();
      ANSWERS_ARE_CONFIRMED.require(
          Math.max(
                  lastWordNanos.getOrDefault(shard, 0L),
                  lastHeardNanos.getOrDefault(new Member(result.servedBy(), shard), 0L))
              >= reply.sentAt() - NUDGE_NANOS,
          "no follower in shard %s spoke for its leader during %s",
          shard,
          reply);
    }
  }

  private void onMessage(Message message) {
    switch (message.body()) {
      case Envelope envelope ->
          envelope.getMessagesList().forEach(it -> onRaft(message.from(), message.to(), it));
      case LeaderAckRequest request ->
          shardsByAsker.putAll(message.from(), request.getShardsList());
      case LeaderAcks answer -> {
        // An answer does not name its shards, so it counts for each that it could be about.
        for (int shard : shardsByAsker.get(message.to())) {
          if (answer.getAcksList().stream()
              .anyMatch(it -> isTrue(message.from(), message.to(), shard, it))) {
            onWord(shard);
          }
        }
      }
      case Query query when query.hasLeaderAck() -> onVouchedQuery(message, query);
      case ReadIndexRequest request when request.getLeaderAck().getTerm() != 0 ->
          onWord(request.getRoute().getShard());
      case WitnessRequest ackRequest when !message.to().equals(ackRequest.getLeader()) ->
          ackRequests.put(new Ends(message.from(), message.to()), ackRequest);
      case LeaderAck ack ->
          ackRequests.get(new Ends(message.to(), message.from())).stream()
              .filter(it -> isTrue(message.from(), it.getLeader(), it.getShard(), ack))
              .forEach(it -> onWord(it.getShard()));
      case Inquiry inquiry -> shardsByInquirer.put(message.from(), inquiry.getRoute().getShard());
      case Heard _ ->
          shardsByInquirer
              .get(message.to())
              .forEach(shard -> lastHeardNanos.put(new Member(message.to(), shard), world.nanos()));
      default -> {}
    }
  }

  void onRaft(String from, String to, RaftMessage message) {
    if (message.hasHeartbeat() || message.hasAppend()) {
      leaders.put(new Term(message.getShard(), message.getTerm()), from);
    } else if (isVote(message)) {
      String candidate = message.hasVoteRequest() ? from : to;
      votes.put(
          new Member(from, message.getShard()),
          CastVote.now(world, from, candidate, message.getTerm()));
    } else if (message.getHeartbeatReply().getRound() != 0
        || message.hasConfirmed()
        || message.getAppendReply().hasMatched()) {
      onWord(message.getShard());
    }
  }

  private static boolean isVote(RaftMessage message) {
    return (message.getVoteReply().getGranted() && !message.getVoteReply().getPreVote())
        || (message.hasVoteRequest() && !message.getVoteRequest().getPreVote());
  }

  private void onVouchedQuery(Message message, Query query) {
    int shard = query.getRoute().getShard();
    ANSWERS_ARE_CONFIRMED.require(
        isTrue(message.from(), message.to(), shard, query.getLeaderAck()),
        "%s gives a false ack for %s in shard %s",
        message.from(),
        message.to(),
        shard);
    onWord(shard);
  }

  /** Whether the leader has led that term, and the witness has voted in no later one. */
  boolean isTrue(String witness, String leader, int shard, LeaderAck ack) {
    return leader.equals(leaders.get(new Term(shard, ack.getTerm())))
        && votes.get(new Member(witness, shard)).stream()
            .filter(vote -> vote.term() > ack.getTerm())
            .allMatch(vote -> vote.hasLapsed(world, leaders.get(new Term(shard, vote.term()))));
  }

  private void onWord(int shard) {
    lastWordNanos.put(shard, world.nanos());
  }
}
