package dev.flotilla.sqlite.action;

import java.util.Arrays;

/** What a statement is about to do, as SQLite's authorizer reports it. */
public enum Action {
  CREATE_INDEX(1),
  /** An ordinary or a virtual table. */
  CREATE_TABLE(2, 29),
  /** Anything temporary. */
  CREATE_TEMPORARY(3, 4, 5, 6),
  /** Any other change of the schema. */
  MAINTAIN(7, 8, 26, 27),
  ANALYZE(28),
  DROP(10, 11, 12, 13, 14, 15, 16, 17, 30),
  INSERT(18),
  UPDATE(23),
  DELETE(9),
  /** A column of a table. It comes with the table alone, as there are so many. */
  READ(20),
  PRAGMA(19),
  TRANSACTION(22),
  SAVEPOINT(32),
  /** Attaching or detaching. */
  ATTACH(24, 25),
  FUNCTION(31),
  /** Comes before each INSERT, UPDATE or DELETE that is a trigger's. SQLite has no such code. */
  TRIGGERED_WRITE,
  OTHER;

  private static final Action[] BY_CODE = new Action[64];

  static {
    Arrays.fill(BY_CODE, OTHER);
    for (Action action : values()) {
      for (int code : action.codes) {
        BY_CODE[code] = action;
      }
    }
  }

  @SuppressWarnings("ImmutableEnumChecker") // Never written, and never handed out.
  private final int[] codes;

  Action(int... codes) {
    this.codes = codes;
  }

  public static Action of(int code) {
    return BY_CODE[code];
  }
}
