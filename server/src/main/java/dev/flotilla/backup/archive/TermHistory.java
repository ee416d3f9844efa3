package dev.flotilla.backup.archive;

import dev.flotilla.raft.log.Terms;
import dev.flotilla.wire.raft.Position;
import java.util.OptionalLong;

/** The terms through which a shard or the catalog has come, however much of its log is left. */
public interface TermHistory {
  /**
   * The id of the term in which this history had an entry of that index. It is empty if the
   * position alone shows that the entry is not of this history. See {@link Terms}.
   */
  OptionalLong termIdAt(Position position);
}
