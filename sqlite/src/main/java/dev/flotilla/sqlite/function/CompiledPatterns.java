package dev.flotilla.sqlite.function;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.math.LongMath;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;

/** Compiles regular expressions for RE2, whose time to match is linear, and keeps the latest. */
final class CompiledPatterns {
  /** The same as for {@code LIKE}. */
  static final int MAX_LENGTH = 1024;

  /** RE2 writes each repetition out, and sets no limit on the result. */
  private static final int MAX_SIZE = 20_000;

  /** A count of repetitions. The first group matches if it may apply to more than one character. */
  private static final Pattern COUNT =
      Pattern.compile("(\\)|\\\\E)?\\{(\\d{1,9})(?:,(\\d{0,9}))?\\}");

  /** A matcher keeps every group's place for each instruction, and a pattern keeps its matchers. */
  private static final Cache<String, Pattern> LATEST =
      CacheBuilder.newBuilder()
          .maximumWeight(400_000)
          .<String, Pattern>weigher(
              (_, pattern) -> pattern.programSize() * (1 + pattern.groupCount()))
          .build();

  private CompiledPatterns() {}

  static Matcher matcher(Operands given, String expression, String text) {
    Pattern pattern = LATEST.getIfPresent(expression);
    if (pattern == null) {
      pattern = compile(given, expression);
      LATEST.put(expression, pattern);
    }
    return pattern.matcher(new WatchedText(text, given.arguments(), pattern.programSize()));
  }

  private static Pattern compile(Operands given, String expression) {
    if (expression.length() > MAX_LENGTH) {
      throw given.error("the limit on a pattern is " + MAX_LENGTH + " characters");
    }
    if (sizeBound(expression) > MAX_SIZE) {
      throw given.error(
          "the limit on a pattern, with its repetitions written out, is "
              + MAX_SIZE
              + " characters");
    }
    given.arguments().beforeLongWork();
    try {
      return Pattern.compile(expression);
    } catch (PatternSyntaxException e) {
      throw given.error(e.getDescription() + ": " + e.getPattern());
    }
  }

  /** It needs no parser, because it takes a repeated group to hold all that comes before it. */
  private static long sizeBound(String expression) {
    long size = 0;
    int read = 0;
    for (Matcher count = COUNT.matcher(expression); count.find(); read = count.end()) {
      String most = count.group(3);
      long times =
          Math.max(1, Long.parseLong(most == null || most.isEmpty() ? count.group(2) : most));
      size = LongMath.saturatedAdd(size, count.start() - read + 1);
      size =
          count.group(1) == null
              ? LongMath.saturatedAdd(size, times)
              : LongMath.saturatedMultiply(size, times);
    }
    return LongMath.saturatedAdd(size, expression.length() - read);
  }
}
