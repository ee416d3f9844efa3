package dev.flotilla.raft.driver;

import dev.flotilla.raft.core.Follower;
import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Has a busy node's followers apply their entries together. No query waits for that work, and an
 * entry that is applied by itself finds the processor's caches cold. See
 * journal/cost-of-a-lifecycle.md.
 */
final class FollowerBatches {
  private static final Duration PERIOD = Duration.ofMillis(40);

  /** A node whose followers have had entries less often than this in a period has no use for it. */
  private static final int BUSY_ARRIVALS = 6;

  /** A larger batch would hold up the queries behind it. */
  private static final int MAX_ARRIVALS = 24;

  private final Loop loop;
  private final Consumer<Member> wake;
  private final Set<Member> waiting = new LinkedHashSet<>();
  private long periodNanos;
  private int arrivals;
  private boolean isBusy;
  private Loop.Timer timer = () -> {};

  FollowerBatches(Loop loop, Consumer<Member> wake) {
    this.loop = loop;
    this.wake = wake;
    this.periodNanos = loop.nanoTime();
  }

  /** Whether a member is to leave its entries for now. If so, it is woken with the next batch. */
  boolean defers(Member member) {
    if (member.isCatchingUp || !member.hasBacklog() || !(member.raft.role() instanceof Follower)) {
      return false;
    }
    if (++arrivals >= MAX_ARRIVALS || loop.nanoTime() - periodNanos >= PERIOD.toNanos()) {
      endPeriod();
    }
    if (isBusy && waiting.isEmpty()) {
      timer = loop.schedule(PERIOD, this::endPeriod);
    }
    if (isBusy) {
      waiting.add(member);
    }
    return isBusy;
  }

  private void endPeriod() {
    long now = loop.nanoTime();
    isBusy = arrivals * PERIOD.toNanos() >= BUSY_ARRIVALS * (now - periodNanos);
    periodNanos = now;
    arrivals = 0;
    timer.cancel();
    for (Member member : waiting) {
      member.isCatchingUp = true;
      wake.accept(member);
    }
    waiting.clear();
  }
}
