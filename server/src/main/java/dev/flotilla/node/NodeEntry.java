package dev.flotilla.node;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.wire.catalog.NodeRecord;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One node in a fleet file.
 *
 * @param host where others reach it; loopback unless it is set
 * @param bind the address that it listens on, if that is not {@code host}
 * @param port for other nodes
 * @param httpPort an edge's API
 * @param publicUrl an edge's URL in answers, if that is not the one that the caller used
 * @param drain it is to leave. Nodes learn that from the catalog, and ignore it in their files.
 */
public record NodeEntry(
    @JsonProperty(required = true) String name,
    @JsonProperty(required = true) String site,
    @JsonProperty(required = true) String region,
    @JsonProperty(required = true) List<Role> roles,
    String host,
    @Nullable String bind,
    @JsonProperty(required = true) int port,
    @JsonProperty(required = true) int metricsPort,
    @Nullable Integer httpPort,
    @Nullable String publicUrl,
    @Nullable Boolean drain) {

  public static final String LOOPBACK = "127.0.0.1";

  public NodeEntry {
    host = requireNonNullElse(host, LOOPBACK);
    for (String label : List.of(name, site, region)) {
      checkArgument(
          label.matches(Topology.NAME),
          "\"%s\" is not a name of lower-case letters, digits and dashes, at most 64 of them",
          label);
    }
    checkArgument(!roles.isEmpty(), "%s has no role", name);
    checkArgument(
        roles.contains(Role.EDGE) == (httpPort != null),
        "%s must have both the role edge and an http_port, or neither",
        name);
    checkArgument(
        host.matches("[\\w.-]+")
            || InetAddresses.isInetAddress(host)
            || InetAddresses.isUriInetAddress(host),
        "the host of %s must be a name or an address, without a port, and not \"%s\"",
        name,
        host);
    checkArgument(
        publicUrl == null
            || (publicUrl.matches("https?://[^/]+") && URI.create(publicUrl).getHost() != null),
        "the public_url of %s must be like https://db.example.com, with no path",
        name);
    for (int each : ports(port, metricsPort, httpPort)) {
      checkArgument(each > 0 && each < 65_536, "%s is not a port, from 1 to 65535", each);
    }
  }

  public NodeEntry(
      String name,
      String site,
      String region,
      List<Role> roles,
      String host,
      @Nullable String bind,
      int port,
      int metricsPort,
      @Nullable Integer httpPort,
      @Nullable String publicUrl) {
    this(name, site, region, roles, host, bind, port, metricsPort, httpPort, publicUrl, null);
  }

  public NodeEntry draining() {
    return new NodeEntry(
        name, site, region, roles, host, bind, port, metricsPort, httpPort, publicUrl, true);
  }

  public boolean drains() {
    return requireNonNullElse(drain, false);
  }

  public boolean has(Role role) {
    return roles.contains(role);
  }

  public List<Integer> ports() {
    return ports(port, metricsPort, httpPort);
  }

  public InetSocketAddress listenAddress(int onPort) {
    return new InetSocketAddress(requireNonNullElse(bind, host), onPort);
  }

  boolean staysOnLoopback() {
    return isLoopback(host) && (bind == null || isLoopback(bind));
  }

  URI httpUrl(String scheme) {
    return URI.create(scheme + "://" + HostAndPort.fromParts(host, requireNonNull(httpPort)));
  }

  public URI metricsUrl() {
    return URI.create("http://" + HostAndPort.fromParts(host, metricsPort) + "/metrics");
  }

  NodeRecord.Builder toRecord() {
    return new Topology.Node(name, site, region, Set.copyOf(roles))
        .toRecord()
        .setHost(host)
        .setPort(port);
  }

  private static boolean isLoopback(String host) {
    return host.equals("localhost")
        || (InetAddresses.isInetAddress(host) && InetAddresses.forString(host).isLoopbackAddress());
  }

  private static List<Integer> ports(int port, int metricsPort, @Nullable Integer httpPort) {
    return httpPort == null ? List.of(port, metricsPort) : List.of(httpPort, port, metricsPort);
  }
}
