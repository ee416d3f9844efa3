package dev.flotilla.sqlite;

/**
 * The small blocks that a connection has of its own. SQLite takes one with no call into Java, and
 * asks the allocator only once they are used up.
 */
public enum Lookaside {
  NONE(0),

  /** Enough for a point read to allocate only pages. */
  FOR_RUNNING(8),

  /** Enough for most of a join's compilation, and still a size that jemalloc keeps at hand. */
  FOR_COMPILING(42);

  /** SQLite cuts some of the slots into smaller blocks. */
  static final int SLOT_BYTES = 768;

  final int slots;

  Lookaside(int slots) {
    this.slots = slots;
  }
}
