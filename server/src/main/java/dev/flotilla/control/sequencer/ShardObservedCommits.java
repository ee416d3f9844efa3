package dev.flotilla.control.sequencer;

import dev.flotilla.wire.raft.ObservedCommit;
import dev.flotilla.wire.raft.Stamp;

/** How far the witness on the sequencer's node has seen each shard come. */
public interface ShardObservedCommits {
  /** The last entry that the shard was seen to commit. It has no position if there is none. */
  Stamp observedCommit(int shard);

  /** A leader that has {@code observed} has come as far as {@code successor}. */
  void advance(Stamp observed, ObservedCommit successor);
}
