package dev.flotilla.sqlite.function;

import com.google.re2j.Matcher;
import org.jspecify.annotations.Nullable;

/** The operator {@code REGEXP}, and the functions that search and replace by a pattern. */
final class RegularExpressions {
  private RegularExpressions() {}

  static void addTo(FunctionList list) {
    // SQLite passes the operator's right side first.
    list.scalar(
        "regexp", 2, given -> CompiledPatterns.matcher(given, given.text(0), given.text(1)).find());
    list.scalar("regexp_like", 2, given -> matcher(given).find());
    list.scalar("regexp_substr", 2, RegularExpressions::capture);
    list.scalarWithOption("regexp_capture", 2, RegularExpressions::capture);
    list.scalar("regexp_replace", 3, RegularExpressions::replace);
  }

  private static Matcher matcher(Operands given) {
    return CompiledPatterns.matcher(given, given.text(1), given.text(0));
  }

  private static @Nullable String capture(Operands given) {
    int group = given.integerOr(2, 0);
    Matcher matcher = matcher(given);
    return group >= 0 && group <= matcher.groupCount() && matcher.find()
        ? matcher.group(group)
        : null;
  }

  private static String replace(Operands given) {
    Matcher matcher = matcher(given);
    Replacement replacement = new Replacement(given, matcher.pattern());
    String text = given.text(0);
    BoundedText result = new BoundedText(given);
    int copied = 0;
    for (int from = 0;
        from <= text.length() && matcher.find(from);
        from = nextStart(text, matcher)) {
      result.append(text.substring(copied, matcher.start()));
      replacement.appendTo(result, matcher);
      copied = matcher.end();
    }
    return result.append(text.substring(copied)).toString();
  }

  /** After an empty match, the matcher itself would go on in the middle of a surrogate pair. */
  private static int nextStart(String text, Matcher match) {
    int end = match.end();
    if (end > match.start()) {
      return end;
    }
    return end < text.length() ? text.offsetByCodePoints(end, 1) : end + 1;
  }
}
