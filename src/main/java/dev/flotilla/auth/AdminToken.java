package dev.flotilla.auth;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.flotilla.runtime.Failure.Code;
import java.security.MessageDigest;

/** The operator's secret. */
public final class AdminToken {
  private final byte[] secret;

  public AdminToken(String secret) {
    checkArgument(!secret.isEmpty(), "the admin token must not be empty");
    this.secret = secret.getBytes(UTF_8);
  }

  /** Throws {@code UNAUTHORIZED} for any other token, in a time that depends only on its length. */
  public void check(String token) {
    if (!MessageDigest.isEqual(token.getBytes(UTF_8), secret)) {
      throw Code.UNAUTHORIZED.because("this call needs the admin token");
    }
  }
}
