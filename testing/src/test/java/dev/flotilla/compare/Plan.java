package dev.flotilla.compare;

import java.util.List;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** What is measured on each system. */
final class Plan {
  enum Schemas {
    SHARED,
    MIXED
  }

  @Option(
      names = "--schemas",
      split = ",",
      defaultValue = "shared",
      description =
          "shared: all databases have one schema. mixed: every second one has its own."
              + " Each is measured.")
  List<Schemas> schemas;

  @Option(
      names = "--active",
      split = ",",
      showDefaultValue = Visibility.NEVER,
      description = "Query only this many of the databases. Each is measured.")
  List<Integer> activeCounts = List.of(Integer.MAX_VALUE);

  @Option(
      names = "--via",
      split = ",",
      defaultValue = "http",
      description = "For Flotilla, also: websocket, batch and interactive. Each is measured.")
  List<Via> ways;

  @Option(
      names = "--large",
      description = "End with this many databases of about 50 MB, whose rows are used evenly.")
  int large;

  @Option(names = "--writes", split = ",", defaultValue = "0.1", description = "Each is measured.")
  List<Double> writeShares;

  @Option(
      names = "--clients",
      split = ",",
      defaultValue = "32,256",
      description = "Closed loops of this many clients. Each is measured.")
  List<Integer> clientCounts;

  @Option(
      names = "--open",
      split = ",",
      description =
          "Open loops at these rates a second. One under 1 is a share of the best closed loop's.")
  List<Double> openRates = List.of();

  @Option(names = "--hot", description = "End with one database's reads, and then its writes.")
  boolean hot;

  @Option(
      names = "--neighbour",
      description =
          "During each open loop, also read the database of this number 200 times a second."
              + " It has the first one's leader if it is the number of sites.")
  int neighbour;

  @Option(
      names = "--warm-up",
      defaultValue = "60",
      description = "The most seconds. A warm-up ends once the system's compilers are at rest.")
  int warmUpSeconds;

  @Option(
      names = "--shifts",
      description = "How often a second the load moves on to the next databases.")
  double shiftsPerSecond;

  @Option(names = "--skew", defaultValue = "0.99", description = "Zipf's exponent. 0 is even.")
  double skew;

  @Option(names = "--busy", description = "Show how busy each process was in each closed loop.")
  boolean showsBusy;

  @Option(names = "--seconds", defaultValue = "15", description = "For each measure.")
  int seconds;
}
