package dev.flotilla.sim.fleet;

import static dev.flotilla.sim.fleet.Check.LEASES_ARE_KEPT;

import dev.flotilla.sim.World;
import dev.flotilla.wire.raft.RaftMessage;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Holds each follower, in true time, to the promise in its heartbeat replies. A broken promise
 * gives a stale read only if an election and a write also fit into the lease, which few seeds would
 * show.
 */
final class Leases {
  /** What a leader counts on, even if its clock is slow. */
  private static final Duration LEASE = Duration.ofMillis(212);

  private record Heartbeat(String leader, long sentNanos) {}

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

  Leases(World world) {
    this.world = world;
  }

  void onRaft(String from, String to, RaftMessage message) {
    Member sender = new Member(from, message.getShard());

    if (message.hasHeartbeat()) {
      sentAt.putIfAbsent(new Heartbeat(from, message.getHeartbeat().getSentNanos()), world.nanos());
    } else if (message.getHeartbeatReply().hasSentNanos()) {
      long start = sentAt.get(new Heartbeat(to, message.getHeartbeatReply().getSentNanos()));
      promises.put(sender, new Promise(world.nanos(), start + LEASE.toNanos(), boundUntil(sender)));

    } else if (message.getVoteReply().getGranted() && message.getVoteReply().getPreVote()) {
      // Every election but a hand-over starts here. A real vote waits for its sync, and so can
      // leave after a later promise.
      LEASES_ARE_KEPT.require(
          world.nanos() >= boundUntil(sender), "%s supports a candidate during a lease", sender);
    }
  }

  private long boundUntil(Member member) {
    Promise promise = promises.get(member);
    return promise == null ? 0 : promise.bindsUntil(world.nanos());
  }
}
