package dev.flotilla.edge.query;

import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.wire.catalog.Route;

/**
 * Hears once how a pipeline has ended. That may be from within the host, so it must neither throw
 * nor start another before it returns.
 */
public interface QueryListener {
  /** Whoever needs the answer's bytes after this returns calls {@link Buffer#take}. */
  void onAnswer(Route database, String servedBy, Buffer answer);

  void onFailure(Failure failure);

  /** The edge's own code has thrown. This comes in a task of the loop where the pipeline began. */
  default void onBroken(Failure failure) {
    onFailure(failure);
  }
}
