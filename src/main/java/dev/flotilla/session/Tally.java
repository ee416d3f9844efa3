package dev.flotilla.session;

import java.util.ArrayList;
import java.util.List;

/**
 * What the open transaction has done and not undone. SQLite's own count keeps the rows that a
 * savepoint rolled back, so the savepoints are followed here.
 */
final class Tally {
  /**
   * The effect of some statements.
   *
   * @param adds they added rows, tables or indexes
   * @param mayGrow they were not all DELETE and DROP
   */
  record Effect(long rowsWritten, boolean adds, boolean mayGrow) {
    static final Effect NONE = new Effect(0, false, false);

    Effect plus(Effect other) {
      return new Effect(
          rowsWritten + other.rowsWritten, adds || other.adds, mayGrow || other.mayGrow);
    }
  }

  private record Savepoint(String name, Effect before) {}

  private final List<Savepoint> savepoints = new ArrayList<>();
  private Effect total = Effect.NONE;
  private boolean witnessed;

  /** Whether the connection's witness has joined this transaction. */
  boolean isWitnessed() {
    return witnessed;
  }

  void setWitnessed() {
    witnessed = true;
  }

  Effect total() {
    return total;
  }

  void add(Effect effect) {
    total = total.plus(effect);
  }

  /** Follows a statement that succeeded. */
  void follow(Traits statement) {
    switch (statement.kind()) {
      case SAVEPOINT -> savepoints.add(new Savepoint(statement.savepoint(), total));
      case RELEASE -> {
        unwindTo(statement.savepoint());
        savepoints.removeLast();
      }
      case ROLLBACK_TO -> total = unwindTo(statement.savepoint()).before();
      default -> {}
    }
  }

  private Savepoint unwindTo(String name) {
    while (!savepoints.getLast().name().equals(name)) {
      savepoints.removeLast();
    }
    return savepoints.getLast();
  }

  void reset() {
    total = Effect.NONE;
    savepoints.clear();
    witnessed = false;
  }
}
