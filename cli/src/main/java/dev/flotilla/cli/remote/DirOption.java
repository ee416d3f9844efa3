package dev.flotilla.cli.remote;

import dev.flotilla.client.ClusterFile;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that names a local cluster. */
public final class DirOption {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      defaultValue = ClusterFile.DIR_OPTION_DEFAULT,
      description = "A local cluster's folder (default: ${DEFAULT-VALUE}) [FLOTILLA_DIR].")
  private Path dir;

  public Path path() {
    return dir;
  }

  /** What to append to a command that is printed for pasting into a shell. */
  public String asArguments() {
    String text = dir.toString();
    if (text.equals(ClusterFile.DEFAULT_DIR)) {
      return "";
    }
    return " --dir " + (text.matches("[\\w./-]+") ? text : "'" + text.replace("'", "'\\''") + "'");
  }
}
