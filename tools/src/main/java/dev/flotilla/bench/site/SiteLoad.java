package dev.flotilla.bench.site;

import static com.google.common.base.Preconditions.checkArgument;

import dev.flotilla.bench.app.Account;
import dev.flotilla.bench.app.Database;
import dev.flotilla.bench.load.Audit;
import dev.flotilla.bench.load.Load;
import dev.flotilla.bench.load.Population;
import dev.flotilla.bench.load.Rates;
import dev.flotilla.bench.load.Workers;
import dev.flotilla.bench.load.Workload;
import dev.flotilla.bench.measure.StoreMeter;
import dev.flotilla.client.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code flotilla bench site}. */
@Command(
    name = "site",
    description = {
      "Offer one site's share of a fleet's load, over its share of --databases active ones, and"
          + " write a record for `bench merge`.",
      "Run it beside every site, with the same options, after `bench fill`."
    })
public final class SiteLoad extends SiteCommand {
  private static final int PROBED_DATABASES = 4;
  private static final int SHARED_EVERY = 400;

  @Option(
      names = "--start",
      required = true,
      paramLabel = "UNIX-SECONDS",
      description = "When every site begins.")
  long startSecond;

  @Option(
      names = "--stages",
      required = true,
      split = ",",
      paramLabel = "SECONDS:QUERIES[:LIFECYCLES]",
      description = "The whole fleet's rates, one after another.")
  List<String> stages = List.of();

  @Option(
      names = "--shared",
      description =
          "Databases that all sites query: the most popular, and as many that soon will be. By"
              + " default, one in 400.")
  @Nullable Integer shared;

  @Option(
      names = "--create-trips",
      paramLabel = "MS",
      description =
          "The round trips that a create at this site needs: to the centre, and from there to a"
              + " write quorum. They are taken off a new database's wait.")
  int createTripsMillis;

  @Option(names = "--record", required = true, description = "The file to write.")
  Path record = Path.of("");

  @Option(
      names = "--catalog",
      paramLabel = "JDBC-URL",
      description = "For one site only: also measure this PostgreSQL, and the control nodes.")
  @Nullable String catalogUrl;

  @Override
  int run(Site site) throws IOException, InterruptedException, SQLException {
    Rates rates =
        new Rates(stages.stream().map(Rates.Stage::parse).toList()).sharingLifecycles(site.share());
    Workers home = site.workers().only(this::isOwn);
    List<ClusterFile.Edge> edges = site.cluster().edges();
    Ranking ranking =
        new Ranking(
            edges, name, workload, shared == null ? workload.databases / SHARED_EVERY : shared);
    try (Timeline timeline = new Timeline(Files.newBufferedWriter(record), workload.timeout());
        Balancer balancer =
            new Balancer(
                edges, name, workload.remote, Duration.ofMillis(createTripsMillis), timeline)) {
      Account common = site.mix().open("fleet-shared-" + startSecond).join();
      SharedDatabases popular = new SharedDatabases(home, workload, common, ranking, name);
      Population active =
          new Population(
              home,
              workload,
              concat(List.of(common), site.mix().accounts()),
              concat(popular.open(), takeActive(site, ranking.own())));
      UsageProbe probe = new UsageProbe(site.workers(), balancer, probed(site, home), timeline);
      site.workers().connectEverywhere();
      Thread.sleep(Audit.USAGE_LAG); // Usage must first have counted what a fill has just written.
      Map<String, Long> before = new Audit(home, active, timeline::wrong).counted();
      before.remove(common.slug()); // It is new, and other sites may still be setting theirs up.

      Duration wait = Duration.between(Instant.now(), Instant.ofEpochSecond(startSecond));
      checkArgument(!wait.isNegative(), "--start passed before this site was ready");
      Thread.sleep(wait);
      Load load =
          new Load(
              site.workers(),
              workload,
              active,
              ranking,
              balancer,
              rates,
              timeline,
              timeline::sentLate);
      watch(
          Duration.ofMillis((long) (rates.seconds() * 1e3)),
          costs(site, timeline),
          probe,
          timeline);
      load.stop();
      timeline.flush();

      terminal.progress("Reading the writes back, and comparing them with usage");
      Workers near = site.workers().only(balancer.homes()::contains);
      List<Audit.Charge> accounts =
          new Audit(near, active, timeline::wrong).charges(before, Audit.USAGE_LAG);
      timeline.finish(concat(accounts, popular.charges()));
      terminal.progress("Done");
    }
    return 0;
  }

  private static <T> List<T> concat(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  private List<Database> takeActive(Site site, int count) throws SQLException {
    Iterator<Inventory.Item> away = shuffled(site.inventory().take(awayAmong(count), true));
    Iterator<Inventory.Item> own = shuffled(site.inventory().take(count - awayAmong(count), false));
    List<Database> active = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Database database = site.mix().database(livesAway(i) ? away.next() : own.next());
      database.usedNanos = System.nanoTime() - Duration.ofDays(1).toNanos();
      active.add(database);
    }
    workload.seed = workload.seed * 31 + name.hashCode(); // Or all sites would send in step.
    return active;
  }

  /** So that popularity has nothing to do with a database's size or account. */
  private Iterator<Inventory.Item> shuffled(List<Inventory.Item> items) {
    Collections.shuffle(items, new Random(workload.seed + name.hashCode()));
    return items.iterator();
  }

  private Population probed(Site site, Workers home) {
    Workload few = new Workload();
    few.accounts = 1;
    few.databases = PROBED_DATABASES;
    Population population = new Population(home, few, site.cluster().adminToken());
    population.fill();
    return population;
  }

  private Costs costs(Site site, Timeline timeline) {
    List<ClusterFile.Node> nodes =
        site.cluster().nodes().stream()
            .filter(node ->
                node.site().equals(name)
                    || (catalogUrl != null && node.roles().equals(List.of("control"))))
            .toList();
    return new Costs(nodes, catalogUrl == null ? null : new StoreMeter(catalogUrl), timeline);
  }

  private static void watch(Duration length, Costs costs, UsageProbe probe, Timeline timeline)
      throws IOException, InterruptedException {
    long endNanos = System.nanoTime() + length.toNanos();
    List<Thread> watchers = List.of(start(costs::run), start(probe::run));
    while (System.nanoTime() - endNanos < 0) {
      Thread.sleep(Duration.ofSeconds(1));
      timeline.flush();
    }
    watchers.forEach(Thread::interrupt);
  }

  private interface Watcher {
    void run() throws InterruptedException;
  }

  private static Thread start(Watcher watcher) {
    return Thread.startVirtualThread(() -> {
      try {
        watcher.run();
      } catch (InterruptedException ended) {
        // The load is over.
      }
    });
  }
}
