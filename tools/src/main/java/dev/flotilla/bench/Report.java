package dev.flotilla.bench;

import dev.flotilla.bench.load.Audit;
import dev.flotilla.bench.measure.Monitor;
import dev.flotilla.bench.measure.Tally;
import dev.flotilla.bench.measure.Waits;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;

/**
 * The figures of one run.
 *
 * @param serverCpuMicrosPerQuery all that every node spent, lifecycles and background work
 *     included, over the queries that were answered
 * @param woken how often hosts opened a sleeping database, by their own count
 */
record Report(
    int databases,
    double setUpSeconds,
    double seconds,
    double queriesPerSecond,
    double serverCpuMicrosPerQuery,
    double generatorCpuMicrosPerQuery,
    long woken,
    Tally.Summary traffic,
    Audit.Writes writes,
    List<Monitor.Cost> nodes) {

  void print(PrintWriter out) {
    out.printf(
        Locale.ROOT,
        "%,d queries on %,d databases in %.0f s: %,.0f a second%n%n",
        traffic.queries(),
        databases,
        seconds,
        queriesPerSecond);
    out.printf(
        "%-24s %11s %9s %9s %9s %9s%n", "wait, in ms", "count", "p50", "p99", "p99.9", "max");
    traffic.waits().forEach((kind, waits) -> printWaits(out, kind.replace('_', ' '), waits));
    printWaits(out, "(generator's own delay)", traffic.sendDelay());
    printNodes(out);
    out.printf(
        Locale.ROOT,
        "%nCPU a query: %.0f us in the nodes, %.0f us in the generator%n",
        serverCpuMicrosPerQuery,
        generatorCpuMicrosPerQuery);
    out.printf(Locale.ROOT, "Databases woken, by the hosts' count: %,d%n", woken);
    out.printf(
        Locale.ROOT,
        "Writes: %,d made, %,d in doubt, %,d in usage%n",
        writes.made(),
        writes.doubtful(),
        writes.counted());
    out.println("Errors: " + (traffic.errors().isEmpty() ? "none" : traffic.errors()));
    out.println(
        "Wrong answers: " + (traffic.wrongAnswers() == 0 ? "none" : traffic.wrongAnswers()));
    traffic.wrongExamples().forEach(example -> out.println("  " + example));
  }

  private static void printWaits(PrintWriter out, String label, Waits.Summary waits) {
    if (waits.count() > 0) {
      out.printf(
          Locale.ROOT,
          "%-24s %,11d %9.2f %9.2f %9.2f %9.2f%n",
          label,
          waits.count(),
          waits.p50Ms(),
          waits.p99Ms(),
          waits.p999Ms(),
          waits.maxMs());
    }
  }

  private void printNodes(PrintWriter out) {
    out.printf(
        "%n%-24s %11s %14s %17s %17s%n",
        "node", "cores used", "peak heap MiB", "peak descriptors", "peak log entries");
    for (Monitor.Cost cost : nodes) {
      out.printf(
          Locale.ROOT,
          "%-24s %11.2f %,14d %,17d %,17d%n",
          cost.node(),
          cost.cpuSeconds() / seconds,
          cost.peakHeapBytes() >> 20,
          cost.peakDescriptors(),
          cost.peakLogEntries());
    }
  }
}
