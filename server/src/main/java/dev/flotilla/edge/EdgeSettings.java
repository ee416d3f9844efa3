package dev.flotilla.edge;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.security.MessageDigest;
import java.util.List;
import java.util.stream.Stream;

/**
 * What an operator sets for an edge.
 *
 * @param tokenSecrets the first signs tokens and all verify them; the same on every edge
 * @param nodeSecret only so that the edge can keep it off the audit list
 * @param publicUrl where clients reach this edge, or empty to take it from each request
 * @param domain databases are also served at {@code {name}--{org}.{domain}}, unless it is empty
 */
public record EdgeSettings(
    String adminToken,
    List<String> tokenSecrets,
    String nodeSecret,
    String publicUrl,
    String domain,
    TrustedProxies trustedProxies,
    JwksOrigins jwksOrigins) {
  public EdgeSettings(
      String adminToken,
      List<String> tokenSecrets,
      String nodeSecret,
      String publicUrl,
      String domain) {
    this(
        adminToken,
        tokenSecrets,
        nodeSecret,
        publicUrl,
        domain,
        TrustedProxies.NONE,
        JwksOrigins.NONE);
  }

  public EdgeSettings {
    tokenSecrets = List.copyOf(tokenSecrets);
    publicUrl = CharMatcher.is('/').trimTrailingFrom(publicUrl);
    domain = Ascii.toLowerCase(domain);
  }

  /** Whether {@code text} is the nodes' secret or one for tokens. Its time gives neither away. */
  public boolean isSecret(String text) {
    return Stream.concat(tokenSecrets.stream(), Stream.of(nodeSecret))
        .anyMatch(secret -> MessageDigest.isEqual(text.getBytes(UTF_8), secret.getBytes(UTF_8)));
  }

  /** Leaves the secrets out. */
  @Override
  public String toString() {
    return "EdgeSettings[publicUrl=" + publicUrl + ", domain=" + domain + "]";
  }
}
