package dev.flotilla.bench.site;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.joining;

import com.google.errorprone.annotations.FormatMethod;
import dev.flotilla.bench.load.Audit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code flotilla bench merge}. */
@Command(
    name = "merge",
    description = {
      "Add up the records of `bench site`, and print a CSV row for each span of time. Counts are a"
          + " second, and waits in ms.",
      "Exits with 1 if an answer or an account's usage was wrong, or a site was not audited."
    },
    showDefaultValues = true,
    sortOptions = false)
public final class Merge implements Callable<Integer> {
  @Spec CommandSpec spec = CommandSpec.create();

  @Parameters(arity = "1..*", paramLabel = "RECORD")
  List<Path> records = List.of();

  @Option(names = "--from", description = "The first second, counted from the run's start.")
  long from;

  @Option(names = "--to", description = "The second to stop before.")
  long to = Integer.MAX_VALUE;

  @Option(names = "--every", description = "Seconds in a row.")
  long every = 60;

  @Option(
      names = "--fault",
      paramLabel = "SECOND",
      description = "Say how long it took from here until 99%% of queries were answered in 1 s.")
  List<Long> faults = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    checkArgument(every > 0, "--every must be at least 1");
    List<List<Slice>> sites = new ArrayList<>();
    for (Path record : records) {
      sites.add(Slice.readAll(record));
    }
    FleetRecord run = new FleetRecord(sites);
    long end = Math.min(to, run.seconds());
    print(String.join(",", row(0, 1, new Totals()).keySet()));
    for (long second = from; second < end; second += every) {
      long length = Math.min(every, end - second);
      print(
          row(second, length, run.between(second, second + length)).values().stream()
              .map(value -> String.format(Locale.ROOT, value < 100 ? "%.1f" : "%.0f", value))
              .collect(joining(",")));
    }
    run.between(from, Math.max(from, end))
        .counts()
        .forEach((name, count) -> {
          if (name.startsWith(Slice.ERROR)) {
            note("%,12d %s", count, name);
          }
        });
    for (long fault : faults) {
      var seconds = run.recovery(fault);
      note(
          "After second %s: %s",
          fault,
          seconds.isPresent() ? "recovered in " + seconds.getAsLong() + " s" : "no recovery");
    }
    return judge(run) ? 0 : 1;
  }

  private static Map<String, Double> row(long second, long seconds, Totals totals) {
    Map<String, Double> row = new LinkedHashMap<>();
    double length = (double) seconds;
    row.put("second", (double) second);
    for (String count : List.of(Slice.OFFERED, Slice.ANSWERED, "create", "delete", Slice.WOKEN)) {
      row.put(count, totals.count(count) / length);
    }
    long offered = totals.count(Slice.OFFERED);
    row.put(
        "failed_per_million",
        1e6 * (offered - totals.count(Slice.ANSWERED)) / Math.max(1, offered));
    row.put("p50", millis(totals.queryWaits(), 50));
    row.put("p99", millis(totals.queryWaits(), 99));
    for (String wait :
        List.of(
            "warm_read",
            "write",
            "wake_up",
            "whole_warm_read",
            "whole_write",
            "whole_wake_up",
            "empty",
            "empty_away",
            "create",
            "create_to_first_answer",
            "whole_create_to_first_answer",
            "usage_lag",
            Slice.SEND_DELAY)) {
      row.put(wait + "_p99", millis(totals.waits(wait), 99));
    }
    row.put("create_p50", millis(totals.waits("create"), 50));
    for (String count : List.of(Slice.STORE_OPERATIONS, Slice.STORE_ROWS)) {
      row.put(count, totals.count(count) / length);
    }
    row.put("node_cores", totals.count(Slice.NODE_CPU_MICROS) / length / 1e6);
    row.put("generator_cores", totals.count(Slice.GENERATOR_CPU_MICROS) / length / 1e6);
    return row;
  }

  private static double millis(Histogram micros, double percentile) {
    return micros.getValueAtPercentile(percentile) / 1e3;
  }

  private boolean judge(FleetRecord run) {
    Totals whole = run.whole();
    note("Answers: %,d right, %,d wrong", whole.count(Slice.ANSWERED), whole.count(Slice.WRONG));
    whole.wrongExamples().forEach(example -> note("  %s", example));
    if (run.unaudited() > 0) {
      note("%s records end before their audit, so usage is not judged", run.unaudited());
      return false;
    }
    Audit.Writes writes =
        Audit.Writes.of(
            run.charges().stream().filter(it -> !SharedDatabases.isOfDatabase(it)).toList());
    note(
        "Writes: %,d made, %,d in doubt, %,d in usage",
        writes.made(), writes.doubtful(), writes.counted());
    List<Audit.Charge> wrong = run.charges().stream().filter(it -> !it.addsUp()).toList();
    wrong.forEach(
        it -> note("  %s", SharedDatabases.isOfDatabase(it) ? SharedDatabases.describe(it) : it));
    return whole.count(Slice.WRONG) == 0 && wrong.isEmpty();
  }

  private void print(String line) {
    spec.commandLine().getOut().println(line);
  }

  @FormatMethod
  private void note(String format, Object... values) {
    spec.commandLine().getErr().println(String.format(Locale.ROOT, format, values));
  }
}
