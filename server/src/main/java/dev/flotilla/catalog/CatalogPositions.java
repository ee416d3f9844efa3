package dev.flotilla.catalog;

import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.feed.Horizon;
import dev.flotilla.wire.feed.Position;

/** Compares places in the catalog's log. */
public final class CatalogPositions {
  /** Before the first entry. */
  public static final Position START = Position.getDefaultInstance();

  private CatalogPositions() {}

  public static Position of(Entry entry) {
    return Position.newBuilder()
        .setEpoch(entry.getEpoch())
        .setSequence(entry.getSequence())
        .build();
  }

  /** As in Raft: the later epoch wins, and within an epoch the longer log. */
  public static boolean isAfter(Position one, Position other) {
    return one.getEpoch() != other.getEpoch()
        ? one.getEpoch() > other.getEpoch()
        : one.getSequence() > other.getSequence();
  }

  public static Position later(Position one, Position other) {
    return isAfter(one, other) ? one : other;
  }

  /** Whether a log with this horizon has {@code sequence} and everything after it, with no gap. */
  public static boolean isPast(Horizon horizon, long sequence) {
    return horizon.getTrimmed() == 0 || sequence > horizon.getTrimmed();
  }

  /** Whether a log with this horizon has every gap that one with {@code other} has. */
  public static boolean covers(Horizon horizon, Horizon other) {
    return horizon.getTrimmed() >= other.getTrimmed() && horizon.getExpired() >= other.getExpired();
  }

  /**
   * Whether a reader can go on from {@code cursor} at a source. One that went on across gaps other
   * than its own could keep a create whose delete it never sees.
   */
  public static boolean canContinue(long cursor, Horizon reader, Horizon source) {
    return reader.equals(source) || (isPast(reader, cursor) && isPast(source, cursor));
  }
}
