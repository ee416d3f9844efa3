package dev.flotilla.job;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** How a job's id is spelled for clients. */
public final class JobKeys {
  private static final Pattern ID = Pattern.compile("[0-9a-f]{16}");

  private JobKeys() {}

  public static String text(long id) {
    return HexFormat.of().toHexDigits(id);
  }

  /** Throws {@code NOT_FOUND} for text that is no job's id. */
  public static long parse(String text) {
    if (!ID.matcher(text).matches()) {
      throw notFound();
    }
    return HexFormat.fromHexDigitsToLong(text);
  }

  public static Failure notFound() {
    return Code.NOT_FOUND.because("the job does not exist");
  }
}
