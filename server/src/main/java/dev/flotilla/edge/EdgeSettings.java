package dev.flotilla.edge;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.List;

/**
 * What an operator sets for an edge.
 *
 * @param tokenSecrets the first signs tokens and all verify them; the same on every edge
 * @param publicUrl where clients reach this edge, or empty to take it from each request
 * @param domain databases are also served at {@code {name}--{org}.{domain}}, unless it is empty
 */
public record EdgeSettings(
    String adminToken, List<String> tokenSecrets, String publicUrl, String domain) {
  public EdgeSettings {
    tokenSecrets = List.copyOf(tokenSecrets);
    publicUrl = CharMatcher.is('/').trimTrailingFrom(publicUrl);
    domain = Ascii.toLowerCase(domain);
  }

  /** Leaves the secrets out. */
  @Override
  public String toString() {
    return "EdgeSettings[publicUrl=" + publicUrl + ", domain=" + domain + "]";
  }
}
