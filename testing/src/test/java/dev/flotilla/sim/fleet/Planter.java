package dev.flotilla.sim.fleet;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.flotilla.sim.Logs;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import javax.tools.ToolProvider;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Tests the simulator: it compiles one planted bug at a time, and hunts for it in a new JVM. */
@Command(
    name = "planted",
    mixinStandardHelpOptions = true,
    description = "Shows which check catches each planted bug. Exits with 1 if any escapes.")
final class Planter implements Callable<Integer> {
  private static final String CLASS_PATH = System.getProperty("java.class.path");

  @Parameters(paramLabel = "BUG", description = "By default, all of ${COMPLETION-CANDIDATES}.")
  private List<PlantedBug> bugs = List.of(PlantedBug.values());

  @Option(names = "--seeds", description = "The most seeds to try on a bug (${DEFAULT-VALUE}).")
  private int seeds = 50_000;

  @Option(names = "--threads", description = "How many seeds to run at once (one for each core).")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--reshaping", description = "Try only the seeds that add and drain nodes.")
  private boolean reshaping;

  @Option(names = "--set-backs", description = "Try only runs that set disks back.")
  private boolean setBacks;

  @Option(names = "--read-regions", description = "Try only runs with read regions.")
  private boolean readRegions;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Logs.hide();
    int caught = 0;
    for (PlantedBug bug : bugs) {
      Path scratch = Files.createTempDirectory("flotilla-planted");
      try {
        compile(bug, scratch);
        String failure = hunt(scratch);
        checkState(failure.isEmpty() || isClean(seedOf(failure)), "even without it, %s", failure);
        System.out.printf("%-34s %s%n", bug, failure.isEmpty() ? "ESCAPED" : failure);
        caught += failure.isEmpty() ? 0 : 1;
      } catch (IllegalStateException broken) {
        System.out.printf("%-34s NOT TESTED: %s%n", bug, broken.getMessage());
      } finally {
        MoreFiles.deleteRecursively(scratch, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
    System.out.printf("%d of %d planted bugs caught%n", caught, bugs.size());
    return caught == bugs.size() ? 0 : 1;
  }

  private static long seedOf(String failure) {
    return Long.parseLong(failure.split(" ")[1]);
  }

  private boolean isClean(long seed) {
    try {
      Simulate.run(seed, setBacks, readRegions);
      return true;
    } catch (AssertionError violation) {
      return false;
    }
  }

  private static void compile(PlantedBug bug, Path scratch) throws IOException {
    Path original = bug.source();
    checkState(Files.exists(original), "%s has moved", original);
    Path copy = scratch.resolve(original.getFileName());
    Files.writeString(copy, bug.plantIn(Files.readString(original)));
    String[] arguments = {
      "-proc:none", "-cp", CLASS_PATH, "-d", scratch.toString(), copy.toString()
    };
    checkState(
        ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments) == 0,
        "it does not compile");
  }

  /** Gives the lowest seed that fails, with its check, or nothing. */
  private String hunt(Path scratch) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(List.of("-cp", scratch + File.pathSeparator + CLASS_PATH));
    command.addAll(
        List.of(
            Simulate.class.getName(),
            "--max-failures=1",
            "--seeds=" + seeds,
            "--reshaping=" + reshaping,
            "--set-backs=" + setBacks,
            "--read-regions=" + readRegions,
            "--threads=" + threads));
    Process simulator = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(simulator.getInputStream().readAllBytes(), UTF_8);
    String failure =
        output
            .lines()
            .filter(line -> line.startsWith("seed "))
            .min(Comparator.comparing(Planter::seedOf))
            .map(line -> Ascii.truncate(line, 130, "..."))
            .orElse("");
    checkState(simulator.waitFor() == (failure.isEmpty() ? 0 : 1), "the run broke: %s", output);
    return failure;
  }
}
