package dev.flotilla.sql.text;

/**
 * Follows SQL of any length, a character or a byte at a time, and knows whether it is in quotes. It
 * is for scripts whose lines may end in CR, so that ends a {@code --} comment too.
 */
public final class QuoteTracker {
  private static final int NONE = -1;
  private static final int LINE_COMMENT = -2;
  private static final int BLOCK_COMMENT = -3;

  /** The character that closes the open quote, or one of the above. */
  private int closer = NONE;

  private int previous = NONE;

  private boolean returnEndsLine = true;

  /** One for which only LF ends a {@code --} comment. */
  public static QuoteTracker asInSqlite() {
    QuoteTracker tracker = new QuoteTracker();
    tracker.returnEndsLine = false;
    return tracker;
  }

  /** Whether it is neither in quotes nor in a comment. */
  public boolean isOutside() {
    return closer == NONE;
  }

  public boolean isInQuotes() {
    return closer >= 0;
  }

  public void accept(int next) {
    int before = closer;
    closer =
        switch (before) {
          case NONE -> openedBy(next);
          case LINE_COMMENT -> next == '\n' || (next == '\r' && returnEndsLine) ? NONE : before;
          case BLOCK_COMMENT -> previous == '*' && next == '/' ? NONE : before;
          default -> next == before ? NONE : before;
        };
    previous = closer == before ? next : NONE;
  }

  private int openedBy(int next) {
    return switch (next) {
      case '\'', '"', '`' -> next;
      case '[' -> ']';
      case '-' -> previous == '-' ? LINE_COMMENT : NONE;
      case '*' -> previous == '/' ? BLOCK_COMMENT : NONE;
      default -> NONE;
    };
  }
}
