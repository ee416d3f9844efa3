package dev.flotilla.catalog;

import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;

/** What the kinds of entry have in common. */
public final class Changes {
  private Changes() {}

  /** Whether the entry leaves a database alive. */
  public static boolean isLiveDatabase(Entry entry) {
    return entry.hasDatabaseCreated() || entry.hasDatabaseChanged();
  }

  /** The database that an entry creates, changes or deletes. */
  public static Database database(Entry entry) {
    return switch (entry.getChangeCase()) {
      case DATABASE_CREATED -> entry.getDatabaseCreated();
      case DATABASE_CHANGED -> entry.getDatabaseChanged();
      case DATABASE_DELETED -> entry.getDatabaseDeleted();
      default -> throw new IllegalArgumentException("not a database's entry");
    };
  }

  /** What an entry does to its shard's digest. Doing it twice undoes it. */
  public static long digestChange(Entry entry) {
    return entry.hasDatabaseCreated() || entry.hasDatabaseDeleted()
        ? Digests.of(database(entry).getRoute())
        : 0;
  }

  /** Whether a replay needs the entry only to undo an earlier one, if at all. */
  static boolean leavesNothing(Entry entry) {
    return switch (entry.getChangeCase()) {
      case DATABASE_DELETED, GROUP_DELETED, OBJECT_RESTORED, OBJECT_REMOVED -> true;
      case OPENING -> entry.getSequence() > 1;
      default -> false;
    };
  }
}
