package dev.flotilla.sqlite.action;

/**
 * The rows of ordinary tables that changed while they were counted, whether or not that was undone.
 * Those behind a virtual table are among them.
 */
public final class RowCounts {
  private long inserted;
  private long updated;
  private long deleted;
  private long temporary;

  public RowCounts() {}

  public void add(Action action, boolean inMain) {
    if (!inMain) {
      temporary++;
    } else if (action == Action.INSERT) {
      inserted++;
    } else if (action == Action.UPDATE) {
      updated++;
    } else {
      deleted++;
    }
  }

  public void clear() {
    inserted = 0;
    updated = 0;
    deleted = 0;
    temporary = 0;
  }

  public long inserted() {
    return inserted;
  }

  public long updated() {
    return updated;
  }

  /** With those that a {@code REPLACE} removed, which SQLite's own counts leave out. */
  public long deleted() {
    return deleted;
  }

  /** All changes outside the main database. The other counts are of that alone. */
  public long temporary() {
    return temporary;
  }

  public boolean isEmpty() {
    return inserted + updated + deleted + temporary == 0;
  }
}
