package dev.flotilla.compare;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.flotilla.bench.load.Popularity;
import dev.flotilla.client.Http;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "compare",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Run one Zipf workload, with checked answers, on Flotilla and its peers.")
final class Compare implements Callable<Integer> {
  private static final int CLIENT_THREADS = 8;
  private static final int CREATORS = 128;

  enum Kind {
    FLOTILLA,
    POSTGRESQL,
    WORKERD
  }

  @Option(names = "--systems", split = ",", defaultValue = "flotilla,postgresql,workerd")
  List<Kind> systems;

  @Option(names = "--databases", split = ",", defaultValue = "100,10000")
  List<Integer> sizes;

  @Option(
      names = "--active",
      split = ",",
      description = "Query only this many of the databases. Each is measured.")
  List<Integer> activeCounts = List.of(Integer.MAX_VALUE);

  @Option(
      names = "--clients",
      split = ",",
      defaultValue = "32,256",
      description = "Each is measured.")
  List<Integer> clientCounts;

  @Option(names = "--cores", defaultValue = "4", description = "For all of a system's processes.")
  int cores;

  @Option(names = "--first-core", defaultValue = "0")
  int firstCore;

  @Option(names = "--writes", split = ",", defaultValue = "0.1", description = "Each is measured.")
  List<Double> writeShares;

  @Option(names = "--warm-up", defaultValue = "60", description = "In seconds.")
  int warmUpSeconds;

  @Option(names = "--seconds", defaultValue = "15")
  int seconds;

  @Option(names = "--port", defaultValue = "7500", description = "The first of the servers' ports.")
  int port;

  public static void main(String[] arguments) {
    CommandLine command = new CommandLine(new Compare()).setCaseInsensitiveEnumValuesAllowed(true);
    System.exit(command.execute(arguments));
  }

  @Override
  public Integer call() throws IOException, SQLException {
    System.out.printf(
        "%-11s %9s %-12s %7s %10s %8s %8s %8s%n",
        "system", "databases", "work", "clients", "a second", "CPU us", "p50 ms", "p99 ms");
    List<Http> clients = Stream.generate(Http::new).limit(CLIENT_THREADS).toList();
    for (int databases : sizes) {
      for (Kind kind : systems) {
        Path dir = Files.createTempDirectory("flotilla-compare");
        Servers servers = new Servers(dir, firstCore + "-" + (firstCore + cores - 1), cores, port);
        try (Target target = start(kind, servers, new Spread<>(clients, databases))) {
          measure(kind, target, databases);
        }
        MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
    return 0;
  }

  private static Target start(Kind kind, Servers servers, Spread<Http> clients)
      throws IOException, SQLException {
    return switch (kind) {
      case FLOTILLA -> new FlotillaTarget(servers, clients);
      case POSTGRESQL -> new PostgresTarget(servers, clients.databases());
      case WORKERD -> new WorkerdTarget(servers, clients);
    };
  }

  private void measure(Kind kind, Target target, int databases) {
    Workload workload = new Workload(target, databases);
    LongFunction<CompletableFuture<?>> create = number -> workload.create((int) number);
    print(
        kind,
        databases,
        "create",
        CREATORS,
        ClosedLoop.run(target, CREATORS, databases, Duration.ofHours(1), create));

    int warmUp = warmUpSeconds;
    for (int wanted : activeCounts) {
      int active = Math.min(wanted, databases);
      for (double writes : writeShares) {
        LongFunction<CompletableFuture<?>> query = queries(workload, active, writes);
        ClosedLoop.run(
            target, clientCounts.getLast(), Long.MAX_VALUE, Duration.ofSeconds(warmUp), query);
        warmUp = warmUpSeconds / 6;
        for (int clients : clientCounts) {
          var measured =
              ClosedLoop.run(target, clients, Long.MAX_VALUE, Duration.ofSeconds(seconds), query);
          print(kind, active, "%.0f%% writes".formatted(100 * writes), clients, measured);
        }
      }
    }
  }

  private static LongFunction<CompletableFuture<?>> queries(
      Workload workload, int active, double writes) {
    Popularity popularity = new Popularity(active, 0.99, 0);
    return _ -> {
      ThreadLocalRandom random = ThreadLocalRandom.current();
      return workload.query(popularity.draw(random, 0), random.nextDouble() < writes);
    };
  }

  private static void print(
      Kind kind, int databases, String work, int clients, ClosedLoop.Measured measured) {
    System.out.printf(
        "%-11s %9d %-12s %7d %10.0f %8.1f %8.2f %8.2f%n",
        kind,
        databases,
        work,
        clients,
        measured.perSecond(),
        measured.cpuMicros(),
        measured.p50Millis(),
        measured.p99Millis());
  }
}
