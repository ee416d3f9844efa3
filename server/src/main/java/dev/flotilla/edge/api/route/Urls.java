package dev.flotilla.edge.api.route;

import com.google.common.base.Ascii;
import com.google.common.net.InternetDomainName;
import dev.flotilla.edge.EdgeSettings;
import dev.flotilla.edge.http.RequestHead;
import dev.flotilla.edge.query.Address;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.List;
import java.util.Optional;

/** The two forms of a database's URL: by path, and by host name if there is a domain. */
public final class Urls {
  private static final String SEPARATOR = "--";

  private final EdgeSettings settings;
  private final String domainSuffix;

  public Urls(EdgeSettings settings) {
    this.settings = settings;
    this.domainSuffix = "." + settings.domain();
  }

  /** The URL to give the sender of {@code request}. */
  public String of(RequestHead request, String slug, String name) {
    String edge =
        settings.publicUrl().isEmpty()
            ? "http://" + request.header(HttpHeaderNames.HOST)
            : settings.publicUrl();
    String host = name + SEPARATOR + slug + domainSuffix;
    // Clients take a label that starts with "xn--" for Punycode, and refuse it if it is not.
    if (settings.domain().isEmpty()
        || host.startsWith("xn--")
        || !InternetDomainName.isValid(host)) {
      return edge + "/db/" + slug + "/" + name + "/";
    }
    String authority = withoutScheme(edge);
    String scheme = edge.substring(0, edge.length() - authority.length());
    String port = authority.substring(withoutPort(authority).length());
    return scheme + host + port;
  }

  /**
   * The scheme and authority by which the sender of {@code request} has come here, if that is sure.
   * A proxy may have ended TLS and left no trace, so plain HTTP is sure only at a port that the
   * public URL names, or with no public URL at our own address.
   *
   * @param isUntouched whether the request is as its client writes it. A proxy often puts our own
   *     address in place of the host that the client named.
   */
  public Optional<String> originOf(RequestHead request, boolean isUntouched) {
    String host = request.header(HttpHeaderNames.HOST);
    String edge = settings.publicUrl();
    boolean isSecure = edge.startsWith("https://");
    if (edge.isEmpty()) {
      return isUntouched && request.namesOwnAddress()
          ? Optional.of("http://" + host)
          : Optional.empty();
    }
    String authority = withoutScheme(edge);
    String name = withoutPort(fromHost(request).name().isEmpty() ? authority : host);
    String port = authority.substring(withoutPort(authority).length());
    return Ascii.equalsIgnoreCase(host, name + port) && (isSecure || !port.isEmpty())
        ? Optional.of((isSecure ? "https://" : "http://") + host)
        : Optional.empty();
  }

  /** Whether a request's host can name its database. */
  public boolean usesHosts() {
    return !settings.domain().isEmpty();
  }

  public static String withoutScheme(String url) {
    return url.substring(url.indexOf("://") + "://".length());
  }

  /**
   * The database that {@code request} names, if {@code base} is the path of one. Clients drop the
   * last segment of a URL that has no final slash, so the name may be missing.
   */
  public Optional<Address> parse(RequestHead request, List<String> base) {
    if (base.isEmpty()) {
      return Optional.of(fromHost(request));
    }
    if (!base.getFirst().equals("db") || base.size() < 2 || base.size() > 3) {
      return Optional.empty();
    }
    return Optional.of(new Address(base.get(1), base.size() == 3 ? base.get(2) : ""));
  }

  /** A slug has no two dashes in a row and starts with none, so the last two are the separator. */
  private Address fromHost(RequestHead request) {
    String name = Ascii.toLowerCase(withoutPort(request.header(HttpHeaderNames.HOST)));
    String host = name.endsWith(".") ? name.substring(0, name.length() - 1) : name;
    if (!settings.domain().isEmpty() && host.endsWith(domainSuffix)) {
      String label = host.substring(0, host.length() - domainSuffix.length());
      int split = label.lastIndexOf(SEPARATOR);
      if (split > 0) {
        return new Address(label.substring(split + SEPARATOR.length()), label.substring(0, split));
      }
    }
    return new Address("", "");
  }

  private static String withoutPort(String authority) {
    int colon = authority.lastIndexOf(':');
    return colon > authority.lastIndexOf(']') ? authority.substring(0, colon) : authority;
  }
}
