package dev.flotilla.edge;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import dev.flotilla.runtime.Failure.Code;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;

/**
 * Where an operator lets edges fetch sign-in providers' keys from. A tenant chooses the URL, so by
 * default there is no such place.
 *
 * @param origins each is {@code public}, for HTTPS on port 443 at any public address, or one origin
 *     such as {@code https://id.internal:8443}, which may have any address
 */
public record JwksOrigins(List<String> origins) {
  public static final JwksOrigins NONE = new JwksOrigins(List.of());

  private static final String PUBLIC = "public";
  private static final int HTTP_PORT = 80;
  private static final int HTTPS_PORT = 443;

  /** A URL that may be fetched. Unless the operator has named it, only from a public address. */
  public record Place(String host, int port, boolean isSecure, String target, boolean isNamed) {}

  public JwksOrigins {
    for (String origin : origins) {
      checkArgument(
          origin.equals(PUBLIC) || origin.matches("https?://[^/?#@A-Z]+"),
          "jwks_origins takes \"public\" and origins such as https://id.example.com, and not"
              + " \"%s\"",
          origin);
    }
  }

  /** Throws {@code BAD_REQUEST} unless the URL may be fetched. */
  public Place check(String url) {
    URI uri = parse(url);
    boolean isSecure = "https".equals(uri.getScheme());
    int port = uri.getPort() >= 0 ? uri.getPort() : isSecure ? HTTPS_PORT : HTTP_PORT;
    boolean isNamed =
        origins.contains(uri.getScheme() + "://" + Ascii.toLowerCase(uri.getRawAuthority()));
    if (!isNamed && !origins.contains(PUBLIC)) {
      throw Code.BAD_REQUEST.because(
          "this fleet fetches no keys from there; give \"jwks\" in place of \"jwks_url\", or ask"
              + " the operator to set jwks_origins");
    }
    if (!isNamed && !(isSecure && port == HTTPS_PORT)) {
      throw Code.BAD_REQUEST.because("\"jwks_url\" must be HTTPS, on port 443");
    }
    String target =
        (uri.getRawPath().isEmpty() ? "/" : uri.getRawPath())
            + (uri.getRawQuery() == null ? "" : "?" + uri.getRawQuery());
    return new Place(uri.getHost(), port, isSecure, target, isNamed);
  }

  private static URI parse(String url) {
    try {
      URI uri = new URI(new URI(url).toASCIIString());
      if (uri.getHost() != null && uri.getRawUserInfo() == null && uri.getRawFragment() == null) {
        return uri;
      }
    } catch (URISyntaxException _) {
      // It is refused below.
    }
    throw Code.BAD_REQUEST.because(
        "\"jwks_url\" must be a URL with a host, and no user or fragment");
  }
}
