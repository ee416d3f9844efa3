package dev.flotilla.backup.upload;

import com.google.protobuf.ByteString;
import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.Point;
import dev.flotilla.backup.archive.TermHistory;
import dev.flotilla.raft.log.Positions;
import dev.flotilla.shard.AgreedClock;
import dev.flotilla.wire.backup.Manifest;
import dev.flotilla.wire.backup.Part;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.raft.Position;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * A log that this node backs up, for as long as it leads it. Call it on the loop. Sources are equal
 * if they are of the same log and term.
 */
interface BackedUpLog extends TermHistory {
  /** Some entries, and the position of the last. */
  record Stretch(List<ByteString> entries, Position last) {
    long bytes() {
      return entries.stream().mapToLong(ByteString::size).sum();
    }
  }

  /** The state at one entry, in parts. Wait for one part before the next, and before closing. */
  interface Copy {
    /** The manifest, but for the number and size of the parts. */
    Manifest manifest();

    /** Whether its parts have keys, in order. */
    default boolean hasKeys() {
      return false;
    }

    /** Empty after the last part. */
    CompletableFuture<Optional<Part>> next(int maxBytes);

    void close();
  }

  Archive archiveIn(Backup backup);

  /**
   * Has restores look in that archive, if the log can have several. Gives a way to ask whether that
   * note is still there. Both block.
   */
  default BooleanSupplier notePlace(Backup backup, Point point) {
    return () -> true;
  }

  /** Lets the retention delete the other archives. It blocks. */
  default void expireOtherPlaces(Backup backup) {}

  /**
   * The earliest that the time can be, by the clocks that date what the log holds. An object with a
   * later date would claim what it lacks. For any thread, and after the term too.
   */
  long nowMillis();

  /** Until it is, {@link #nowMillis} is only this node's wall clock. */
  boolean isClockChecked();

  /** False once the term has ended, after which nothing else may be called. */
  boolean isCurrent();

  /** Comes true once a majority has confirmed that this node still led at the time of the call. */
  BooleanSupplier confirmation();

  /** The last entry that is committed. Every acknowledged change is at or before it. */
  Position last();

  /** An operator has accepted the loss of entries of the eras before this one. */
  default long wholeSinceEra() {
    return Positions.eraOf(last());
  }

  /** Whether the log has led through this position, and still has every entry after it. */
  boolean continues(Position position);

  /** At least one committed entry after a position that the log continues, and that is not last. */
  Stretch read(Position after);

  /** The catalog's entries among a shard's. For any thread. */
  default List<Entry> feedEntriesIn(List<ByteString> entries) {
    return List.of();
  }

  /** The catalog that a shard follows, which may be asked on any thread but the loop. */
  default Optional<TermHistory> catalog() {
    return Optional.empty();
  }

  /** See {@link CatalogWatch#ownEpoch}. For any thread. */
  default long vouchedEpoch() {
    return 0;
  }

  /** The backup no longer needs the entries up to here. */
  void release(Position through);

  /** The state at {@link #last}. */
  Copy copy();

  /** A log that is dated by several hosts' clocks. */
  interface Agreed extends BackedUpLog {
    AgreedClock clock();

    @Override
    default long nowMillis() {
      return clock().now().earliestMillis();
    }

    @Override
    default boolean isClockChecked() {
      return clock().isChecked();
    }
  }
}
