package dev.flotilla.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Numbers of bytes as people write them: 4096, 500MB or 1.5GiB. */
final class Sizes implements ITypeConverter<Long> {
  private static final String NONE = "none";
  private static final String PREFIXES = "KMGTP";
  private static final Pattern SIZE =
      Pattern.compile("([0-9]+(?:\\.[0-9]+)?) ?(?:([" + PREFIXES + "])(I)?)?B?");

  @Override
  public Long convert(String text) {
    return parse(text);
  }

  static long parse(String text) {
    Matcher size = SIZE.matcher(text.toUpperCase(Locale.ROOT));
    if (!size.matches()) {
      throw new TypeConversionException("'" + text + "' is not a size, such as 500MB or 2GiB");
    }
    int power = size.group(2) == null ? 0 : PREFIXES.indexOf(size.group(2)) + 1;
    BigDecimal unit = BigDecimal.valueOf(size.group(3) == null ? 1000 : 1024).pow(power);
    BigDecimal bytes = new BigDecimal(size.group(1)).multiply(unit);
    if (bytes.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) > 0) {
      throw new TypeConversionException("'" + text + "' is too large");
    }
    return bytes.longValue();
  }

  /** A size, or null for "none". */
  static @Nullable Long parseLimit(String text) {
    return text.equals(NONE) ? null : parse(text);
  }

  static String formatLimit(JsonNode bytes) {
    return bytes.isNumber() ? format(bytes.asLong()) : NONE;
  }

  static String format(long bytes) {
    int power = 0;
    double scaled = (double) bytes;
    for (; scaled >= 1000 && power < PREFIXES.length(); power++) {
      scaled /= 1000;
    }
    return power == 0
        ? bytes + " B"
        : String.format(Locale.ROOT, "%.1f %cB", scaled, PREFIXES.charAt(power - 1));
  }
}
