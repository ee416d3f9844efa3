package dev.flotilla.runtime;

import com.google.common.base.Ascii;
import java.math.BigDecimal;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads sizes as Turso's API takes them: bytes, or a number with a unit such as 256mb or 1.5 GiB.
 */
public final class ByteCounts {
  /** The units' first letters, smallest first. */
  public static final String PREFIXES = "KMGTP";

  private static final Pattern SIZE =
      Pattern.compile("(\\d{1,18}(?:\\.\\d{1,9})?) ?(?:([" + PREFIXES + "])(I?))?B?");

  private ByteCounts() {}

  /** Empty if the text is no size. One that no long can hold gives the largest. */
  public static OptionalLong parse(String text) {
    Matcher parts = SIZE.matcher(Ascii.toUpperCase(text));
    if (!parts.matches()) {
      return OptionalLong.empty();
    }
    BigDecimal bytes = new BigDecimal(parts.group(1));
    if (parts.group(2) != null) {
      int power = PREFIXES.indexOf(parts.group(2)) + 1;
      bytes = bytes.multiply(BigDecimal.valueOf(parts.group(3).isEmpty() ? 1000 : 1024).pow(power));
    }
    return OptionalLong.of(bytes.min(BigDecimal.valueOf(Long.MAX_VALUE)).longValue());
  }
}
