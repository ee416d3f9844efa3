package dev.flotilla.object;

import org.jspecify.annotations.Nullable;

/**
 * Where a {@link Request} is, from its admission to its reply. It begins as {@link Ready}, and only
 * {@link Request#moveTo} changes its state.
 *
 * <pre>
 * Ready         -> OnWorker  its next turn cannot run on the loop
 *               -> Parked    it needs the write lock, which another has
 *               -> Finished  its last turn has ended
 * OnWorker      -> Ready     the worker has ended the turn
 * Parked        -> Ready     it is given the lock
 *               -> OnWorker  it is to run without the lock, up to the statement that fails
 * Ready, Parked -> Dropped   it is given up
 * any but Ended -> Ended     its caller has had the answer, or the failure
 * </pre>
 */
sealed interface RequestState {
  /** The loop has it in hand, or will in a moment. */
  record Ready() implements RequestState {}

  /**
   * A worker has its connection.
   *
   * @param pinnedVersion the oldest version that the worker may be reading
   */
  record OnWorker(long pinnedVersion) implements RequestState {}

  /** The request waits for the write lock, in the {@link LockQueue}. */
  record Parked(long sinceNanos) implements RequestState {}

  /**
   * The request has its answer, which waits at the output gate or for a quorum.
   *
   * @param committed whether its last turn committed
   * @param stream what it leaves for its stream's next request
   */
  record Finished(long rowsRead, boolean committed, @Nullable Stream stream)
      implements RequestState {
    /** Whether its stream needs the connection for its next request. */
    boolean keepsConnection() {
      return stream != null && stream.connection != null;
    }
  }

  /**
   * The request has been given up, and its failure waits at the output gate for what it has
   * committed.
   */
  record Dropped() implements RequestState {}

  /** Nothing more happens to it, though a worker that it has left behind may still be running. */
  record Ended() implements RequestState {}

  default boolean mayFollow(RequestState last) {
    return switch (this) {
      case Ready _ -> last instanceof OnWorker || last instanceof Parked;
      case OnWorker _, Dropped _ -> last instanceof Ready || last.isWaitingForLock();
      case Parked _, Finished _ -> last instanceof Ready;
      case Ended _ -> !(last instanceof Ended);
    };
  }

  default boolean isWaitingForLock() {
    return this instanceof Parked;
  }

  /** Whether it will run no more, and waits only for its reply to leave. */
  default boolean isHeld() {
    return this instanceof Finished || this instanceof Dropped;
  }
}
