package dev.flotilla.cli.fleet;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.cli.remote.ManagementClient;
import dev.flotilla.storage.FileChecks;
import dev.flotilla.storage.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file that exists while the fleet may have changes that the operator's folder lacks. */
record UnfinishedApply(Path file) {
  private static final ObjectMapper JSON = new ObjectMapper();

  boolean exists() throws IOException {
    return FileChecks.exists(file);
  }

  /** The nodes that it may have added, by name, as they were sent. */
  ObjectNode newcomers() throws IOException {
    return exists() && JSON.readTree(file.toFile()) instanceof ObjectNode noted
        ? noted
        : ManagementClient.object();
  }

  void begin(ObjectNode newcomers) throws IOException {
    PrivateFiles.write(file, JSON.writeValueAsBytes(newcomers));
  }

  void finish() throws IOException {
    Files.delete(file);
  }
}
