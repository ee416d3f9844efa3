package dev.flotilla.auth;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;

/** The operator's secret. */
public final class AdminToken {
  private final byte[] secret;

  public AdminToken(String secret) {
    checkArgument(!secret.isEmpty(), "the admin token must not be empty");
    this.secret = secret.getBytes(UTF_8);
  }

  /** Takes a time that depends only on the length of {@code token}. */
  public boolean matches(String token) {
    return MessageDigest.isEqual(token.getBytes(UTF_8), secret);
  }
}
