package dev.flotilla.host.history;

import dev.flotilla.pages.VolumeState;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.placer.ClockReading;
import java.time.Duration;
import java.util.List;

/**
 * The time that a host gives to commits. It is its own wall clock's, unless the other members of a
 * shard show that to be well off. A restore would then take the wrong commits, and one that looked
 * old would lose its history early. Any thread may read it.
 */
public final class CommitClock {
  private static final Duration POLL = Duration.ofSeconds(2);

  /** A time that had been reached by that reading of the monotonic clock. */
  private record Reached(long millis, long nanos) {
    long expectedAt(long nowNanos) {
      return millis + (nowNanos - nanos) / 1_000_000;
    }

    /** The monotonic clock may run a fifth fast. */
    long leastAt(long nowNanos) {
      return millis + (nowNanos - nanos) / 1_250_000;
    }
  }

  private final Loop loop;
  private final HistoryClock members;
  private volatile Reached reached;
  private volatile long aheadMillis;

  public CommitClock(Loop loop, HistoryClock members) {
    this.loop = loop;
    this.members = members;
    this.reached =
        new Reached(members.lostMillis() - POLL.toMillis(), loop.nanoTime() - POLL.toNanos());
  }

  public long millis() {
    long own = loop.wallMillis() - aheadMillis;
    long now = loop.nanoTime();
    Reached agreed = reached;
    return VolumeState.isBehind(own, agreed.leastAt(now)) ? agreed.expectedAt(now) : own;
  }

  /** Call it about once a second, with the members of one of the host's shards. */
  public void tick(List<String> replicas) {
    if (loop.nanoTime() - reached.nanos >= POLL.toNanos()) {
      long own = loop.wallMillis();
      members.ask(replicas).thenAccept(readings -> learn(readings, own));
    }
  }

  private void learn(HistoryClock.Readings readings, long ownBefore) {
    // It takes two others to show that this clock is the wrong one.
    long second = readings.latest(ClockReading::getWallMillis).getLast();
    if (!VolumeState.isBehind(second, ownBefore)) {
      aheadMillis = 0;
    } else if (readings.answers().size() > 2) {
      aheadMillis = ownBefore - second;
    }
    // While a member is silent, one slow clock must not undo what all three agreed on.
    List<Long> latest = readings.latest(ClockReading::getMillis);
    long now = loop.nanoTime();
    if (latest.getLast() > 0) {
      reached =
          new Reached(
              Math.clamp(reached.expectedAt(now), latest.getLast(), latest.getFirst()), now);
    }
  }
}
