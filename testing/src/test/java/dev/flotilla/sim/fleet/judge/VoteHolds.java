package dev.flotilla.sim.fleet.judge;

import static dev.flotilla.sim.fleet.judge.Check.VOTES_ARE_HELD;

import dev.flotilla.sim.World;
import dev.flotilla.wire.raft.RaftMessage;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Holds each follower, in true time, to supporting no candidate just after a heartbeat. */
final class VoteHolds {
  private static final Duration HOLD = Duration.ofMillis(212);

  private record Heartbeat(int shard, long term, long round) {}

  private record Member(String node, int shard) {}

  /**
   * One turn's messages leave by peer, not in the order decided, so a promise binds later turns.
   */
  private record Promise(long madeAt, long until, long earlierUntil) {
    long bindsUntil(long now) {
      return now == madeAt ? earlierUntil : until;
    }
  }

  private final World world;
  private final Map<Heartbeat, Long> sentAt = new HashMap<>();
  private final Map<Member, Promise> promises = new HashMap<>();

  VoteHolds(World world) {
    this.world = world;
  }

  void onRaft(String from, RaftMessage message) {
    Member sender = new Member(from, message.getShard());

    if (message.hasHeartbeat()) {
      sentAt.putIfAbsent(heartbeat(message, message.getHeartbeat().getRound()), world.nanos());
    } else if (message.getHeartbeatReply().getRound() != 0) {
      long start = sentAt.get(heartbeat(message, message.getHeartbeatReply().getRound()));
      promises.put(sender, new Promise(world.nanos(), start + HOLD.toNanos(), boundUntil(sender)));

    } else if (message.getVoteReply().getGranted() && message.getVoteReply().getPreVote()) {
      // Every election but a hand-over starts here. A real vote waits for its sync, and so can
      // leave after a later promise.
      VOTES_ARE_HELD.require(
          world.nanos() >= boundUntil(sender),
          "%s supports a candidate while its leader is well",
          sender);
    }
  }

  private static Heartbeat heartbeat(RaftMessage message, long round) {
    return new Heartbeat(message.getShard(), message.getTerm(), round);
  }

  private long boundUntil(Member member) {
    Promise promise = promises.get(member);
    return promise == null ? 0 : promise.bindsUntil(world.nanos());
  }
}
