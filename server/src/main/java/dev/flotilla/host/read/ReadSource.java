package dev.flotilla.host.read;

import dev.flotilla.object.DatabaseView;
import org.jspecify.annotations.Nullable;

/** A database whose leader has been confirmed since some reads arrived. For any thread. */
interface ReadSource {
  ReadSource NONE = () -> null;

  /**
   * The version that those reads may run on, or a later one. Null if they must go to the leader.
   */
  @Nullable DatabaseView latest();
}
