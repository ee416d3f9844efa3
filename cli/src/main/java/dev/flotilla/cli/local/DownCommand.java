package dev.flotilla.cli.local;

import dev.flotilla.cli.remote.DirOption;
import dev.flotilla.cli.terminal.Wording;
import dev.flotilla.storage.FileChecks;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "down",
    description = "Stop a local cluster. Its data is kept.",
    footerHeading = Wording.EXAMPLES,
    footer = "  flotilla down --dir /tmp/demo")
public final class DownCommand implements Callable<Integer> {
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
