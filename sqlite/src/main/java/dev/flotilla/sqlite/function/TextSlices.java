package dev.flotilla.sqlite.function;

/** Measures, cuts and pads text. Positions count code points, and start at 1. */
final class TextSlices {
  private TextSlices() {}

  static void addTo(FunctionList list) {
    list.scalar("text_length char_length character_length", 1, given -> length(given.text(0)));
    list.scalar("text_size", 1, given -> given.size(0));
    list.scalar("text_bitsize bit_length", 1, given -> Byte.SIZE * given.size(0));
    list.scalarWithOption("text_substring", 2, TextSlices::substring);
    list.scalarWithOption("text_slice", 2, TextSlices::slice);
    list.scalar("text_left left", 2, TextSlices::left);
    list.scalar("text_right right", 2, TextSlices::right);
    list.scalarWithOption("text_lpad lpad", 2, given -> padding(given) + cutToWidth(given));
    list.scalarWithOption("text_rpad rpad", 2, given -> cutToWidth(given) + padding(given));
  }

  static int length(String text) {
    return text.codePointCount(0, text.length());
  }

  /** The code points from one offset up to another. Either may lie outside the text. */
  private static String between(String text, int from, int until) {
    int length = length(text);
    int first = Math.clamp(from, 0, length);
    int start = text.offsetByCodePoints(0, first);
    return text.substring(
        start, text.offsetByCodePoints(start, Math.clamp(until, first, length) - first));
  }

  private static String substring(Operands given) {
    int from = given.integer(1) - 1;
    if (given.count() == 2) {
      return between(given.text(0), from, Integer.MAX_VALUE);
    }
    if (given.integer(2) < 0) {
      throw given.error("the length must not be negative");
    }
    return between(given.text(0), from, from + given.integer(2));
  }

  private static String slice(Operands given) {
    String text = given.text(0);
    return between(
        text, offset(text, given.integer(1)), offset(text, given.integerOr(2, Integer.MAX_VALUE)));
  }

  /** A negative position counts from the end. */
  private static int offset(String text, int position) {
    return position < 0 ? length(text) + position : position - 1;
  }

  private static String left(Operands given) {
    String text = given.text(0);
    int count = given.integer(1);
    return between(text, 0, count < 0 ? length(text) + count : count);
  }

  private static String right(Operands given) {
    String text = given.text(0);
    int count = given.integer(1);
    return between(text, count < 0 ? -count : length(text) - count, Integer.MAX_VALUE);
  }

  private static String cutToWidth(Operands given) {
    return between(given.text(0), 0, given.integer(1));
  }

  private static String padding(Operands given) {
    int missing = given.integer(1) - length(given.text(0));
    String fill = given.textOr(2, " ");
    if (missing <= 0 || fill.isEmpty()) {
      return "";
    }
    return new BoundedText(given)
        .repeat(fill, missing / length(fill))
        .append(between(fill, 0, missing % length(fill)))
        .toString();
  }
}
