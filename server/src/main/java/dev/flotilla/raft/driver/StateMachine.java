package dev.flotilla.raft.driver;

import com.google.protobuf.ByteString;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What a Raft group replicates. Every method runs on the loop.
 *
 * <p>All of its durable state is in {@link Space#STATE}, under keys that start with the shard's
 * number, and only {@link #apply} and {@link #checkpoint} change them. The tag {@code ~} is taken
 * by {@code Terms}. A snapshot is a copy of that key range, so a state machine has no snapshot
 * code: it is closed before one is installed, and opened anew afterward.
 */
public interface StateMachine {
  /** Opens a shard's state machine on what the store holds for it, which may be nothing. */
  interface Factory {
    StateMachine open(Replica replica);

    /** The shard has no state machine here until the next {@link #open}, which may never come. */
    default void onClosed(Replica replica) {}

    /** False if a record of a shard's state is known to be damaged. For any thread. */
    default boolean isSound(byte[] key, byte[] value) {
      return true;
    }
  }

  /**
   * Applies a committed command by adding its changes to {@code batch}. The store shows them before
   * anything else happens on the loop. Every replica must make the same changes.
   */
  void apply(long index, ByteString command, Batch batch);

  /**
   * The keys that {@link #apply} would now read from the store. To leave one out costs only time.
   */
  default Stream<byte[]> keysReadBy(ByteString command) {
    return Stream.empty();
  }

  /**
   * Adds the changes that {@link #apply} has so far kept in memory only. It is called before the
   * state is stored, copied, hashed or closed, and so at other entries on each replica. The state
   * that results must not depend on when it was called before.
   */
  default void checkpoint(Batch batch) {}

  /**
   * Adds a few of those changes, ahead of a checkpoint that would hold the loop for too long.
   * Returns whether there are more.
   */
  default boolean checkpointSome(Batch batch) {
    return false;
  }

  /** This member leads, and has applied every entry of earlier terms. */
  void onLeading();

  /**
   * This leader means to hand over, and is in no hurry. It waits for the future, which must not
   * fail or take long.
   *
   * @param timeLeft until it goes without waiting. That is for ever, unless it is being stopped.
   */
  default CompletableFuture<Void> prepareHandOver(String successor, Supplier<Duration> timeLeft) {
    return CompletableFuture.completedFuture(null);
  }

  /**
   * This proposal has reached no log, and never will. It is called just before {@link #onDeposed}.
   */
  default void onUnlogged(ByteString command) {}

  /** This member has stopped leading. It is called before pending proposals fail. */
  void onDeposed();

  /** The state is about to be replaced or removed. A leader is deposed first. */
  void close();
}
