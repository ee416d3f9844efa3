package dev.flotilla.raft.core;

import dev.flotilla.wire.raft.HeartbeatReply;

/**
 * Whether a node's queries wait because it has lost much of its CPU, and another would do better.
 * Waits alone do not show that: a shard with too much work makes them wherever it is led.
 */
public final class Starvation {
  private static final int STARVED_PERCENT = 70;
  private static final int FED_PERCENT = 80;

  /** Hosts that are slow alike differ by less than this. */
  private static final int CLEAR_LEAD_PERCENT = 25;

  private static final long LONG_WAIT_MILLIS = 100;

  /** Of its cores, or 0 if that is not known. */
  int cpuPercent;

  /** For how much longer it may decline a shard that it has given up. */
  private int restTicks;

  /** Call it before each tick. */
  public void noteCpu(int percent) {
    cpuPercent = percent;
    restTicks = percent >= FED_PERCENT ? 0 : Math.max(0, restTicks - 1);
  }

  boolean isRelievedBy(HeartbeatReply follower, long ownStrainMillis) {
    return cpuPercent > 0
        && cpuPercent <= STARVED_PERCENT
        && follower.getCpuPercent() >= Math.max(FED_PERCENT, cpuPercent + CLEAR_LEAD_PERCENT)
        && ownStrainMillis >= LONG_WAIT_MILLIS
        && follower.getStrainMillis() < LONG_WAIT_MILLIS;
  }

  void onRelieved() {
    restTicks = Timing.RELUCTANT_TICKS;
  }

  boolean isResting() {
    return restTicks > 0;
  }
}
