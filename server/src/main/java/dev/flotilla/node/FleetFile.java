package dev.flotilla.node;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.net.InternetDomainName;
import dev.flotilla.auth.AdminToken;
import dev.flotilla.backup.archive.BackupSettings;
import dev.flotilla.backup.restore.Ancestor;
import dev.flotilla.backup.restore.UndoneMove;
import dev.flotilla.control.placement.Policy;
import dev.flotilla.control.store.JdbcCatalogStore;
import dev.flotilla.edge.JwksOrigins;
import dev.flotilla.edge.TrustedProxies;
import dev.flotilla.fleet.Limits;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.object.port.ObjectMemory;
import dev.flotilla.storage.PrivateFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A fleet's configuration, of which every node has a copy with the secrets of its own roles. {@code
 * docs/operate/deployment.md} describes each field.
 *
 * @param id tells this fleet's data from another's, so it never changes
 * @param onlyFor the node whose copy this is, unless it is whole
 * @param revision rises each time that the fleet's folders are written
 * @param limits those that differ from {@link Limits#DEFAULT}, by their names in snake case
 */
public record FleetFile(
    @JsonProperty(required = true) int format,
    @JsonProperty(required = true) String id,
    @JsonProperty(required = true) Secrets secrets,
    @Nullable String onlyFor,
    Long revision,
    @Nullable String catalogUrl,
    Integer catalogOperationsPerSecond,
    Integer hostLostAfterSeconds,
    Long shardBytes,
    @Nullable Long objectMemoryBytes,
    @Nullable String sqliteLibrary,
    @Nullable String domain,
    @Nullable List<String> trustedProxies,
    @Nullable List<String> jwksOrigins,
    @Nullable Boolean nodeTls,
    @Nullable Boolean edgeTls,
    @Nullable Https https,
    @Nullable Delays delays,
    @Nullable BackupSettings backup,
    @Nullable Ancestor restoredFrom,
    Map<String, Long> limits,
    @JsonProperty(required = true) List<NodeEntry> nodes) {

  public static final String NAME = "fleet.json";
  public static final int FORMAT = 1;

  /**
   * What must not leave the fleet.
   *
   * @param adminToken an edge's copy has only its digest, and the others' have none
   * @param node what nodes prove to each other
   * @param tokens the first signs tokens, and each verifies them; only edges have them
   */
  public record Secrets(
      @Nullable String adminToken,
      @JsonProperty(required = true) String node,
      List<String> tokens) {
    private static final int MIN_LENGTH = 32;

    public Secrets {
      tokens = requireNonNullElse(tokens, List.of());
      List<String> all = new ArrayList<>(tokens);
      all.addAll(List.of(requireNonNullElse(adminToken, node), node));
      checkArgument(
          all.stream().allMatch(secret -> secret.length() >= MIN_LENGTH),
          "each secret needs at least %s characters",
          MIN_LENGTH);
    }

    public static Secrets generate() {
      return new Secrets(randomHex(32), randomHex(32), List.of(randomHex(32)));
    }

    @Override
    public String toString() {
      return "Secrets";
    }
  }

  /** PEM files that edges present to clients. The paths are relative to the fleet file. */
  public record Https(
      @JsonProperty(required = true) String certificate,
      @JsonProperty(required = true) String key) {}

  public FleetFile {
    checkArgument(format == FORMAT, "it has format %s, and this release reads %s", format, FORMAT);
    checkArgument(!id.isBlank(), "id is empty");
    catalogOperationsPerSecond = requireNonNullElse(catalogOperationsPerSecond, 3_000);
    hostLostAfterSeconds =
        requireNonNullElse(hostLostAfterSeconds, (int) Policy.DEFAULT.lostAfter().toSeconds());
    revision = requireNonNullElse(revision, 0L);
    shardBytes = requireNonNullElse(shardBytes, Policy.DEFAULT.shardBytes());
    limits = new TreeMap<>(requireNonNullElse(limits, Map.of()));
    checkArgument(catalogOperationsPerSecond > 0, "catalog_operations_per_second must be above 0");
    checkArgument(hostLostAfterSeconds > 0, "host_lost_after_seconds must be above 0");
    checkArgument(shardBytes >= 1 << 20, "shard_bytes must be at least 1 MiB");
    checkArgument(
        objectMemoryBytes == null || objectMemoryBytes > 0, "object_memory_bytes must be above 0");
    if (trustedProxies != null) {
      var _ = new TrustedProxies(trustedProxies);
    }
    if (jwksOrigins != null) {
      var _ = new JwksOrigins(jwksOrigins);
    }
    if (catalogUrl != null) {
      JdbcCatalogStore.checkUrl(catalogUrl);
    }
    if (backup != null) {
      for (String region : backup.regions().keySet()) {
        checkArgument(
            nodes.stream().anyMatch(node -> node.region().equals(region)),
            "the backup names the region %s, which has no node",
            region);
      }
    }
    ConfigJson.override(Limits.DEFAULT, limits);
    checkNodes(nodes, /* embeddedCatalog= */ catalogUrl == null && onlyFor == null);
    if (onlyFor == null || node(nodes, onlyFor).has(Role.EDGE)) {
      checkArgument(secrets.adminToken() != null, "secrets.admin_token is missing");
      checkArgument(!secrets.tokens().isEmpty(), "secrets.tokens needs at least one secret");
    }
  }

  /** A new fleet, with fresh secrets and every default. */
  public static FleetFile generate(List<NodeEntry> nodes) {
    return ConfigJson.merge(FleetFile.class, identityOf(null), Map.of("nodes", nodes));
  }

  /**
   * Reads a topology file: a fleet file that leaves out the format, the id and the secrets. They
   * are taken from the {@code earlier} version of the fleet, or made if there is none.
   */
  public static FleetFile fromTopology(Path file, @Nullable FleetFile earlier) throws IOException {
    try {
      FleetFile fleet =
          ConfigJson.merge(
              FleetFile.class, identityOf(earlier), ConfigJson.read(file, ObjectNode.class));
      fleet.checkNewNames(earlier);
      return fleet;
    } catch (IllegalArgumentException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  private static Map<String, Object> identityOf(@Nullable FleetFile fleet) {
    if (fleet == null) {
      return Map.of("format", FORMAT, "id", randomHex(8), "secrets", Secrets.generate());
    }
    Map<String, Object> identity =
        new TreeMap<>(Map.of("format", FORMAT, "id", fleet.id(), "secrets", fleet.secrets()));
    if (fleet.restoredFrom() != null) {
      identity.put("restored_from", fleet.restoredFrom());
    }
    return identity;
  }

  /**
   * This new fleet, as the one that is restored from the backup of {@code lost}. It takes the
   * secrets that clients' tokens rest on. Its id and its nodes' secret stay its own, so that a node
   * of the lost fleet that comes back cannot join it. It signs with its own key, so that the tokens
   * of a drill open nothing in the fleet that is still running.
   */
  public FleetFile succeeding(FleetFile lost, long feedSequence, List<UndoneMove> undone) {
    List<String> keys = new ArrayList<>(secrets.tokens());
    keys.addAll(lost.secrets().tokens());
    return with("secrets", new Secrets(lost.adminToken(), secrets.node(), keys))
        .with(
            "restored_from",
            new Ancestor(
                lost.id(), lost.requireBackup(), feedSequence, undone, lost.restoredFrom()));
  }

  public BackupSettings requireBackup() {
    checkArgument(backup != null, "%s has no backup; see docs/operate/backups.md", this);
    return backup;
  }

  /** The embedded catalog lies in the same folder as a control node's fleet file. */
  public String effectiveCatalogUrl(Path folder) {
    return catalogUrlOr(folder.resolve(EmbeddedCatalog.LIVE));
  }

  public String catalogUrlOr(Path embedded) {
    return requireNonNullElse(catalogUrl, "jdbc:sqlite:" + embedded.toAbsolutePath());
  }

  public static FleetFile read(Path file) throws IOException {
    FleetFile fleet = ConfigJson.read(file, FleetFile.class);
    PrivateFiles.checkOwnerOnly(file);
    return fleet;
  }

  public void write(Path file) throws IOException {
    PrivateFiles.write(file, ConfigJson.write(this));
  }

  /** The copy that a node is given: without the secrets of roles that it does not have. */
  public FleetFile copyFor(NodeEntry node) {
    ObjectNode changes = JsonNodeFactory.instance.objectNode();
    changes.put("only_for", node.name());
    changes.put("catalog_url", node.has(Role.CONTROL) ? catalogUrl : null);
    changes.putPOJO("backup", node.has(Role.HOST) || node.has(Role.CONTROL) ? backup : null);
    changes.putPOJO("restored_from", node.has(Role.HOST) ? restoredFrom : null);
    changes.putPOJO(
        "secrets",
        node.has(Role.EDGE)
            ? new Secrets(AdminToken.digest(adminToken()), secrets.node(), secrets.tokens())
            : new Secrets(null, secrets.node(), List.of()));
    return ConfigJson.merge(FleetFile.class, this, changes);
  }

  /** A control node would take another's copy to mean the embedded catalog. */
  void checkServes(NodeEntry node) {
    checkArgument(
        onlyFor == null || onlyFor.equals(node.name()),
        "this is the fleet file of %s, and %s needs its own",
        onlyFor,
        node.name());
  }

  /** Only the operator's whole file has it. */
  public String adminToken() {
    checkArgument(onlyFor == null, "this is the fleet file of %s, not the operator's", onlyFor);
    return requireNonNull(secrets.adminToken());
  }

  public FleetFile withNodes(List<NodeEntry> newNodes) {
    return with("nodes", newNodes);
  }

  /** A copy with one field, named as in the file, changed. */
  public FleetFile with(String field, Object value) {
    return ConfigJson.merge(FleetFile.class, this, Map.of(field, value));
  }

  /** Unless the file says otherwise, whenever any node is off loopback. */
  public boolean nodesUseTls() {
    return requireNonNullElse(nodeTls, !nodes.stream().allMatch(NodeEntry::staysOnLoopback));
  }

  /** Unless the file says otherwise, when it has a certificate or the edge is off loopback. */
  public boolean servesHttps(NodeEntry edge) {
    return requireNonNullElse(edgeTls, https != null || !edge.staysOnLoopback());
  }

  /** Where clients reach an edge. */
  public URI edgeUrl(NodeEntry edge) {
    return edge.publicUrl() != null ? URI.create(edge.publicUrl()) : ownUrl(edge);
  }

  /** Where an edge itself listens. */
  public URI ownUrl(NodeEntry edge) {
    return edge.httpUrl(servesHttps(edge) ? "https" : "http");
  }

  /**
   * Refuses the names that no client could use. One that the {@code earlier} file has is let stand,
   * since its fleet may be running.
   */
  private void checkNewNames(@Nullable FleetFile earlier) {
    checkArgument(
        domain == null
            || domain.isEmpty()
            || InternetDomainName.isValid(domain)
            || (earlier != null && domain.equals(earlier.domain)),
        "domain must be a name such as db.example.com, with no star, scheme or port, and not"
            + " \"%s\"",
        domain);
    for (NodeEntry node : nodes) {
      checkArgument(
          !node.has(Role.EDGE)
              || edgeUrl(node).getHost() != null
              || (earlier != null && earlier.nodes.contains(node)),
          "the host of %s, \"%s\", cannot stand in a URL; use only letters, digits, dashes and"
              + " dots, or give the node a public_url",
          node.name(),
          node.host());
    }
  }

  public NodeEntry node(String name) {
    return node(nodes, name);
  }

  private static NodeEntry node(List<NodeEntry> nodes, String name) {
    return nodes.stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("the fleet has no node named " + name));
  }

  public Topology topology() {
    return topologyOf(nodes, revision);
  }

  public Policy policy() {
    return Policy.DEFAULT
        .withLostAfter(Duration.ofSeconds(hostLostAfterSeconds))
        .withShardBytes(shardBytes);
  }

  /** A fifth of it caches pages, which the budget counts as direct memory. */
  public long effectiveObjectMemoryBytes() {
    return requireNonNullElse(objectMemoryBytes, ObjectMemory.defaultBytes());
  }

  public Delays effectiveDelays() {
    return requireNonNullElse(delays, Delays.NONE);
  }

  public Limits effectiveLimits() {
    return ConfigJson.override(Limits.DEFAULT, limits);
  }

  /** Names a node among those of all fleets. */
  public String identity(String node) {
    return "node " + node + " of fleet " + id;
  }

  @Override
  public String toString() {
    return "fleet " + id; // The catalog's URL may hold a password.
  }

  private static void checkNodes(List<NodeEntry> nodes, boolean embeddedCatalog) {
    Topology topology = topologyOf(nodes, 0);
    for (Role role : Role.values()) {

      checkArgument(!topology.with(role).isEmpty(), "no node has the role %s", role.label());
    }
    Map<String, String> regions = new TreeMap<>();
    Map<String, String> listeners = new TreeMap<>();
    for (NodeEntry node : nodes) {
      String region = requireNonNullElse(regions.put(node.site(), node.region()), node.region());
      checkArgument(region.equals(node.region()), "site %s is in two regions", node.site());
      for (int port : node.ports()) {
        String address = node.host() + ":" + port;
        String other = listeners.put(address, node.name());
        checkArgument(other == null, "%s and %s both use %s", other, node.name(), address);
      }
    }
    long controlHosts =
        nodes.stream()
            .filter(node -> node.has(Role.CONTROL))
            .map(NodeEntry::host)
            .distinct()
            .count();
    checkArgument(
        controlHosts == 1 || !embeddedCatalog,
        "control nodes on different machines cannot share the embedded catalog; set catalog_url");
  }

  private static Topology topologyOf(List<NodeEntry> nodes, long revision) {
    return Topology.of(
        nodes.stream().map(node -> node.toRecord().setRevision(revision).build()).toList());
  }

  private static String randomHex(int bytes) {
    byte[] random = new byte[bytes];
    new SecureRandom().nextBytes(random);
    return HexFormat.of().formatHex(random);
  }
}
