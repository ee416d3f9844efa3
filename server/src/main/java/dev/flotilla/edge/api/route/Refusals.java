package dev.flotilla.edge.api.route;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import java.util.List;
import java.util.regex.Pattern;

/** The words in which a call refuses what it does not understand. */
final class Refusals {
  /** Shorter than any token, so that one which strays into a name is not repeated. */
  private static final Pattern NAME = Pattern.compile("[\\w.-]{1,48}");

  private Refusals() {}

  /** For a {@code kind} of thing, such as a field, that is not among those that are known. */
  static Failure unsupported(String kind, String name, List<String> known) {
    return Code.BAD_REQUEST.because(
        "the %s \"%s\" is not supported here; use %s"
            .formatted(
                kind,
                NAME.matcher(name).matches() ? name : "*",
                known.isEmpty() ? "no " + kind + "s" : "only " + String.join(", ", known)));
  }
}
