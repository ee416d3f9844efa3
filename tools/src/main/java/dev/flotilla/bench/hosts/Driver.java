package dev.flotilla.bench.hosts;

import dev.flotilla.bench.load.Doors;
import dev.flotilla.bench.load.Load;
import dev.flotilla.bench.load.Popularity;
import dev.flotilla.bench.load.Population;
import dev.flotilla.bench.load.Rates;
import dev.flotilla.bench.load.Workers;
import dev.flotilla.bench.load.Workload;
import dev.flotilla.bench.measure.Sample;
import dev.flotilla.bench.measure.Tally;
import dev.flotilla.bench.scenario.LocalFleet;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Offers one rate after another to a filled cluster. Each span draws new traffic. */
final class Driver {
  static final int CUSTOMER_RATE = 5_000;

  private static final double LIFECYCLES_A_QUERY = 60.0 / CUSTOMER_RATE;
  private static final Duration LATE = Duration.ofSeconds(1);
  private static final Duration POLL = Duration.ofMillis(100);

  private final Workers workers;
  private final Workload workload;
  private final Population population;
  private final LocalFleet fleet;
  private final Consumer<Sample> witness;
  private final long startNanos = System.nanoTime();

  /** The witness is given every sample. */
  Driver(
      Workers workers,
      Workload workload,
      Population population,
      LocalFleet fleet,
      Consumer<Sample> witness) {
    this.workers = workers;
    this.workload = workload;
    this.population = population;
    this.fleet = fleet;
    this.witness = witness;
  }

  Span offer(double rate, int seconds) throws IOException, InterruptedException {
    return run(rate, rate * LIFECYCLES_A_QUERY, seconds, Double.POSITIVE_INFINITY);
  }

  /** Ends as soon as the rate can no longer be held. */
  Span attempt(double rate, int seconds) throws IOException, InterruptedException {
    return run(rate, rate * LIFECYCLES_A_QUERY, seconds, Span.allowance(rate, seconds));
  }

  Span lifecyclesAlone(double lifecycles, int seconds) throws IOException, InterruptedException {
    return run(0, lifecycles, seconds, Double.POSITIVE_INFINITY);
  }

  private Span run(double rate, double lifecycles, int seconds, double mostLate)
      throws IOException, InterruptedException {
    Tally tally = new Tally(workload.timeout());
    LongAdder late = new LongAdder();
    HostsCpu before = HostsCpu.read(fleet);
    tally.begin();
    long beganNanos = System.nanoTime();
    Load load =
        start(
            doors(),
            rate,
            lifecycles,
            tally,
            sample -> {
              if (sample.kind().isQuery() && isLate(sample)) {
                late.increment();
              }
            });
    while (secondsSince(beganNanos) < seconds && late.sum() <= mostLate) {
      Thread.sleep(POLL);
    }
    double offered = secondsSince(beganNanos);
    load.stop();
    return new Span(rate, offered, tally.summary(), late.sum(), HostsCpu.read(fleet).since(before));
  }

  List<HostMemory> memory() throws IOException {
    return HostMemory.ofHosts(fleet);
  }

  Doors doors() {
    return Doors.everywhere(workers.edges(), workload.remote);
  }

  /** Starts a load that the caller stops. */
  Load start(Doors doors, double rate, Consumer<Sample> samples) {
    return start(doors, rate, rate * LIFECYCLES_A_QUERY, new Tally(workload.timeout()), samples);
  }

  Duration timeout() {
    return workload.timeout();
  }

  boolean isLate(Sample sample) {
    return sample.chargedNanos(workload.timeout()) > LATE.toNanos();
  }

  private Load start(
      Doors doors, double rate, double lifecycles, Tally tally, Consumer<Sample> samples) {
    workload.seed = System.nanoTime();
    Popularity popularity =
        new Popularity(population.databases().size(), workload.zipf, workload.drift);
    double drifted = secondsSince(startNanos);
    return new Load(
        workers,
        workload,
        population,
        (random, seconds) -> popularity.draw(random, drifted + seconds),
        doors,
        Rates.steady(rate, lifecycles),
        samples.andThen(tally).andThen(witness),
        tally::sentLate);
  }

  private static double secondsSince(long nanos) {
    return (System.nanoTime() - nanos) / 1e9;
  }
}
