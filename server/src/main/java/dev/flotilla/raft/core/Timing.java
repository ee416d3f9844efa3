package dev.flotilla.raft.core;

import java.time.Duration;

/**
 * The protocol's clocks, on which no answer's safety rests. Time-outs are in ticks, which a stalled
 * node does not count, so it never blames its own pause on its peers.
 */
public final class Timing {
  /** A leader sends a heartbeat on every tick. */
  public static final Duration TICK = Duration.ofMillis(100);

  /**
   * A member supports no candidate for this long after a heartbeat, or its own start. So one that
   * alone has lost touch with the leader does not depose it.
   */
  static final long VOTE_HOLD_NANOS = Duration.ofMillis(240).toNanos();

  /** The least silence after which a member stands. Distance adds to it. */
  static final int ELECTION_TICKS = 7;

  /** A preferred leader that has just started stands this soon, and so before the others. */
  static final int HOME_ELECTION_TICKS = 3;

  /** About how many entries a cold node applies to one of its shards in a tick. */
  private static final int COLD_ENTRIES_PER_TICK = 50;

  private static final int MAX_HOME_WAIT_TICKS = 20;

  /** After a leader's death, the other followers give its first successor this head start. */
  public static final long HEAD_START_NANOS = Duration.ofMillis(25).toNanos();

  /** A leader gives up on a follower, or on its quorum, after this much silence. */
  static final int SILENCE_TICKS = 15;

  /** The preferred leader takes over once it has been fit for this long. */
  static final int STABLE_TICKS = 100;

  /** Shards wait up to this much longer, so that a cold node is given its work by degrees. */
  static final int SPREAD_TICKS = 50;

  /** A node whose queries wait this long for it has all the work that it can carry for now. */
  static final int STRAIN_MILLIS = 10;

  /**
   * While the preferred leader is more strained than the leader, only one tick in this many counts
   * toward its return. So a cold node gets its next shard once it has woken the last one's
   * databases, and one that stays busy still gets them all.
   */
  static final int STRAINED_TICKS = 8;

  /** A starved leader gives its first shard up after this long, and the others by degrees. */
  static final int STARVED_TICKS = 30;

  /** For this long after a restart, a node's code and caches are no warmer than any other's. */
  static final long COLD_NANOS = Duration.ofSeconds(20).toNanos();

  /** A cold leader makes way for the preferred one once that has been fit for this long. */
  static final int COLD_STABLE_TICKS = 3;

  /** A member that would rather not lead is asked again after this long. */
  static final int RELUCTANT_TICKS = 3_000;

  /**
   * A leader whose disk has fallen behind rests only this long the first time, since a burst of
   * writes can do that to a sound one, and the others may not be able to carry its queries.
   */
  static final int FIRST_REST_TICKS = 50;

  /**
   * A leader whose disk hangs waits this long before it hands over. By then a follower whose disk
   * stalled at the same moment knows it, and is not chosen.
   */
  static final int HUNG_TICKS = 20;

  /** A leader whose disk is in its reserve for this long makes way for one that has room. */
  static final int CRAMPED_TICKS = 10;

  /** A hand-over holds back new proposals for at most this long, and two round trips. */
  static final int HANDOVER_TICKS = 5;

  /** A leader that is starved prepares its hand-over for this long at most. */
  static final int RELIEF_TICKS = 35;

  /** A lone voter that may have an old disk listens this long for members that it does not know. */
  static final int LONE_TICKS = 30;

  /** A voter that has started waits this long at most for the witnesses. */
  static final int WITNESS_TICKS = 10;

  /** If two voters may have lost their disks, they wait this long for a witness that is booting. */
  static final int OUTSIDER_TICKS = 100;

  /** A backup that is in order has an entry after this long. Nothing waits longer for one. */
  public static final int BACKUP_TICKS = 100;

  /** A wait is reported to the operator once it has lasted this long. */
  static final int STUCK_TICKS = 30;

  private Timing() {}

  /**
   * How much longer a member that has restarted waits for the preferred leader: as long as it would
   * itself take to apply its log. Only a busy shard has much log, and only there is it costly to
   * lead for a few seconds. See journal/cold-start.md.
   */
  static int homeWaitTicks(long unappliedEntries) {
    return Math.clamp(unappliedEntries / COLD_ENTRIES_PER_TICK, 0, MAX_HOME_WAIT_TICKS);
  }

  /** To the nearest tick, so a round trip under 50 ms adds nothing to any time-out. */
  static int ticksOf(long millis) {
    return Math.round((float) millis / TICK.toMillis());
  }
}
