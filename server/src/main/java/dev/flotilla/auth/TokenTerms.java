package dev.flotilla.auth;

import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.shard.TableRules;
import java.time.Duration;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The terms on which a token is minted. With no lifetime it never expires, and with no rules it
 * reaches every table.
 *
 * @param foreignKeysOff its streams begin with foreign keys off, as a migration may need
 */
public record TokenTerms(
    boolean readOnly,
    Optional<Duration> lifetime,
    @Nullable TableRules tableRules,
    boolean foreignKeysOff) {
  public static final TokenTerms FULL = new TokenTerms(false, Optional.empty(), null, false);

  private static final Pattern LIFETIME =
      Pattern.compile(
          "(?:(\\d{1,9})w)?(?:(\\d{1,9})d)?(?:(\\d{1,9})h)?(?:(\\d{1,9})m)?(?:(\\d{1,9})s)?");
  private static final long[] UNIT_SECONDS = {7 * 86_400, 86_400, 3_600, 60, 1};

  public TokenTerms {
    if (foreignKeysOff && tableRules != null) {
      // It could leave orphans in tables that its rules do not reach.
      throw Code.BAD_REQUEST.because("a token for tables cannot have foreign_keys=off");
    }
  }

  /** Reads the API's parameters of the same names. */
  public static TokenTerms parse(String authorization, String expiration) {
    boolean readOnly =
        switch (authorization) {
          case "full-access" -> false;
          case "read-only" -> true;
          default ->
              throw Code.BAD_REQUEST.because("authorization must be full-access or read-only");
        };
    return new TokenTerms(readOnly, lifetime(expiration), null, false);
  }

  public TokenTerms limitedTo(TableRules rules) {
    return new TokenTerms(readOnly, lifetime, rules, foreignKeysOff);
  }

  public TokenTerms withForeignKeysOff() {
    return new TokenTerms(readOnly, lifetime, tableRules, true);
  }

  /** Reads an {@code expiration}, which is empty if it says never. */
  public static Optional<Duration> lifetime(String expiration) {
    if (expiration.equals("never")) {
      return Optional.empty();
    }
    Matcher parts = LIFETIME.matcher(expiration);
    long seconds = 0;
    if (parts.matches()) {
      for (int unit = 0; unit < UNIT_SECONDS.length; unit++) {
        String count = parts.group(unit + 1);
        seconds += count == null ? 0 : Long.parseLong(count) * UNIT_SECONDS[unit];
      }
    }
    if (seconds == 0) {
      throw Code.BAD_REQUEST.because(
          "expiration must be never, or a positive duration such as 2w1d30m (units w, d, h, m, s)");
    }
    return Optional.of(Duration.ofSeconds(seconds));
  }
}
