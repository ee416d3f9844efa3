package dev.flotilla.faults;

import static com.google.common.base.Preconditions.checkArgument;

import dev.flotilla.check.history.Fault;
import dev.flotilla.check.history.JsonLines;
import dev.flotilla.check.history.Micros;
import dev.flotilla.check.history.Operation;
import dev.flotilla.check.judge.Verdicts;
import dev.flotilla.check.workload.CheckRun;
import dev.flotilla.node.Delays;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What {@code bin/soak} runs. */
@Command(
    name = "bin/soak",
    description = "Breaks a fleet of local processes under load, and judges what clients saw.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
final class Soak implements Callable<Integer> {
  /** The short form: one fault of each family, a spell without the centre, and then a calm. */
  private static final List<List<Kind>> SHORT_FORM =
      List.of(
          List.of(Kind.PAUSE_NODE, Kind.JUMP_CLOCK, Kind.EMPTY_STORE),
          List.of(Kind.FORGET_WHILE_WITNESS_IS_DOWN),
          List.of(Kind.POWER_LOSS_EVERYWHERE),
          List.of(Kind.KILL_CENTRE));

  private static final CheckRun.Load SHORT_LOAD = new CheckRun.Load(40, 6, 2, 0);

  @Parameters(hidden = true, description = "The folder that bin/soak has prepared.")
  private Path run;

  @Option(names = "--short", description = "A fixed schedule and a light load, for two cores.")
  private boolean shortForm;

  @Option(names = "--seed", description = "Fixes the schedule of faults.")
  private long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Option(names = "--minutes")
  private double minutes = 10;

  @Option(names = "--layout", description = "One of ${COMPLETION-CANDIDATES}.")
  private Layout layout = Layout.THREE_SITES;

  @Option(names = "--faults", split = ",", description = "Any of the default.")
  private List<Kind> kinds = List.of(Kind.values());

  @Option(
      names = "--site-delay",
      paramLabel = "MS",
      description = "The round trip between the sites of a region.")
  private Double siteDelay;

  @Option(
      names = "--region-delay",
      paramLabel = "MS",
      description = "The round trip between regions, and to the centre, if it is another.")
  private Double regionDelay;

  @Option(
      names = "--loss",
      paramLabel = "PERCENT",
      description = "The share of the packets between sites that is lost, each way.")
  private double lossPercent;

  @Option(names = "--overlap", description = "The most faults at a time.")
  private int overlap = 3;

  @Option(names = "--rate", description = "Transactions a second.")
  private int rate = 200;

  @Option(names = "--megabytes", description = "The least size of every sixth database.")
  private int megabytes;

  @Option(
      names = "--backup",
      description = "Back the fleet up, and restore from the backup at the end.")
  private boolean backsUp;

  @Option(names = "--port", description = "The first of up to 37 ports.")
  private int port = 7301;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Soak()).setCaseInsensitiveEnumValuesAllowed(true).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    checkArgument(lossPercent >= 0 && lossPercent <= 50, "--loss must be from 0 to 50 percent");
    Delays delays = new Delays(regionDelay, siteDelay);
    System.out.printf("Seed %d, layout %s, records and logs in %s%n", seed, layout, run);
    Path history = run.resolve("history.jsonl");
    Path faults = run.resolve("faults.jsonl");
    boolean survived;
    List<CleanStop> stops = new CopyOnWriteArrayList<>();
    BackupAudit backup = null;
    Fleet.Preparation preparation =
        (plain, _) ->
            (backsUp ? plain.with("backup", BackupAudit.settings(run)) : plain)
                .with("delays", delays);
    try (Fleet fleet = new Fleet(layout, port, lossPercent, run, preparation);
        JsonLines<Fault> windows = new JsonLines<>(faults)) {
      Runtime.getRuntime().addShutdownHook(new Thread(fleet::close));
      long start = Micros.now();
      fleet.found();
      windows.add(
          new Fault("first start", Fault.Scope.SITES, start, Micros.now(), List.of(), List.of()));
      CheckRun.Load load = shortForm ? SHORT_LOAD : new CheckRun.Load(rate, 24, 6, megabytes);
      try (CheckRun workload = new CheckRun(fleet.cluster(), load, history)) {
        CompletableFuture<Boolean> nemesis =
            CompletableFuture.supplyAsync(
                () -> survives(fleet, new Nemesis(fleet, seed, windows, stops::add)),
                Thread::startVirtualThread);
        workload.run(nemesis::isDone);
        survived = nemesis.join();
        workload.audit();
      }
      if (backsUp) {
        Thread.sleep(BackupAudit.LAG);
        backup = new BackupAudit(run, JsonLines.read(history, Operation.class));
        new BackupRestores(run, backup).loseAndRestoreShards(fleet);
      }
    }
    if (backup != null) {
      backup.checkLastStates();
      backup.checkPastStates(JsonLines.read(faults, Fault.class));
      new BackupRestores(run, backup).restoreFleet(layout, port);
    }
    List<Operation> operations = JsonLines.read(history, Operation.class);
    boolean backupHolds = backup == null || backup.passes();
    Verdicts report = Verdicts.of(operations, JsonLines.read(faults, Fault.class));
    System.out.println(report);
    if (!survived) {
      System.out.println("FAILED: the fleet did not come through a fault; see above");
    }
    return areTimely(stops, operations) && survived && backupHolds && report.passed() ? 0 : 1;
  }

  private static boolean areTimely(List<CleanStop> stops, List<Operation> operations) {
    List<CleanStop> late =
        stops.stream()
            .filter(it -> !it.isTimely(operations.stream().flatMap(op -> op.exchanges().stream())))
            .toList();
    late.forEach(it -> System.out.println("FAILED: " + it + ", with no long request under way"));
    return late.isEmpty();
  }

  private boolean survives(Fleet fleet, Nemesis nemesis) {
    try {
      if (shortForm) {
        for (List<Kind> episode : SHORT_FORM) {
          nemesis.play(episode);
        }
        Thread.sleep(Nemesis.CALM);
      } else {
        nemesis.playAtRandom(kinds, overlap, Duration.ofSeconds((long) (minutes * 60)));
      }
      fleet.awaitCaughtUp();
      return true;
    } catch (Exception e) {
      e.printStackTrace(System.out);
      return false;
    }
  }
}
