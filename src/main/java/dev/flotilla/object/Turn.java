package dev.flotilla.object;

import dev.flotilla.pages.CommitEntry;
import dev.flotilla.pages.DamagedPageException;
import dev.flotilla.runtime.Failure;
import dev.flotilla.wire.hrana.StreamResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the engine reports each time that it has run a request as far as it can go.
 *
 * @param commits what the turn committed, in order
 * @param headVersion the newest commit that the turn could have seen
 */
record Turn(
    Request request,
    List<CommitEntry> commits,
    long headVersion,
    Outcome outcome,
    @Nullable DamagedPageException damage) {

  sealed interface Outcome {}

  /** It waits for the write lock, and will have another turn. */
  record Parked() implements Outcome {}

  /** It was taken out of the queue for the lock, and its stream is closed. */
  record Dropped(Failure cause) implements Outcome {}

  /**
   * It has its results.
   *
   * @param sessionBytes the memory of its stream if that is open, else of the spare connection
   */
  record Finished(List<StreamResult> results, After after, long rowsRead, long sessionBytes)
      implements Outcome {}

  /** The state in which a request leaves its stream. */
  enum After {
    CLOSED,
    IDLE,
    IN_TRANSACTION
  }
}
