package dev.flotilla.cli;

import dev.flotilla.client.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "down",
    description = "Stop a local cluster. Its data is kept.",
    footer = "  flotilla down --dir /tmp/demo")
final class DownCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      defaultValue = "${env:FLOTILLA_DIR:-" + ClusterFile.DEFAULT_DIR + "}",
      description = "The cluster's folder (default: ${DEFAULT-VALUE}).")
  private Path dir;

  @Override
  public Integer call() throws IOException {
    ClusterFolder folder = ClusterFolder.at(dir);
    int stopped = folder.stopNodes();
    if (stopped == 0 && Files.notExists(folder.fleetFile())) {
      throw new IOException(folder.path() + " holds no cluster");
    }
    System.out.println(stopped == 0 ? "No node was running." : "Stopped " + stopped + " nodes.");
    return 0;
  }
}
