package dev.flotilla.cli;

import dev.flotilla.storage.FileChecks;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "down",
    description = "Stop a local cluster. Its data is kept.",
    footerHeading = Main.EXAMPLES,
    footer = "  flotilla down --dir /tmp/demo")
final class DownCommand implements Callable<Integer> {
  @Mixin private DirOption dir;

  @Override
  public Integer call() throws IOException {
    ClusterFolder folder = ClusterFolder.at(dir.path());
    int stopped = folder.runningNodes().stop();
    if (stopped == 0 && !FileChecks.exists(folder.fleetFile())) {
      throw new IOException(folder.path() + " holds no cluster");
    }
    System.out.println(stopped == 0 ? "No node was running." : "Stopped " + stopped + " nodes.");
    return 0;
  }
}
