package dev.flotilla.raft.driver;

import dev.flotilla.raft.core.Leader;
import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Has a busy node's leaders send their entries in batches to the followers that no commit waits
 * for. All shards do so at once, and so share a packet, a sync and a reply. The figures are in
 * journal/fewer-packets.md.
 */
final class SpareBatches {
  /** A commit that has taken a whole period is late, and the spare follower is then hurried. */
  private static final Duration PERIOD = Duration.ofMillis(3);

  private static final int PERIODS_IN_BATCH = 4;

  private final Loop loop;
  private final RaftDriver driver;
  private final Runnable review = this::review;
  private final List<Member> gathering = new ArrayList<>();
  private int periods;

  SpareBatches(Loop loop, RaftDriver driver) {
    this.loop = loop;
    this.driver = driver;
  }

  /** The member has just appended a round's entries. */
  void join(Member member) {
    if (member.raft.role() instanceof Leader leader && leader.spares.startGathering()) {
      gathering.add(member);
      if (gathering.size() == 1) {
        loop.schedule(PERIOD, review);
      }
    }
  }

  private void review() {
    boolean isDue = ++periods == PERIODS_IN_BATCH;
    for (Member member : gathering) {
      isDue |= member.raft.role() instanceof Leader leader && leader.spares.reviewCommit();
    }
    if (!isDue) {
      loop.schedule(PERIOD, review);
      return;
    }
    for (Member member : gathering) {
      if (member.raft.role() instanceof Leader leader) {
        leader.spares.stopGathering();
        driver.wake(member);
      }
    }
    gathering.clear();
    periods = 0;
  }
}
