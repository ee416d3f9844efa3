package dev.flotilla.compare;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "compare",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Run one Zipf workload, with checked answers, on Flotilla and its peers.")
final class Compare implements Callable<Integer> {
  private static final Path ROOT = Path.of(System.getProperty("flotilla.root", "."));

  private interface Starter {
    Target start(Servers servers, Clients clients) throws IOException;
  }

  private record Contender(String name, Starter starter) {}

  @Option(
      names = "--systems",
      split = ",",
      defaultValue = "flotilla,postgresql,workerd",
      description =
          "Also: pg-tuned, which is PostgreSQL on 16 shared connections; and NAME=FOLDER,"
              + " the build of Flotilla in another checkout.")
  List<String> systems;

  @Option(names = "--databases", split = ",", defaultValue = "100,10000")
  List<Integer> sizes;

  @Mixin Plan plan;

  @Option(
      names = "--remote",
      defaultValue = "0.2",
      description = "The share of Flotilla's queries that enter at another site.")
  double remoteShare;

  @Option(
      names = "--homes",
      showDefaultValue = Visibility.NEVER,
      description = "Only this many of Flotilla's sites have databases.")
  int homes = Integer.MAX_VALUE;

  @Option(
      names = "--home-edges",
      defaultValue = "1",
      description = "How many edges share a database's other queries.")
  int homeEdges;

  @Option(
      names = "--balanced",
      description =
          "In place of --remote, each query goes to the edge that has the fewest under way.")
  boolean balanced;

  @Option(
      names = "--connections",
      defaultValue = "512",
      description = "The most that an open loop has to one HTTP server.")
  int connections;

  @Option(
      names = "--per-socket",
      showDefaultValue = Visibility.NEVER,
      description =
          "A database gets another WebSocket when each has this many requests under way."
              + " Turso's client sends at most 20.")
  int requestsPerSocket = Integer.MAX_VALUE;

  @Option(
      names = "--cores",
      defaultValue = "4",
      description = "For all of a system's processes. The client takes those after them.")
  int cores;

  @Option(
      names = "--client-cores",
      defaultValue = "8",
      description = "The most that the client takes.")
  int mostClientCores;

  @Option(
      names = "--small-hosts",
      description = "Flotilla has a site on each of the cores but the last, which is the centre's.")
  boolean smallHosts;

  @Option(
      names = "--one-region",
      description =
          "Flotilla's sites are in one region, so that each can have a hot database's copy.")
  boolean inOneRegion;

  @Option(names = "--tls", description = "Flotilla uses TLS, with clients and between its nodes.")
  boolean hasTls;

  @Option(names = "--first-core", defaultValue = "0")
  int firstCore;

  @Option(names = "--port", defaultValue = "7500", description = "The first of the servers' ports.")
  int port;

  public static void main(String[] arguments) {
    CommandLine command = new CommandLine(new Compare()).setCaseInsensitiveEnumValuesAllowed(true);
    System.exit(command.execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    int spare = Runtime.getRuntime().availableProcessors() - firstCore - cores;
    checkArgument(spare > 0, "the client needs a core after the servers'; lower --cores");
    Cores clientCores = new Cores(firstCore + cores, Math.min(spare, mostClientCores));
    Cores allCores = new Cores(firstCore, cores + clientCores.count());
    List<Contender> contenders = systems.stream().map(it -> contender(it, allCores)).toList();
    clientCores.pinThisProcess();

    // A quarter of the client's cores are left to its collector and compilers.
    int threads = clientCores.count() - clientCores.count() / 4;
    int bound = Math.max(connections, Collections.max(plan.clientCounts));
    Table.printHead();
    for (int databases : sizes) {
      for (Contender contender : contenders) {
        try (Clients clients = new Clients(threads, bound, requestsPerSocket)) {
          measure(contender, clients, databases);
        }
      }
    }
    return 0;
  }

  private Contender contender(String system, Cores allCores) {
    int equals = system.indexOf('=');
    if (equals > 0) {
      return flotilla(system.substring(0, equals), Path.of(system.substring(equals + 1)), allCores);
    }
    return switch (system.toLowerCase(Locale.ROOT)) {
      case "flotilla" -> flotilla(system, ROOT, allCores);
      case "postgresql" -> postgres(system, PostgresTarget.USUAL_CONNECTIONS);
      case "pg-tuned" -> postgres(system, PostgresTarget.TUNED_CONNECTIONS);
      case "workerd" ->
          new Contender(
              system,
              (servers, clients) -> new WorkerdTarget(ROOT.resolve("peers"), servers, clients));
      default -> throw new IllegalArgumentException("no such system: " + system);
    };
  }

  private static Contender postgres(String name, int connections) {
    return new Contender(
        name, (servers, clients) -> new PostgresTarget(servers, clients, connections));
  }

  /** Nodes with no AOT cache would make one while they are measured, so that is done first. */
  private Contender flotilla(String name, Path checkout, Cores allCores) {
    String program = checkout.resolve("bin/flotilla").toString();
    checkArgument(Files.exists(Path.of(program)), "%s is not a checkout of Flotilla", checkout);
    return new Contender(
        name,
        (servers, clients) -> {
          Servers builder = new Servers(servers.dir(), allCores, port);
          builder.run(program, "--version");
          if (Files.notExists(checkout.resolve("target/program/node.aot"))) {
            builder.run(program, "warm");
          }
          return new FlotillaTarget(
              checkout,
              servers,
              clients,
              allCores,
              new EdgeChoice(homes, homeEdges, remoteShare, balanced),
              smallHosts ? cores - 1 : 0,
              inOneRegion ? List.of("--regions=1") : List.of(),
              hasTls);
        });
  }

  /** After a failure the folder stays, with the servers' logs. */
  private void measure(Contender contender, Clients clients, int databases) throws IOException {
    Path dir = Files.createTempDirectory("flotilla-compare");
    Servers servers = new Servers(dir, new Cores(firstCore, cores), port);
    Table table = new Table(contender.name().toUpperCase(Locale.ROOT));
    try (Target target = contender.starter().start(servers, clients)) {
      Thread onInterrupt = new Thread(target::close);
      Runtime.getRuntime().addShutdownHook(onInterrupt);
      try {
        new Trial(plan, servers, target, clients, table, databases).run();
      } finally {
        Runtime.getRuntime().removeShutdownHook(onInterrupt);
      }
    }
    MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
