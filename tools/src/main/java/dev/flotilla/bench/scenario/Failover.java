package dev.flotilla.bench.scenario;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import dev.flotilla.bench.app.Verdict;
import dev.flotilla.bench.load.Audit;
import dev.flotilla.bench.load.Load;
import dev.flotilla.bench.measure.Sample;
import dev.flotilla.bench.measure.Tally;
import dev.flotilla.bench.measure.Waits;
import dev.flotilla.client.ClusterFile.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Times failover as apps see it. An edge dies with its node, so during each trial the load enters
 * at the other sites, as it would behind a load balancer.
 */
@Command(
    name = "failover",
    description = "Kill and pause leaders under load, and time until their databases answer again.")
public final class Failover extends Scenario {
  private static final Duration LEAD_IN = Duration.ofSeconds(1);

  enum Fault {
    KILL,
    PAUSE
  }

  /**
   * The trials of one kind. The traffic runs from before each fault until after the node has its
   * shards back.
   *
   * @param untilAnswering one wait for each shard that the node led, in each trial
   */
  record Trials(Waits.Summary untilAnswering, Tally.Summary ledThere, Tally.Summary ledElsewhere) {}

  record Figures(
      int trialsOfEach, Trials killed, Trials paused, Audit.Writes writes, List<String> audit) {}

  private record Totals(Waits untilAnswering, Tally ledThere, Tally ledElsewhere) {
    Trials summary() {
      return new Trials(untilAnswering.summary(), ledThere.summary(), ledElsewhere.summary());
    }
  }

  @Option(names = "--trials", description = "How many kills, and as many pauses.")
  int trials = 10;

  @Option(names = "--down", description = "Seconds that the node stays away.")
  int downSeconds = 4;

  private final Map<String, Integer> shardOf = new ConcurrentHashMap<>();

  Failover() {
    workload.lifecycles = 0;
  }

  @Override
  Outcome run(Stage stage) throws IOException, InterruptedException {
    List<Node> hosts = stage.fleet().withRole("host");
    checkArgument(hosts.stream().map(Node::site).distinct().count() >= 3, "it needs three sites");
    fill(stage);
    shardOf.putAll(stage.population().shards(stage.cluster().adminToken()));

    Totals killed = newTotals();
    Totals paused = newTotals();
    for (int trial = 0; trial < trials; trial++) {
      runTrial(stage, Fault.PAUSE, hosts.get(trial % hosts.size()), paused);
      runTrial(stage, Fault.KILL, hosts.get((trial + 1) % hosts.size()), killed);
    }

    Tally audit = new Tally(workload.timeout());
    Audit.Writes writes =
        new Audit(stage.workers(), stage.population(), audit).run(Audit.USAGE_LAG);
    long wrong =
        Stream.of(audit, killed.ledThere, killed.ledElsewhere, paused.ledThere, paused.ledElsewhere)
            .mapToLong(tally -> tally.summary().wrongAnswers())
            .sum();
    return new Outcome(
        new Figures(
            trials, killed.summary(), paused.summary(), writes, audit.summary().wrongExamples()),
        wrong);
  }

  private Totals newTotals() {
    return new Totals(new Waits(), new Tally(workload.timeout()), new Tally(workload.timeout()));
  }

  private void runTrial(Stage stage, Fault fault, Node victim, Totals totals)
      throws IOException, InterruptedException {
    LocalFleet fleet = stage.fleet();
    Set<Integer> led = fleet.shardsLedBy(victim);
    Queue<Sample> samples = new ConcurrentLinkedQueue<>();
    totals.ledThere.begin();
    totals.ledElsewhere.begin();
    Load load =
        new Load(
            stage.workers().avoiding(victim.site()),
            workload,
            stage.population(),
            samples::add,
            totals.ledElsewhere::sentLate);
    Thread.sleep(LEAD_IN);

    long beforeNanos = System.nanoTime();
    long afterNanos = strike(fleet, fault, victim);
    fleet.awaitHealth();
    Thread.sleep(LEAD_IN);
    load.stop();

    for (Sample sample : samples) {
      (led.contains(shardOf.get(sample.database())) ? totals.ledThere : totals.ledElsewhere)
          .accept(sample);
    }
    Sample slowest = Collections.max(samples, comparingLong(Sample::waitNanos));
    terminal.progress(
        "%s %s: the longest wait, %s ms, began %s ms after the fault"
            .formatted(
                fault,
                victim.name(),
                slowest.waitNanos() / 1_000_000,
                (slowest.dueNanos() - beforeNanos) / 1_000_000));
    long backNanos = afterNanos + Duration.ofSeconds(downSeconds).toNanos();
    samples.stream()
        .filter(sample ->
            sample.dueNanos() - afterNanos > 0 && led.contains(shardOf.get(sample.database())))
        .collect(groupingBy(sample -> shardOf.getOrDefault(sample.database(), 0)))
        .values()
        .forEach(
            ofShard -> totals.untilAnswering.add(answeringAt(ofShard, backNanos) - beforeNanos));
  }

  /** Takes the node away and brings it back. Gives a time by which it was surely away. */
  private long strike(LocalFleet fleet, Fault fault, Node victim)
      throws IOException, InterruptedException {
    switch (fault) {
      case KILL -> fleet.kill(List.of(victim));
      case PAUSE -> fleet.pause(victim);
    }
    long awayNanos = System.nanoTime();
    try {
      Thread.sleep(Duration.ofSeconds(downSeconds));
    } finally {
      switch (fault) {
        case KILL -> fleet.start(List.of(victim));
        case PAUSE -> fleet.resume(victim);
      }
    }
    return awayNanos;
  }

  /**
   * When a shard was answering again, given the requests that were due after its leader went away:
   * once it had acknowledged a write, and no later request failed before the node came back.
   */
  static long answeringAt(List<Sample> samples, long backNanos) {
    long firstWrite = System.nanoTime();
    for (Sample sample : samples) {
      if (sample.kind() == Sample.Kind.WRITE && sample.verdict() instanceof Verdict.Right) {
        firstWrite = Math.min(firstWrite, sample.doneNanos());
      }
    }
    return samples.stream()
        .filter(
            sample -> !(sample.verdict() instanceof Verdict.Right) && sample.dueNanos() < backNanos)
        .mapToLong(Sample::dueNanos)
        .reduce(firstWrite, Math::max);
  }
}
