package dev.flotilla.cli.local;

import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.joran.JoranConfigurator;
import ch.qos.logback.core.joran.spi.JoranException;
import dev.flotilla.cli.terminal.Wording;
import dev.flotilla.node.Crashes;
import dev.flotilla.node.Node;
import dev.flotilla.node.cpu.BulkThreads;
import dev.flotilla.node.cpu.HeapPrimer;
import java.io.IOException;
import java.nio.file.Path;
import java.security.Security;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "node",
    description = "Run one node of a fleet, until it gets SIGTERM or Ctrl-C.",
    footerHeading = Wording.EXAMPLES,
    footer =
        "  flotilla node --fleet /etc/flotilla/fleet.json --name ams-a --dir /var/lib/flotilla")
public final class NodeCommand implements Callable<Integer> {
  private static final Path SHARED_MEMORY = Path.of("/dev/shm");

  @Option(names = "--fleet", required = true, paramLabel = "FILE", description = "The fleet file.")
  private Path fleet;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "Which of its nodes this is.")
  private String name;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The folder for this node's data.")
  private Path dataDir;

  @Option(
      names = "--mark-dir",
      paramLabel = "DIR",
      defaultValue = "${env:FLOTILLA_MARK_DIR:-/var/tmp}",
      description =
          "A folder on another disk than the data, for a small file by which the node notices an"
              + " old copy of its data after a reboot (default: FLOTILLA_MARK_DIR, or /var/tmp).")
  private Path markDir;

  @Option(
      names = "--log",
      paramLabel = "FILE",
      description = "Log to this file, in rotation (default: standard error).")
  private @Nullable Path log;

  @Override
  public Integer call() throws IOException, JoranException, InterruptedException {
    BulkThreads.giveWay(); // The second compiler would take a third of a start on one core.
    forgetAddressesSoon();
    Crashes.watch();
    startLog();
    Node.start(fleet, name, dataDir.toAbsolutePath(), SHARED_MEMORY, markDir.toAbsolutePath());
    BulkThreads.giveWay(); // Now for the store's threads.
    HeapPrimer.start();
    if (AotCache.ofThisJvm().isPresent() && !AotCache.isInUse()) {
      LoggerFactory.getLogger(Node.class)
          .info("No AOT cache fits, so this start is slow; `flotilla warm` makes one");
    }
    Thread.currentThread().join();
    return 0;
  }

  /**
   * A node that is replaced returns under its name, at another address. The JVM would keep the old
   * one for 30 s, and a failure for 10 s. It reads these settings at its first look-up.
   */
  private static void forgetAddressesSoon() {
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
  }

  private void startLog() throws JoranException {
    LoggerContext logging = (LoggerContext) LoggerFactory.getILoggerFactory();
    logging.reset();
    logging.putProperty("file", String.valueOf(log));
    JoranConfigurator configurator = new JoranConfigurator();
    configurator.setContext(logging);
    configurator.doConfigure(
        NodeCommand.class.getResource(log == null ? "/logback-stderr.xml" : "/logback-file.xml"));
  }
}
