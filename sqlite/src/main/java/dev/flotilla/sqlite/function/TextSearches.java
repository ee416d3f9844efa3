package dev.flotilla.sqlite.function;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.re2j.Pattern;
import java.util.List;
import java.util.stream.Collectors;

/** Looks for one text in another. */
final class TextSearches {
  /** The worst search then takes a few seconds. */
  private static final long MAX_PRODUCT = 1L << 32;

  private TextSearches() {}

  static void addTo(FunctionList list) {
    list.scalar("text_has_prefix starts_with", 2, given -> given.text(0).startsWith(given.text(1)));
    list.scalar("text_has_suffix", 2, given -> given.text(0).endsWith(given.text(1)));
    list.scalar("text_contains", 2, given -> given.text(0).contains(sought(given)));
    list.scalar(
        "text_index strpos", 2, given -> position(given, given.text(0).indexOf(sought(given))));
    list.scalar("text_last_index", 2, TextSearches::lastPosition);
    list.scalar("text_count", 2, given -> Iterables.size(parts(given, Integer.MAX_VALUE)) - 1);
    list.scalar("text_split split_part", 3, TextSearches::part);
    list.scalarWithOption("text_replace", 3, TextSearches::replace);
    list.scalar("text_like", 2, TextSearches::like);
  }

  private static String sought(Operands given) {
    given.beforeComparing(given.size(0), given.size(1), MAX_PRODUCT);
    return given.text(1);
  }

  private static int position(Operands given, int index) {
    return index < 0 ? 0 : given.text(0).codePointCount(0, index) + 1;
  }

  /** The empty text is found at the last character, as on Turso. */
  private static int lastPosition(Operands given) {
    return position(given, given.text(0).lastIndexOf(sought(given))) - (given.size(1) == 0 ? 1 : 0);
  }

  /** What lies between the matches. The empty text matches nowhere. */
  private static Iterable<String> parts(Operands given, int mostParts) {
    String separator = sought(given);
    return separator.isEmpty()
        ? List.of(given.text(0))
        : Splitter.on(separator).limit(mostParts).split(given.text(0));
  }

  private static String part(Operands given) {
    int number = given.integer(2);
    if (number == 0) {
      throw given.error("parts are counted from 1, or from -1 at the end");
    }
    Iterable<String> parts = parts(given, Integer.MAX_VALUE);
    int index = number > 0 ? number - 1 : Iterables.size(parts) + number;
    return index < 0 ? "" : Streams.stream(parts).skip(index).findFirst().orElse("");
  }

  private static String replace(Operands given) {
    int mostParts = given.count() > 3 ? Math.max(given.integer(3), 0) + 1 : Integer.MAX_VALUE;
    String replacement = given.text(2);
    BoundedText result = new BoundedText(given);
    String between = "";
    for (String part : parts(given, mostParts)) {
      result.append(between).append(part);
      between = replacement;
    }
    return result.toString();
  }

  private static boolean like(Operands given) {
    String expression =
        TextEdits.foldCase(given.text(0))
            .codePoints()
            .limit(CompiledPatterns.MAX_LENGTH)
            .mapToObj(point ->
                switch (point) {
                  case '%' -> ".*";
                  case '_' -> ".";
                  default -> Pattern.quote(Character.toString(point));
                })
            .collect(Collectors.joining("", "(?s)", ""));
    return CompiledPatterns.matcher(given, expression, TextEdits.foldCase(given.text(1))).matches();
  }
}
