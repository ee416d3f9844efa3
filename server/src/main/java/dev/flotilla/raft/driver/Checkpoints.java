package dev.flotilla.raft.driver;

import dev.flotilla.storage.Batch;
import dev.flotilla.storage.EntryLog;
import java.util.Collection;

/** Gives the store's checkpoints what the replicas keep in memory. */
public final class Checkpoints implements EntryLog.Owner {
  private final EntryLog log;
  private final RaftDriver driver;
  private final Collection<Member> members;

  /** {@code members} is a live view. */
  public Checkpoints(EntryLog log, RaftDriver driver, Collection<Member> members) {
    this.log = log;
    this.driver = driver;
    this.members = members;
  }

  @Override
  public boolean stageSomeState() {
    long deadline = driver.now() + RaftDriver.SLICE_NANOS;
    for (Member member : members) {
      while (member.stageSomeState()) {
        if (driver.now() > deadline) {
          return false;
        }
      }
    }
    return true;
  }

  /** A log's start moves on the disk only here, together with the state that replaces it. */
  @Override
  public long prepareCheckpoint() {
    driver.writeNow();
    Batch starts = new Batch();
    long oldest = Long.MAX_VALUE;
    for (Member member : members) {
      member.stageState();
      oldest = Math.min(oldest, member.raft.log.prepareCheckpoint(starts));
    }
    log.stage(starts);
    return oldest;
  }
}
