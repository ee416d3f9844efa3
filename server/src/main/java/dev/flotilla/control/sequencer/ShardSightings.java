package dev.flotilla.control.sequencer;

import dev.flotilla.wire.raft.Sighting;
import dev.flotilla.wire.raft.Stamp;

/** How far the witness on the sequencer's node has seen each shard come. */
public interface ShardSightings {
  /** The last entry that the shard was seen to commit. It has no position if there is none. */
  Stamp sighting(int shard);

  /** A leader that has {@code sighted} has come as far as {@code successor}. */
  void advance(Stamp sighted, Sighting successor);
}
