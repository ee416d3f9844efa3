package dev.flotilla.bench.hosts;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Streams;
import dev.flotilla.bench.load.Doors;
import dev.flotilla.bench.load.Load;
import dev.flotilla.bench.load.Popularity;
import dev.flotilla.bench.load.Rates;
import dev.flotilla.bench.load.Workload;
import dev.flotilla.bench.measure.Sample;
import dev.flotilla.bench.measure.Tally;
import dev.flotilla.bench.scenario.LocalFleet;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;

/** Offers one rate after another to a filled cluster. Each span draws new traffic. */
final class Driver {
  private static final Duration LATE = Duration.ofSeconds(1);
  private static final Duration POLL = Duration.ofMillis(100);

  private final List<Traffic> parts;
  private final Doors doors;
  private final LocalFleet fleet;
  private final Consumer<Sample> witness;
  private final long startNanos = System.nanoTime();

  /** The parts of a load that is being offered. */
  record Offer(List<Load> loads) {
    /** Returns once every request has ended. */
    void stop() {
      loads.stream().map(Load::drain).toList().forEach(CompletableFuture::join);
    }
  }

  /** The witness is given every sample. */
  Driver(List<Traffic> parts, Doors doors, LocalFleet fleet, Consumer<Sample> witness) {
    this.parts = parts;
    this.doors = doors;
    this.fleet = fleet;
    this.witness = witness;
  }

  /** The queries a second that the load stands for. */
  double ownRate() {
    return parts.stream().mapToDouble(part -> part.workload().rate).sum();
  }

  Span offer(double rate, int seconds) throws IOException, InterruptedException {
    return run(rate, scaledTo(rate), seconds, Double.POSITIVE_INFINITY);
  }

  /** The hot database gets {@code hotRate}, and the others their share of {@code rate}. */
  Offer flood(
      double rate, double hotRate, Consumer<Sample> others, Consumer<Sample> hot, Tally both) {
    checkArgument(parts.size() == 2, "only the region's load has a hot database");
    Traffic ordinary = parts.getFirst();
    Rates usual = scaledTo(rate).apply(ordinary.workload());
    return new Offer(
        List.of(
            start(ordinary, doors, usual, both, others),
            start(parts.getLast(), doors, Rates.steady(hotRate, 0), both, hot)));
  }

  /** Ends as soon as the rate can no longer be held. */
  Span attempt(double rate, int seconds) throws IOException, InterruptedException {
    return run(rate, scaledTo(rate), seconds, Span.allowance(rate, seconds));
  }

  Span lifecyclesAlone(double lifecycles, int seconds) throws IOException, InterruptedException {
    return run(
        0,
        workload -> Rates.steady(0, workload.lifecycles > 0 ? lifecycles : 0),
        seconds,
        Double.POSITIVE_INFINITY);
  }

  private Function<Workload, Rates> scaledTo(double rate) {
    double scale = rate / ownRate();
    return workload -> Rates.steady(workload.rate * scale, workload.lifecycles * scale);
  }

  private Span run(double rate, Function<Workload, Rates> rates, int seconds, double mostLate)
      throws IOException, InterruptedException {
    List<Tally> tallies = newTallies();
    LongAdder late = new LongAdder();
    HostsCpu before = HostsCpu.read(fleet);
    tallies.forEach(Tally::begin);
    long beganNanos = System.nanoTime();
    Offer offer =
        start(
            doors,
            rates,
            tallies,
            sample -> {
              if (sample.kind().isQuery() && isLate(sample)) {
                late.increment();
              }
            });
    while (secondsSince(beganNanos) < seconds && late.sum() <= mostLate) {
      Thread.sleep(POLL);
    }
    double offered = secondsSince(beganNanos);
    offer.stop();
    return new Span(
        rate,
        offered,
        tallies.stream().map(Tally::summary).toList(),
        late.sum(),
        HostsCpu.read(fleet).since(before));
  }

  List<HostMemory> memory() throws IOException {
    return HostMemory.ofHosts(fleet);
  }

  Doors doors() {
    return doors;
  }

  /** The shard of each database, by its name. */
  Map<String, Integer> shards(String adminToken) {
    Map<String, Integer> shards = new HashMap<>();
    parts.forEach(part -> shards.putAll(part.population().shards(adminToken)));
    return shards;
  }

  /** Starts a load that the caller stops. */
  Offer start(Doors doors, double rate, Consumer<Sample> samples) {
    return start(doors, scaledTo(rate), newTallies(), samples);
  }

  Duration timeout() {
    return parts.getFirst().workload().timeout();
  }

  boolean isLate(Sample sample) {
    return sample.chargedNanos(timeout()) > LATE.toNanos();
  }

  private List<Tally> newTallies() {
    return parts.stream().map(_ -> new Tally(timeout())).toList();
  }

  private Offer start(
      Doors doors, Function<Workload, Rates> rates, List<Tally> tallies, Consumer<Sample> samples) {
    return new Offer(
        Streams.zip(
                parts.stream(),
                tallies.stream(),
                (part, tally) -> start(part, doors, rates.apply(part.workload()), tally, samples))
            .toList());
  }

  private Load start(
      Traffic part, Doors doors, Rates rates, Tally tally, Consumer<Sample> samples) {
    Workload workload = part.workload();
    workload.seed = System.nanoTime();
    Popularity popularity =
        new Popularity(part.population().databases().size(), workload.zipf, workload.drift);
    double drifted = secondsSince(startNanos);
    return new Load(
        part.workers(),
        workload,
        part.population(),
        (random, seconds) -> popularity.draw(random, drifted + seconds),
        doors,
        rates,
        samples.andThen(tally).andThen(witness),
        tally::sentLate);
  }

  private static double secondsSince(long nanos) {
    return (System.nanoTime() - nanos) / 1e9;
  }
}
