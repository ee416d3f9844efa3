package dev.flotilla.bench.hosts;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;

/** One thing to measure, as the command line names it. The number is a rate or a percentage. */
record Step(Kind kind, int number, int seconds) {
  static final int MINUTE = 60;

  enum Kind {
    RATE,
    SHARE_OF_PEAK,
    FLOOD,
    PEAK,
    LIFECYCLES,
    MEMORY,
    CRASH,
    KILL,
    RETURN,
    PAUSE,
    SLOW,
    UPGRADE
  }

  static final class Parser implements ITypeConverter<Step> {
    private static final Pattern STEP =
        Pattern.compile(
            "(?:(?<word>peak|lifecycles|memory|crash|kill|return|pause|slow|upgrade)|(?<number>[1-9]\\d{0,6})(?<share>%)?|flood=(?<hot>[1-9]\\d{0,6}))(?::(?<seconds>[1-9]\\d{0,5}))?");

    @Override
    public Step convert(String text) {
      Matcher step = STEP.matcher(text);
      checkArgument(step.matches(), "see --help for the steps");
      int seconds =
          step.group("seconds") == null ? MINUTE : Integer.parseInt(step.group("seconds"));
      if (step.group("word") != null) {
        return new Step(Kind.valueOf(step.group("word").toUpperCase(Locale.ROOT)), 0, seconds);
      }
      if (step.group("hot") != null) {
        return new Step(Kind.FLOOD, Integer.parseInt(step.group("hot")), seconds);
      }
      Kind kind = step.group("share") == null ? Kind.RATE : Kind.SHARE_OF_PEAK;
      return new Step(kind, Integer.parseInt(step.group("number")), seconds);
    }
  }
}
