package dev.flotilla.cli.local;

import dev.flotilla.cli.terminal.Wording;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

@Command(
    name = "warm",
    description = {
      "Make the cache with which nodes start sooner, unless it is up to date.",
      "It takes about a minute and 1 GiB. The systemd unit runs it before a node starts."
    },
    footerHeading = Wording.EXAMPLES,
    footer = "  flotilla warm")
public final class WarmCommand implements Callable<Integer> {
  @Override
  public Integer call() throws IOException, InterruptedException {
    AotCache cache =
        AotCache.ofThisJvm().orElseThrow(() -> new IOException("run it through bin/flotilla"));
    System.out.println(cache.renew() ? "Wrote " + cache.file() : cache.file() + " is up to date");
    return 0;
  }
}
