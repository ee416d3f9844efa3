package dev.flotilla.cli.fleet;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.cli.fleet.KubernetesApi.Kind;
import dev.flotilla.node.FleetFile;
import dev.flotilla.storage.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;

/**
 * The Helm chart's pod for the operator. Its folder is only a late copy of the release's Secret,
 * and no node ever reads it. So a command there changes the Secret itself, or is refused.
 */
public final class AdminPod {
  /** Work on a folder that has the fleet file. */
  public interface Edit {
    void apply(Path folder) throws IOException;
  }

  private final String secret;

  private AdminPod(String secret) {
    this.secret = secret;
  }

  /** Empty if the command runs anywhere else. */
  public static Optional<AdminPod> current() {
    return Optional.ofNullable(System.getenv("FLOTILLA_FLEET_SECRET")).map(AdminPod::new);
  }

  static void refuse() {
    checkArgument(
        current().isEmpty(),
        "this pod has only a copy of the fleet's folder; change the fleet with `helm upgrade`");
  }

  /** Kubernetes refuses the change if the Secret has had another meanwhile. */
  public void edit(Edit edit) throws IOException, InterruptedException {
    KubernetesApi api = new KubernetesApi();
    JsonNode stored = api.get(Kind.SECRET, secret);
    checkArgument(stored.has("data"), "the Secret %s is missing", secret);
    ObjectNode files = stored.withObject("/data");
    byte[] before = files.required(FleetFile.NAME).binaryValue();
    Path folder = Files.createTempDirectory("fleet");
    Path file = folder.resolve(FleetFile.NAME);
    try {
      PrivateFiles.write(file, before);
      edit.apply(folder);
      byte[] after = Files.readAllBytes(file);
      if (!Arrays.equals(before, after)) {
        files.put(FleetFile.NAME, after);
        api.put(Kind.SECRET, stored);
      }
    } finally {
      Files.deleteIfExists(file);
      Files.delete(folder);
    }
  }
}
