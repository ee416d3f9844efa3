package dev.flotilla.bench.hosts;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.flotilla.bench.app.Verdict;
import dev.flotilla.bench.measure.Sample;
import dev.flotilla.bench.measure.Sample.Kind;
import dev.flotilla.bench.scenario.LocalFleet;
import dev.flotilla.client.ClusterFile;
import dev.flotilla.client.ClusterFile.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;

/**
 * Makes nodes fail under the load, and says how the queries fared. A fault of one host strikes the
 * first. Its clients use the next edge from just before, and come back all at once, as soon as its
 * own says that it is ready.
 *
 * @param victimCores those of the first host
 */
record Outages(Driver driver, ClusterFile cluster, LocalFleet fleet, List<Integer> victimCores) {
  /** Of a host that is killed only to return. */
  static final int ABSENCE_SECONDS = 15;

  private static final Duration LEAD_IN = Duration.ofSeconds(3);
  private static final Duration LEAD_OUT = Duration.ofSeconds(5);

  /** Says from which second on 99% of each second's queries were answered. */
  String killAll(double rate, int seconds) throws IOException, InterruptedException {
    Run run = new Run(rate);
    Thread.sleep(LEAD_IN);
    long killedNanos = System.nanoTime();
    fleet.kill(cluster.nodes());
    fleet.start(cluster.nodes());
    run.endAfter(killedNanos, seconds);
    fleet.awaitHealth();
    Predicate<Sample> isRight = sample -> sample.verdict() instanceof Verdict.Right;
    Aftermath aftermath = Aftermath.of(run.samples, killedNanos, seconds);
    return String.format(
        Locale.ROOT,
        "crash %.0f/s for %s s: 99%% answered from second %s, and within a second from %s, creates"
            + " from %s; p99 ms of each 10 s: %s; %% answered in each 5 s: %s; failed %s",
        rate,
        seconds,
        aftermath.secondsUntil(isRight),
        aftermath.secondsUntil(sample -> !driver.isLate(sample)),
        run.creates(killedNanos, seconds).secondsUntil(isRight),
        aftermath.p99sOfEach(10, driver.timeout()),
        aftermath.percentagesOfFives(isRight),
        aftermath.failures());
  }

  /** The host is away for {@code awaySeconds}, and is then watched for at least the others. */
  String killOneHost(double rate, int awaySeconds, int backSeconds)
      throws IOException, InterruptedException {
    Predicate<Sample> isLedThere = ledByVictim();
    Run run = new Run(rate);
    run.doors.takeOut(0);
    Thread.sleep(LEAD_IN);
    long killedNanos = System.nanoTime();
    fleet.kill(List.of(victim()));
    sleepUntil(killedNanos, awaySeconds);
    long startedNanos = System.nanoTime();
    fleet.start(List.of(victim()));
    String back = run.awaitReturn("return", startedNanos, backSeconds);
    return run.describeFault("kill", killedNanos, awaySeconds, isLedThere) + "\n" + back;
  }

  String pauseOneHost(double rate, int seconds) throws IOException, InterruptedException {
    Predicate<Sample> isLedThere = ledByVictim();
    Run run = new Run(rate);
    run.doors.takeOut(0);
    Thread.sleep(LEAD_IN);
    long pausedNanos = System.nanoTime();
    fleet.pause(victim());
    try {
      sleepUntil(pausedNanos, seconds);
    } finally {
      fleet.resume(victim());
    }
    String back = run.awaitReturn("resume", System.nanoTime(), /* leastSeconds= */ 0);
    return run.describeFault("pause", pausedNanos, seconds, isLedThere) + "\n" + back;
  }

  /** This host's edge lives, so it keeps its clients for as long as it says that it is ready. */
  String slowOneHost(double rate, int seconds) throws IOException, InterruptedException {
    Predicate<Sample> isLedThere = ledByVictim();
    Run run = new Run(rate);
    Thread.sleep(LEAD_IN);
    long slowedNanos = System.nanoTime();
    try (Spinners spinners = new Spinners()) {
      spinners.start(victimCores, Duration.ofSeconds(seconds).plus(LEAD_OUT));
      while (secondsSince(slowedNanos) < seconds) {
        if (fleet.isReady(cluster.edges().getFirst())) {
          run.doors.putBack();
        } else {
          run.doors.takeOut(0);
        }
        Thread.sleep(Duration.ofMillis(250));
      }
    }
    String back = run.awaitReturn("recovery", System.nanoTime(), /* leastSeconds= */ 0);
    return run.describeFault("slow", slowedNanos, seconds, isLedThere) + "\n" + back;
  }

  /** Restarts each host cleanly, as soon as the last one says that another may be stopped. */
  String upgrade(double rate) throws IOException, InterruptedException {
    Run run = new Run(rate);
    Thread.sleep(LEAD_IN);
    long beganNanos = System.nanoTime();
    List<Integer> stops = new ArrayList<>();
    List<Node> hosts = fleet.withRole("host");
    for (int i = 0; i < hosts.size(); i++) {
      run.doors.takeOut(i);
      Thread.sleep(Duration.ofSeconds(1));
      stops.add(secondsSince(beganNanos));
      fleet.stop(hosts.get(i));
      fleet.start(List.of(hosts.get(i)));
      fleet.awaitReadiness(cluster.edges().get(i));
      run.doors.putBack();
      fleet.awaitFullWeight(hosts.get(i));
    }
    fleet.awaitHealth();
    int seconds = secondsSince(beganNanos) + (int) LEAD_OUT.toSeconds();
    run.endAfter(beganNanos, seconds);
    return String.format(
        Locale.ROOT,
        "upgrade %.0f/s for %s s: stops in seconds %s; %s",
        rate,
        seconds,
        stops,
        run.describeAll(beganNanos, seconds));
  }

  private Node victim() {
    return fleet.withRole("host").getFirst();
  }

  private Predicate<Sample> ledByVictim() {
    Map<String, Integer> shards = driver.shards(cluster.adminToken());
    Set<Integer> led = fleet.shardsLedBy(victim());
    return sample -> led.contains(shards.get(sample.database()));
  }

  private static int secondsSince(long nanos) {
    return (int) NANOSECONDS.toSeconds(System.nanoTime() - nanos);
  }

  private static void sleepUntil(long fromNanos, int seconds) throws InterruptedException {
    Thread.sleep(Duration.ofSeconds(seconds).minusNanos(System.nanoTime() - fromNanos));
  }

  /** The load of one step. */
  private final class Run {
    final Queue<Sample> samples = new ConcurrentLinkedQueue<>();
    final Rerouted doors = new Rerouted(driver.doors(), cluster.edges().size());
    private final double rate;
    private final Driver.Offer load;

    Run(double rate) {
      this.rate = rate;
      this.load = driver.start(doors, rate, samples::add);
    }

    void endAfter(long fromNanos, int seconds) throws InterruptedException {
      sleepUntil(fromNanos, seconds);
      load.stop();
    }

    /** Ends the load once the first host has had its clients and its shards back for a while. */
    String awaitReturn(String label, long fromNanos, int leastSeconds) throws InterruptedException {
      fleet.awaitReadiness(cluster.edges().getFirst());
      int readySeconds = secondsSince(fromNanos);
      doors.putBack();
      fleet.awaitHealth();
      int healthySeconds = secondsSince(fromNanos);
      int seconds = Math.max(leastSeconds, healthySeconds + (int) LEAD_OUT.toSeconds());
      endAfter(fromNanos, seconds);
      return String.format(
          Locale.ROOT,
          "%s %.0f/s for %s s: clients back in second %s, and all shards in %s; %s",
          label,
          rate,
          seconds,
          readySeconds,
          healthySeconds,
          describeAll(fromNanos, seconds));
    }

    String describeFault(String label, long fromNanos, int seconds, Predicate<Sample> isLedThere) {
      Aftermath all = Aftermath.of(samples, fromNanos, seconds);
      return String.format(
          Locale.ROOT,
          "%s %.0f/s for %s s: databases led elsewhere: %s; led there: %s",
          label,
          rate,
          seconds,
          all.only(isLedThere.negate()).figures(driver.timeout()),
          all.only(isLedThere).figures(driver.timeout()));
    }

    String describeAll(long fromNanos, int seconds) {
      return Aftermath.of(samples, fromNanos, seconds).figures(driver.timeout())
          + "; creates failed "
          + creates(fromNanos, seconds).failures();
    }

    Aftermath creates(long fromNanos, int seconds) {
      return Aftermath.of(samples, Kind.CREATE::equals, fromNanos, seconds);
    }
  }
}
