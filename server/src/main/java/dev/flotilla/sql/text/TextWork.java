package dev.flotilla.sql.text;

import org.jspecify.annotations.Nullable;

/**
 * Holds a thread's work on a tenant's schema or SQL to the time and memory of the request or the
 * transfer that it serves. SQLite's callbacks do that for SQLite, and see none of this work.
 *
 * <p>The work is charged for the largest {@link TextTally} that it has made, until it leaves. So
 * nothing has to be given back, and reading a schema a thousand times costs no more than once.
 */
public final class TextWork {
  /** Each method refuses by throwing. */
  public interface Bounds {
    void checkTime();

    /** The work needs this much in all, from now until it ends. */
    void reserve(long bytes);
  }

  /** A few structures are alive at once, and each is copied as it grows or is put to use. */
  private static final int COPIES = 4;

  private static final int CHARS_PER_CHECK = 256 << 10;

  /** The least that any step costs. */
  private static final int STEP_CHARS = 64;

  private static final ThreadLocal<TextWork> CURRENT = ThreadLocal.withInitial(TextWork::new);

  private @Nullable Bounds bounds;
  private long uncheckedChars;

  private TextWork() {}

  public static TextWork current() {
    return CURRENT.get();
  }

  /** Gives the bounds that these replace, which the caller must put back. Null is none. */
  public @Nullable Bounds keepTo(@Nullable Bounds next) {
    Bounds previous = bounds;
    bounds = next;
    uncheckedChars = 0;
    return previous;
  }

  /** Call it in any loop that the tenant can lengthen, unless that reads tokens or runs SQL. */
  public void step(long chars) {
    uncheckedChars += STEP_CHARS + chars;
    if (bounds != null && uncheckedChars > CHARS_PER_CHECK) {
      uncheckedChars = 0;
      bounds.checkTime();
    }
  }

  void hold(long bytes) {
    if (bounds != null) {
      bounds.reserve(COPIES * bytes);
    }
  }
}
