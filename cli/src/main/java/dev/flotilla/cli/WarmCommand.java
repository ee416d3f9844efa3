package dev.flotilla.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

@Command(
    name = "warm",
    description = {
      "Make the cache with which nodes start sooner, unless it is up to date.",
      "It takes about a minute and 1 GiB. The systemd unit runs it before a node starts."
    },
    footerHeading = Main.EXAMPLES,
    footer = "  flotilla warm")
final class WarmCommand implements Callable<Integer> {
  @Override
  public Integer call() throws IOException, InterruptedException {
    AotCache cache =
        AotCache.ofThisJvm().orElseThrow(() -> new IOException("run it through bin/flotilla"));
    System.out.println(cache.renew() ? "Wrote " + cache.file() : cache.file() + " is up to date");
    return 0;
  }
}
