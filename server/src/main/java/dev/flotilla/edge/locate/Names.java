package dev.flotilla.edge.locate;

import com.google.common.base.CharMatcher;
import dev.flotilla.runtime.Failure.Code;

/** The rule for the names of organizations, groups and databases. */
public final class Names {
  private static final int MAX_LENGTH = 64;
  private static final CharMatcher ALLOWED =
      CharMatcher.inRange('a', 'z')
          .or(CharMatcher.inRange('0', '9'))
          .or(CharMatcher.is('-'))
          .precomputed();

  private Names() {}

  /** Gives {@code name} back, or throws a {@code BAD_REQUEST} that calls it {@code what}. */
  public static String check(String what, String name) {
    if (name.isEmpty() || name.length() > MAX_LENGTH || !ALLOWED.matchesAllOf(name)) {
      throw Code.BAD_REQUEST.because(
          "%s must be 1 to %s lower-case letters, digits and dashes".formatted(what, MAX_LENGTH));
    }
    return name;
  }
}
