package dev.flotilla.sql.sandbox;

import static com.google.common.collect.Comparators.max;
import static com.google.common.collect.Comparators.min;

import dev.flotilla.change.TableChanges;
import dev.flotilla.pages.DeleteCeiling;
import dev.flotilla.sql.resource.Restriction;
import dev.flotilla.wire.shard.WriteKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the open transaction has done and not undone. SQLite's own count keeps the rows that a
 * savepoint rolled back, so the savepoints are followed here.
 */
public final class TransactionTally {
  /**
   * The effect of some statements.
   *
   * @param own what they did themselves, and the triggers of all but DELETE and DROP
   * @param ofDeletes what the triggers of a DELETE or DROP did, if more than delete
   */
  public record Effect(long rowsWritten, Change own, Change ofDeletes, TableChanges tables) {
    public static final Effect NONE = new Effect(0, Change.NONE, Change.NONE);
    public static final Effect FAILED = new Effect(0, Change.FAILED, Change.NONE);

    public Effect(long rowsWritten, Change own, Change ofDeletes) {
      this(rowsWritten, own, ofDeletes, TableChanges.NONE);
    }

    public Effect plus(Effect other) {
      return new Effect(
          rowsWritten + other.rowsWritten,
          max(own, other.own),
          max(ofDeletes, other.ofDeletes),
          tables.plus(other.tables));
    }

    /** A delete that frees pages is let through, whatever its triggers note down. */
    public boolean breaks(Restriction.Kind kind, int pagesAdded) {
      Change forbidden = kind == Restriction.Kind.ONLY_DELETES ? Change.WRITES : Change.ADDS;
      Change judged = pagesAdded < 0 ? own : max(own, ofDeletes);
      return grows(pagesAdded) || judged.compareTo(forbidden) >= 0;
    }

    /**
     * Deleting can take pages: an index's divider may be replaced by a longer one, {@code SET NULL}
     * moves entries, and a full-text index writes down what is gone. That is not growth.
     */
    public boolean grows(int pagesAdded) {
      boolean onlyDeletes = max(own, ofDeletes) == Change.DELETES;
      return pagesAdded > (onlyDeletes ? DeleteCeiling.SPARE_PAGES + rowsWritten : 0);
    }
  }

  /** Each is graver than the one before. */
  public enum Change {
    NONE,
    /** Deletes or drops, with all that foreign keys and virtual tables do about it. */
    DELETES,
    /** A write failed after changing rows, which SQLite has most likely undone. */
    FAILED,
    WRITES,
    /** Adds rows, tables or indexes. */
    ADDS
  }

  private record Savepoint(String name, Effect before, int keysBefore) {}

  private final List<Savepoint> savepoints = new ArrayList<>();
  private final List<WriteKey> keys = new ArrayList<>();
  private Effect total = Effect.NONE;
  private boolean watchedForRollback;
  private boolean saidBegin;

  /** Whether the connection's rollback detector has joined this transaction. */
  public boolean isWatchedForRollback() {
    return watchedForRollback;
  }

  public void setWatchedForRollback() {
    watchedForRollback = true;
  }

  public Effect total() {
    return total;
  }

  public void add(Effect effect) {
    if (!effect.equals(Effect.NONE)) {
      total = total.plus(effect);
    }
  }

  /** What has been done since that total counts as a delete, and its rows as they are. */
  public void pardonSince(Effect before) {
    total =
        new Effect(
            total.rowsWritten, max(before.own, Change.DELETES), before.ofDeletes, total.tables);
  }

  /** All that has been done is judged as a delete's triggers are. */
  public void pardonIfPagesAreFreed() {
    total =
        new Effect(
            total.rowsWritten,
            min(total.own, Change.DELETES),
            max(total.own, total.ofDeletes),
            total.tables);
  }

  /** The keys of the requests that have written, in order. */
  public List<WriteKey> keys() {
    return Collections.unmodifiableList(keys);
  }

  public void onWrite(WriteKey key) {
    if (keys.isEmpty() || !keys.getLast().equals(key)) {
      keys.add(key);
    }
  }

  /** Follows a statement that succeeded. */
  public void follow(Traits statement) {
    switch (statement.kind()) {
      case BEGIN -> saidBegin = true;
      case SAVEPOINT -> savepoints.add(new Savepoint(statement.savepoint(), total, keys.size()));
      case RELEASE -> {
        unwindTo(statement.savepoint());
        savepoints.removeLast();
      }
      case ROLLBACK_TO -> {
        Savepoint savepoint = unwindTo(statement.savepoint());
        total = savepoint.before();
        keys.subList(savepoint.keysBefore(), keys.size()).clear();
      }
      default -> {}
    }
  }

  public boolean hasSavepoint() {
    return !savepoints.isEmpty();
  }

  /** The statements that open a transaction with the same savepoints as this one. */
  public List<String> openingStatements() {
    return Stream.concat(
            saidBegin ? Stream.of("BEGIN") : Stream.empty(),
            savepoints.stream().map(it -> "SAVEPOINT \"" + it.name().replace("\"", "\"\"") + '"'))
        .toList();
  }

  private Savepoint unwindTo(String name) {
    while (!savepoints.getLast().name().equals(name)) {
      savepoints.removeLast();
    }
    return savepoints.getLast();
  }

  public void reset() {
    total = Effect.NONE;
    if (!savepoints.isEmpty()) {
      savepoints.clear();
    }
    keys.clear();
    watchedForRollback = false;
    saidBegin = false;
  }
}
