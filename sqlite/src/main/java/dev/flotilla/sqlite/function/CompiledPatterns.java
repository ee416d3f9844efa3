package dev.flotilla.sqlite.function;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.math.LongMath;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.flotilla.sqlite.Edition;

/** Compiles regular expressions for RE2, whose time to match is linear, and keeps the latest. */
final class CompiledPatterns {
  /** The same as for {@code LIKE}. */
  static final int MAX_LENGTH = 1024;

  /** RE2 writes each repetition out, and sets no limit on the result. */
  private static final int MAX_SIZE = 20_000;

  /** A count of repetitions. The first group matches if it may apply to more than one character. */
  private static final Pattern COUNT =
      Pattern.compile("(\\)|\\\\E)?\\{(\\d{1,9})(?:,(\\d{0,9}))?\\}");

  private static final int HEAP_PER_WEIGHT = 16;

  private record Source(String expression, Edition edition) {}

  private record Compiled(Pattern pattern, int ranges) {
    /**
     * A matcher keeps every group's place for each instruction, and a pattern keeps its matchers.
     */
    int weight() {
      return pattern.programSize() * (1 + pattern.groupCount()) + ranges;
    }
  }

  private static final Cache<Source, Compiled> LATEST =
      CacheBuilder.newBuilder()
          .maximumWeight(400_000)
          .<Source, Compiled>weigher((_, compiled) -> compiled.weight())
          .build();

  private CompiledPatterns() {}

  static Matcher matcher(Operands given, String expression, String text) {
    Source source = new Source(expression, given.arguments().edition());
    Compiled compiled = LATEST.getIfPresent(source);
    if (compiled == null) {
      compiled = compile(given, expression, source.edition());
      LATEST.put(source, compiled);
      given.arguments().beforeWork(compiled.weight());
    }
    given.arguments().beforeHolding((long) HEAP_PER_WEIGHT * compiled.weight());
    Pattern pattern = compiled.pattern();
    return pattern.matcher(new WatchedText(text, given.arguments(), pattern.programSize()));
  }

  private static Compiled compile(Operands given, String expression, Edition edition) {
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
      PatternReader reader = new PatternReader(expression);
      // The first edition gave no result where it hung, so no index holds one.
      return edition == Edition.FIRST && !reader.hangsLibrary()
          ? new Compiled(Pattern.compile(expression), 0)
          : new Compiled(reader.outline().compile(), reader.outline().rangeCount());
    } catch (PatternSyntaxException e) {
      String part = expression.contains(e.getPattern()) ? e.getPattern() : expression;
      throw given.error(e.getDescription() + ": " + part);
    }
  }

  /**
   * The bound needs no parser, because it takes a repeated group to hold all that comes before it.
   */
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
