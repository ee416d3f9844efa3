package dev.flotilla.bench.hosts;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.flotilla.bench.app.Database;
import dev.flotilla.bench.app.Verdict;
import dev.flotilla.bench.load.Doors;
import dev.flotilla.bench.measure.Sample;
import dev.flotilla.bench.measure.Sample.Kind;
import dev.flotilla.bench.measure.Waits;
import dev.flotilla.bench.scenario.LocalFleet;
import dev.flotilla.client.ClusterFile;
import dev.flotilla.client.ClusterFile.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Kills nodes under the load, and says how the queries fared. */
record Outages(Driver driver, ClusterFile cluster, LocalFleet fleet) {
  private static final Duration LEAD_IN = Duration.ofSeconds(3);
  private static final Duration ABSENCE = Duration.ofSeconds(15);

  /** Says from which second on 99% of each second's queries were answered. */
  String killAll(double rate, int seconds) throws IOException, InterruptedException {
    Queue<Sample> samples = new ConcurrentLinkedQueue<>();
    Driver.Offer load = driver.start(driver.doors(), rate, samples::add);
    Thread.sleep(LEAD_IN);
    long killedNanos = System.nanoTime();
    fleet.kill(cluster.nodes());
    fleet.start(cluster.nodes());
    Thread.sleep(Duration.ofSeconds(seconds).minusNanos(System.nanoTime() - killedNanos));
    load.stop();
    fleet.awaitHealth();
    Predicate<Sample> isRight = sample -> sample.verdict() instanceof Verdict.Right;
    Aftermath aftermath = Aftermath.of(samples, killedNanos, seconds);
    Aftermath creates = Aftermath.of(samples, Kind.CREATE::equals, killedNanos, seconds);
    return String.format(
        Locale.ROOT,
        "crash %.0f/s for %s s: 99%% answered from second %s, and within a second from %s, creates"
            + " from %s; p99 ms of each 10 s: %s; %% answered in each 5 s: %s",
        rate,
        seconds,
        aftermath.secondsUntil(isRight),
        aftermath.secondsUntil(sample -> !driver.isLate(sample)),
        creates.secondsUntil(isRight),
        aftermath.p99sOfEach(10, driver.timeout()),
        aftermath.percentagesOfFives(isRight));
  }

  /** The host's edge dies with it, so its clients use the next edge, as behind a load balancer. */
  String killOneHost(double rate, int seconds) throws IOException, InterruptedException {
    Node victim = fleet.withRole("host").getFirst();
    Map<String, Integer> shards = driver.shards(cluster.adminToken());
    Set<Integer> led = fleet.shardsLedBy(victim);
    Waits ledThere = new Waits();
    Waits ledElsewhere = new Waits();
    Driver.Offer load =
        driver.start(
            new FromEdge(driver.doors(), () -> 1),
            rate,
            sample -> {
              if (sample.kind().isQuery()) {
                (led.contains(shards.get(sample.database())) ? ledThere : ledElsewhere)
                    .add(sample.chargedNanos(driver.timeout()));
              }
            });
    Thread.sleep(LEAD_IN);
    fleet.kill(List.of(victim));
    Thread.sleep(Duration.ofSeconds(seconds).minus(LEAD_IN));
    load.stop();
    fleet.start(List.of(victim));
    fleet.awaitEdges();
    fleet.awaitHealth();
    return String.format(
        Locale.ROOT,
        "kill %.0f/s for %s s: p99 ms of databases led elsewhere %.1f, and led there %.1f; longest"
            + " %.0f",
        rate,
        seconds,
        ledElsewhere.summary().p99Ms(),
        ledThere.summary().p99Ms(),
        ledThere.summary().maxMs());
  }

  /** The host's clients come back all at once, as soon as its edge says that it is ready. */
  String bringBackOneHost(double rate, int seconds) throws IOException, InterruptedException {
    List<Node> victim = List.of(fleet.withRole("host").getFirst());
    Queue<Sample> samples = new ConcurrentLinkedQueue<>();
    AtomicInteger firstEdge = new AtomicInteger(1);
    Driver.Offer load =
        driver.start(new FromEdge(driver.doors(), firstEdge::get), rate, samples::add);
    Thread.sleep(LEAD_IN);
    fleet.kill(victim);
    Thread.sleep(ABSENCE);
    long startedNanos = System.nanoTime();
    fleet.start(victim);
    fleet.awaitReadiness(cluster.edges().getFirst());
    long readySeconds = NANOSECONDS.toSeconds(System.nanoTime() - startedNanos);
    firstEdge.set(0);
    fleet.awaitHealth();
    long healthySeconds = NANOSECONDS.toSeconds(System.nanoTime() - startedNanos);
    Thread.sleep(Duration.ofSeconds(seconds).minusNanos(System.nanoTime() - startedNanos));
    load.stop();
    Aftermath aftermath = Aftermath.of(samples, startedNanos, seconds);
    return String.format(
        Locale.ROOT,
        "return %.0f/s for %s s: clients back in second %s, and all shards in %s; p99 ms %s, and of"
            + " each 5 s: %s",
        rate,
        seconds,
        readySeconds,
        healthySeconds,
        aftermath.p99sOfEach(seconds, driver.timeout()).getFirst(),
        aftermath.p99sOfEach(5, driver.timeout()));
  }

  /** The clients of earlier edges use the edge {@code first}. */
  private record FromEdge(Doors doors, IntSupplier first) implements Doors {
    @Override
    public int home(int index) {
      return Math.max(first.getAsInt(), doors.home(index));
    }

    @Override
    public int homeOrElsewhere(int home, RandomGenerator random) {
      return Math.max(first.getAsInt(), doors.homeOrElsewhere(home, random));
    }

    @Override
    public int entry(int index, RandomGenerator random) {
      return Math.max(first.getAsInt(), doors.entry(index, random));
    }

    @Override
    public long detourNanos(Database database) {
      return doors.detourNanos(database);
    }
  }
}
