package dev.flotilla.job;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** How a job's id is spelled: for clients, and as the idempotency key of its commits. */
public final class JobKeys {
  /** A client's key reaches hosts as a hash in hexadecimal, so none begins like this. */
  private static final String PREFIX = "job:";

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

  static Failure notFound() {
    return Code.NOT_FOUND.because("the job does not exist");
  }

  public static String ofCommit(long id) {
    return PREFIX + text(id);
  }

  public static boolean isOfCommit(String idempotencyKey) {
    return idempotencyKey.startsWith(PREFIX);
  }

  public static long idInCommit(String idempotencyKey) {
    return parse(idempotencyKey.substring(PREFIX.length()));
  }
}
