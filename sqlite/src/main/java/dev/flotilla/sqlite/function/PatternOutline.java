package dev.flotilla.sqlite.function;

import static java.util.Objects.requireNonNull;

import com.google.re2j.Pattern;
import com.ibm.icu.text.UnicodeSet;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A pattern in which a short placeholder stands for each set of characters. The sets take their
 * places in the compiled program, through fields that RE2/J does not publish. They cannot be
 * spelled out, since its parser's time grows with the square of the text, and {@code \pL} has 700
 * ranges.
 */
final class PatternOutline {
  /** A placeholder is a range of surrogates from this one, whose length tells which set it is. */
  private static final int PLACEHOLDERS = Character.MIN_SURROGATE;

  private static final Field ENGINE = field("Pattern", "re2");
  private static final Field PROGRAM = field("RE2", "prog");
  private static final Field INSTRUCTIONS = field("Prog", "inst");
  private static final Field RANGES = field("Inst", "runes");

  private final StringBuilder text = new StringBuilder();

  /** Each has the first and the last code point of every range. */
  private final List<int[]> sets = new ArrayList<>();

  /** Equal sets have one placeholder, so that alternatives can share a start. */
  private final Map<UnicodeSet, Integer> numbers = new HashMap<>();

  /** The syntax must have no class in brackets, which could be taken for a placeholder. */
  void addSyntax(String syntax) {
    text.append(syntax);
  }

  void addSet(UnicodeSet set) {
    if (numbers.putIfAbsent(set, sets.size() + 1) == null) {
      sets.add(
          set.rangeStream()
              .flatMapToInt(range -> IntStream.of(range.codepoint, range.codepointEnd))
              .toArray());
    }
    int last = PLACEHOLDERS + requireNonNull(numbers.get(set));
    text.append("[%s-%s]".formatted(escape(PLACEHOLDERS), escape(last)));
  }

  static String escape(int point) {
    return "\\x{" + Integer.toHexString(point) + "}";
  }

  int rangeCount() {
    return sets.stream().mapToInt(set -> set.length / 2).sum();
  }

  Pattern compile() {
    Pattern pattern = Pattern.compile(text.toString());
    try {
      for (Object instruction : (Object[]) INSTRUCTIONS.get(PROGRAM.get(ENGINE.get(pattern)))) {
        if (instruction != null
            && RANGES.get(instruction) instanceof int[] ranges
            && ranges.length == 2
            && ranges[0] == PLACEHOLDERS) {
          RANGES.set(instruction, sets.get(ranges[1] - PLACEHOLDERS - 1));
        }
      }
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot reach RE2/J's program", e);
    }
    return pattern;
  }

  private static Field field(String type, String name) {
    try {
      Field field = Class.forName("com.google.re2j." + type).getDeclaredField(name);
      field.setAccessible(true);
      return field;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("RE2/J has no field " + type + "." + name, e);
    }
  }
}
