package dev.flotilla.raft.core;

import dev.flotilla.raft.log.Log;
import java.util.List;

/**
 * Tells which followers a leader's next commit is unlikely to wait for, and whether their entries
 * are gathering. It decides only when entries are sent and synced, and never what is committed.
 */
public final class Spares {
  private final Log log;
  private final Confirmation confirmation;
  private boolean isGathering;

  /** The end of the log at the last review. */
  private long reviewedIndex;

  /** Nobody is spare until this is committed. */
  private long overdueIndex;

  Spares(Log log, Confirmation confirmation) {
    this.log = log;
    this.confirmation = confirmation;
  }

  /** From now on they get no entries. False if that was so already. */
  public boolean startGathering() {
    boolean starts = !isGathering;
    isGathering = true;
    return starts;
  }

  public void stopGathering() {
    isGathering = false;
  }

  /** Returns whether an entry from before the last review has still to be committed. */
  public boolean reviewCommit() {
    overdueIndex = reviewedIndex;
    reviewedIndex = log.lastIndex();
    return log.commit() < overdueIndex;
  }

  boolean isGathering() {
    return isGathering;
  }

  /** Whether nearer followers make a quorum, and none of those was passed by the last commit. */
  boolean includes(Progress follower) {
    List<Progress> nearest = confirmation.witnesses();
    for (int i = 0; i < nearest.size(); i++) {
      if (nearest.get(i) == follower || nearest.get(i).match() < log.commit()) {
        return false;
      }
    }
    return !nearest.isEmpty() && log.commit() >= overdueIndex;
  }
}
