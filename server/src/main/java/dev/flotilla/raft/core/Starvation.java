package dev.flotilla.raft.core;

import dev.flotilla.wire.raft.HeartbeatReply;

/**
 * Whether a node's queries wait because it has lost much of its CPU, and another would do better.
 * Waits alone do not show that: a shard with too much work makes them wherever it is led.
 */
public final class Starvation {
  private static final int STARVED_PERCENT = 70;
  private static final int FED_PERCENT = 80;

  /** Of several hosts that share the same busy cores, hardly any has this much. */
  private static final int LEAST_RELIEF_PERCENT = 55;

  private static final long LONG_WAIT_MILLIS = 100;

  /** Of its cores, or 0 if that is not known. */
  int cpuPercent;

  /** For how much longer it may decline a shard that it has given up. */
  private int restTicks;

  /** The share at which that rest ends early. */
  private int recoveredPercent = FED_PERCENT;

  /** Call it before each tick. */
  public void noteCpu(int percent) {
    cpuPercent = percent;
    restTicks = percent >= recoveredPercent ? 0 : Math.max(0, restTicks - 1);
  }

  boolean isRelievedBy(HeartbeatReply follower, long ownStrainMillis) {
    return cpuPercent > 0
        && cpuPercent <= STARVED_PERCENT
        && follower.getCpuPercent() > clearlyMorePercent()
        && ownStrainMillis >= LONG_WAIT_MILLIS
        && follower.getStrainMillis() < LONG_WAIT_MILLIS;
  }

  /**
   * How much a heartbeat at which it would be relieved counts toward a hand-over. The longer a
   * host's queries wait, the less time it has to see which shards it can keep. The harm of a
   * growing queue goes with the square of its wait.
   */
  static int urgency(long ownStrainMillis) {
    int waits = Math.clamp(ownStrainMillis / LONG_WAIT_MILLIS, 1, Timing.STABLE_TICKS);
    return waits * waits;
  }

  private int clearlyMorePercent() {
    return Math.clamp(cpuPercent * 3L / 2, LEAST_RELIEF_PERCENT, 95);
  }

  void onRelieved() {
    recoveredPercent = Math.min(FED_PERCENT, clearlyMorePercent());
    restTicks = Timing.RELUCTANT_TICKS;
  }

  /** Whether it has given the shard up, and has not got its CPU back. */
  public boolean isResting() {
    return restTicks > 0;
  }
}
