package dev.flotilla.sqlite.function;

import com.ibm.icu.lang.UCharacter;
import dev.flotilla.sqlite.ScalarFunction;
import dev.flotilla.sqlite.Statement;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes new text from old: joined, trimmed, translated or in another case. */
final class TextEdits {
  private static final int DROPPED = -1;
  private static final int HEAP_PER_MAPPING = 72;

  private TextEdits() {}

  static void addTo(FunctionList list) {
    list.scalarOfNulls("text_concat", ScalarFunction.ANY_ARGUMENTS, given -> join(given, "", 0));
    list.scalarOfNulls("text_join", ScalarFunction.ANY_ARGUMENTS, TextEdits::joinWithFirst);
    list.scalar(
        "text_repeat repeat",
        2,
        given ->
            new BoundedText(given).repeat(given.text(0), Math.max(given.integer(1), 0)).toString());
    list.scalar(
        "text_reverse reverse", 1, given -> new StringBuilder(given.text(0)).reverse().toString());
    list.scalarWithOption("text_ltrim", 1, given -> trimStart(given, given.text(0)));
    list.scalarWithOption("text_rtrim", 1, given -> trimEnd(given, given.text(0)));
    list.scalarWithOption(
        "text_trim btrim", 1, given -> trimStart(given, trimEnd(given, given.text(0))));
    list.scalar("text_translate translate", 3, TextEdits::translate);
    list.scalar("text_upper", 1, given -> map(given.text(0), UCharacter::toUpperCase));
    list.scalar("text_lower", 1, given -> map(given.text(0), UCharacter::toLowerCase));
    list.scalar("text_casefold", 1, given -> foldCase(given.text(0)));
    list.scalar("text_title", 1, given -> title(given.text(0)));
  }

  static String foldCase(String text) {
    return map(text, point -> UCharacter.foldCase(point, /* defaultmapping= */ true));
  }

  private static String map(String text, IntUnaryOperator mapping) {
    return collect(text.codePoints().map(mapping));
  }

  private static String collect(IntStream points) {
    return points
        .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
        .toString();
  }

  private static @Nullable String joinWithFirst(Operands given) {
    if (given.count() < 2) {
      throw given.error("it needs a separator and at least one value");
    }
    return given.arguments().type(0) == Statement.Type.NULL ? null : join(given, given.text(0), 1);
  }

  private static String join(Operands given, String separator, int first) {
    BoundedText result = new BoundedText(given);
    String between = "";
    for (int position = first; position < given.count(); position++) {
      if (given.arguments().type(position) != Statement.Type.NULL) {
        result.append(between).append(given.text(position));
        between = separator;
      }
    }
    return result.toString();
  }

  private static String trimStart(Operands given, String text) {
    BitSet trimmed =
        given.textOr(1, " ").codePoints().collect(BitSet::new, BitSet::set, BitSet::or);
    return collect(text.codePoints().dropWhile(trimmed::get));
  }

  private static String trimEnd(Operands given, String text) {
    String reversed = trimStart(given, new StringBuilder(text).reverse().toString());
    return new StringBuilder(reversed).reverse().toString();
  }

  private static String translate(Operands given) {
    given
        .arguments()
        .beforeHolding(HEAP_PER_MAPPING * Math.min(given.size(1), Character.MAX_CODE_POINT));
    Map<Integer, Integer> mapping = new HashMap<>();
    PrimitiveIterator.OfInt targets = given.text(2).codePoints().iterator();
    given
        .text(1)
        .codePoints()
        .forEach(
            point -> mapping.putIfAbsent(point, targets.hasNext() ? targets.nextInt() : DROPPED));
    return collect(
        given
            .text(0)
            .codePoints()
            .map(point -> mapping.getOrDefault(point, point))
            .filter(point -> point != DROPPED));
  }

  /** A word is a run of letters, digits and underscores. */
  private static String title(String text) {
    StringBuilder result = new StringBuilder();
    boolean inWord = false;
    for (PrimitiveIterator.OfInt points = text.codePoints().iterator(); points.hasNext(); ) {
      int point = points.nextInt();
      result.appendCodePoint(
          inWord ? UCharacter.toLowerCase(point) : UCharacter.toTitleCase(point));
      inWord = UCharacter.isLetterOrDigit(point) || point == '_';
    }
    return result.toString();
  }
}
