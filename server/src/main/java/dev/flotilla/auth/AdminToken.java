package dev.flotilla.auth;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.security.MessageDigest;

/** The operator's secret, of which an edge needs only the digest. */
public final class AdminToken {
  private static final String DIGEST_PREFIX = "sha256:";

  private final byte[] digest;

  /** Takes the token, or its {@link #digest}. */
  public AdminToken(String setting) {
    checkArgument(!setting.isEmpty(), "the admin token must not be empty");
    this.digest = (setting.startsWith(DIGEST_PREFIX) ? setting : digest(setting)).getBytes(UTF_8);
  }

  public static String digest(String token) {
    return DIGEST_PREFIX + Hashing.sha256().hashString(token, UTF_8);
  }

  /** Takes a time that depends only on the length of {@code token}. */
  public boolean matches(String token) {
    return MessageDigest.isEqual(digest(token).getBytes(UTF_8), digest);
  }
}
