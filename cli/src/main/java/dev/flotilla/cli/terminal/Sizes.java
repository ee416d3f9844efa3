package dev.flotilla.cli.terminal;

import static dev.flotilla.runtime.ByteCounts.PREFIXES;

import com.fasterxml.jackson.databind.JsonNode;
import dev.flotilla.runtime.ByteCounts;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Numbers of bytes as people write them: 4096, 500MB or 1.5GiB. */
public final class Sizes implements ITypeConverter<Long> {
  private static final String NONE = "none";

  @Override
  public Long convert(String text) {
    return parse(text);
  }

  public static long parse(String text) {
    long bytes =
        ByteCounts.parse(text)
            .orElseThrow(() ->
                new TypeConversionException("'" + text + "' is not a size, such as 500MB or 2GiB"));
    if (bytes == Long.MAX_VALUE) {
      throw new TypeConversionException("'" + text + "' is too large");
    }
    return bytes;
  }

  /** A size, or null for "none". */
  public static @Nullable Long parseLimit(String text) {
    return text.equals(NONE) ? null : parse(text);
  }

  public static String formatLimit(JsonNode bytes) {
    return bytes.isNumber() ? format(bytes.asLong()) : NONE;
  }

  public static String format(long bytes) {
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
