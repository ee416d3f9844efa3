package dev.flotilla.check;

import dev.flotilla.check.history.Fault;
import dev.flotilla.check.history.JsonLines;
import dev.flotilla.check.history.Operation;
import dev.flotilla.check.judge.Verdicts;
import dev.flotilla.check.workload.CheckRun;
import dev.flotilla.client.ClusterFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** {@code flotilla check}. */
@Command(
    name = "check",
    description = "Drive a cluster, record every request and reply, and judge the record.",
    footer = "%nExits with 1 if a promise was broken, or too little succeeded to tell.",
    showDefaultValues = true,
    sortOptions = false)
public final class CheckCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      defaultValue = ClusterFile.DIR_OPTION_DEFAULT,
      description = "The cluster's folder, or its cluster.json.")
  private Path dir = Path.of(ClusterFile.DEFAULT_DIR);

  @Option(names = "--history", description = "The file that holds the record.")
  private Path history = Path.of("history.jsonl");

  @Option(names = "--faults", description = "A file of fault windows, read after the run.")
  private @Nullable Path faults;

  @Option(
      names = "--judge-only",
      description = "Judge an existing record, and contact no cluster.",
      showDefaultValue = Visibility.NEVER)
  private boolean judgeOnly;

  @Option(names = "--seconds", description = "How long the load runs.")
  private int seconds = 30;

  @Option(
      names = "--until",
      description = "A file. The load runs until that exists, and not for --seconds.")
  private @Nullable Path until;

  @Option(names = "--rate", description = "Transactions a second.")
  private int rate = 200;

  @Option(names = "--databases", description = "Databases that last for the whole run.")
  private int databases = 24;

  @Option(names = "--names", description = "Names that are being created and deleted at a time.")
  private int names = 4;

  @Option(names = "--megabytes", description = "The least size of every sixth lasting database.")
  private int megabytes;

  @Override
  public Integer call() throws IOException {
    if (!judgeOnly) {
      CheckRun.Load load = new CheckRun.Load(rate, databases, names, megabytes);
      try (CheckRun workload = new CheckRun(ClusterFile.read(dir), load, history)) {
        run(workload);
        workload.audit();
      }
    }
    List<Fault> windows = faults == null ? List.of() : JsonLines.read(faults, Fault.class);
    Verdicts report = Verdicts.of(JsonLines.read(history, Operation.class), windows);
    System.out.println(report);
    return report.passed() ? 0 : 1;
  }

  private void run(CheckRun workload) {
    Path signal = until;
    if (signal == null) {
      System.out.printf("Running for %s s, and recording to %s%n", seconds, history);
      workload.run(Duration.ofSeconds(seconds));
    } else {
      System.out.printf("Running until %s exists, and recording to %s%n", signal, history);
      workload.run(() -> hasAppeared(signal));
    }
  }

  private static boolean hasAppeared(Path file) {
    try {
      var _ = Files.size(file);
      return true;
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
