package dev.flotilla.cli.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import dev.flotilla.cli.fleet.KubernetesApi.Kind;
import dev.flotilla.cli.remote.ManagementClient;
import dev.flotilla.client.ClusterFile;
import dev.flotilla.node.FleetFile;
import dev.flotilla.node.NodeEntry;
import dev.flotilla.storage.FileChecks;
import dev.flotilla.storage.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The operator's folder as Secrets: one for the folder's own files, and one for each node's. */
record FleetSecrets(KubernetesApi api, String release, FleetFolder folder) {
  /** On a pod: its Secret has had new settings since it started. */
  static final String OUTDATED = "flotilla-outdated";

  private static final String SETTINGS_DIGEST = "flotilla-settings";

  /** Fills the folder, but for its nodes' folders. It stays empty if there is no fleet yet. */
  void load() throws IOException, InterruptedException {
    copy(release + "-fleet", folder);
  }

  void copy(String secret, FleetFolder to) throws IOException, InterruptedException {
    Path dir = PrivateFiles.createFolder(to.dir());
    for (Map.Entry<String, JsonNode> file :
        api.get(Kind.SECRET, secret).path("data").properties()) {
      PrivateFiles.write(dir.resolve(file.getKey()), file.getValue().binaryValue());
    }
  }

  /** Call it before {@link #saveNodes}, so that no node holds what the operator could lose. */
  void saveOwn(FleetFile fleet) throws IOException, InterruptedException {
    callEdgesDirectly(fleet);
    api.put(Kind.SECRET, secretOf(release + "-fleet", folder.dir()));
  }

  void saveNodes(FleetFile fleet) throws IOException, InterruptedException {
    for (NodeEntry node : fleet.nodes()) {
      String name = nameOf(node);
      String settings = digestOfSettings(folder.bundleOf(node));
      if (!api.get(Kind.SECRET, name)
          .at("/metadata/annotations")
          .path(SETTINGS_DIGEST)
          .asText(settings)
          .equals(settings)) {
        api.annotate(Kind.POD, name + "-0", OUTDATED, "true");
      }
      ObjectNode secret = secretOf(name, folder.bundleOf(node));
      secret.withObject("/metadata/annotations").put(SETTINGS_DIGEST, settings);
      api.put(Kind.SECRET, secret);
    }
  }

  /** Of the node's StatefulSet and its Secret, and the start of its claims' and its pod's. */
  String nameOf(NodeEntry node) {
    return release + "-" + node.name();
  }

  /** The public URL may not be in reach from a pod, but a public certificate fits no other. */
  private void callEdgesDirectly(FleetFile fleet) throws IOException {
    if (fleet.https() == null) {
      ClusterFile cluster = ClusterFile.read(folder.dir());
      List<ClusterFile.Edge> edges = ClusterFiles.edges(fleet, fleet::ownUrl);
      PrivateFiles.write(
          folder.dir().resolve(ClusterFile.NAME),
          new ClusterFile(cluster.adminToken(), edges, cluster.nodes()).toJson());
    }
  }

  /** A node takes up certificates, and learns of other nodes, with no restart. */
  private static String digestOfSettings(Path bundle) throws IOException {
    ObjectNode fleet =
        (ObjectNode) new ObjectMapper().readTree(bundle.resolve(FleetFile.NAME).toFile());
    ObjectNode settings = fleet.deepCopy().remove(List.of("revision", "nodes"));
    for (JsonNode node : fleet.path("nodes")) {
      if (node.path("name").equals(fleet.path("only_for"))) {
        settings.set("self", node.<ObjectNode>deepCopy().without("drain"));
      }
    }
    return Hashing.sha256().hashUnencodedChars(settings.toString()).toString();
  }

  private ObjectNode secretOf(String name, Path dir) throws IOException {
    ObjectNode secret = ManagementClient.object().put("apiVersion", "v1").put("kind", "Secret");
    secret
        .putObject("metadata")
        .put("name", name)
        .putObject("labels")
        .put("app.kubernetes.io/name", "flotilla")
        .put("app.kubernetes.io/instance", release);
    ObjectNode data = secret.putObject("data");
    try (Stream<Path> files = Files.list(dir)) {
      for (Path file : files.toList()) {
        if (!FileChecks.isFolder(file)) {
          data.put(String.valueOf(file.getFileName()), Files.readAllBytes(file));
        }
      }
    }
    return secret;
  }
}
