package dev.flotilla.object.port;

import org.jspecify.annotations.Nullable;

/** A database as lone reads see it: its leader's object, or a copy. For any thread. */
public interface ReadSource {
  ReadSource NONE = () -> null;

  /** The version to read now. Null if reads must go to the leader's object. */
  @Nullable DatabaseView latest();
}
