package dev.flotilla.client;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;

/** {@code cluster.json}: how to reach a running cluster, and how to start each node again. */
public record ClusterFile(String adminToken, List<Edge> edges, List<Node> nodes) {
  public static final String NAME = "cluster.json";

  /** Where {@code flotilla up} keeps a cluster, unless it is told another folder. */
  public static final String DEFAULT_DIR = ".flotilla";

  /** The default of each command's {@code --dir}, as picocli spells it. */
  public static final String DIR_OPTION_DEFAULT = "${env:FLOTILLA_DIR:-" + DEFAULT_DIR + "}";

  private static final ObjectMapper JSON =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  /** An HTTP entry point. Its URL has no final slash. */
  public record Edge(String site, String region, URI url) {}

  /**
   * One process.
   *
   * @param roles in lower case
   * @param pid the JVM's, as {@code flotilla up} started it
   * @param command starts the node again, from any folder, even with {@code dataDir} emptied
   */
  public record Node(
      String name,
      String site,
      String region,
      List<String> roles,
      long pid,
      String dataDir,
      URI metricsUrl,
      List<String> command) {}

  /** Reads the file at {@code path}, or the one in it if it is a folder. */
  public static ClusterFile read(Path path) throws IOException {
    try {
      boolean isFolder = Files.readAttributes(path, BasicFileAttributes.class).isDirectory();
      return JSON.readValue(
          Files.readAllBytes(isFolder ? path.resolve(NAME) : path), ClusterFile.class);
    } catch (NoSuchFileException e) {
      throw new IOException(e.getFile() + " does not exist; start a cluster with `flotilla up`", e);
    }
  }

  public byte[] toJson() throws IOException {
    return JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(this);
  }

  @Override
  public String toString() {
    return "ClusterFile" + edges;
  }
}
