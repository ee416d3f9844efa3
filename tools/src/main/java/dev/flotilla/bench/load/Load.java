package dev.flotilla.bench.load;

import dev.flotilla.bench.app.Account;
import dev.flotilla.bench.app.Database;
import dev.flotilla.bench.app.Query;
import dev.flotilla.bench.app.Verdict;
import dev.flotilla.bench.measure.Sample;
import dev.flotilla.client.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;

/** The traffic: Poisson arrivals of queries and of lifecycles, until it is stopped. */
public final class Load {
  private static final double NANOS_PER_SECOND = 1e9;

  private final Workers workers;
  private final Workload workload;
  private final Population population;
  private final Consumer<Sample> samples;
  private final LongConsumer lateness;
  private final Audience audience;
  private final Doors doors;
  private final Rates rates;
  private final List<Pacer> pacers = new ArrayList<>();
  private final long startNanos;

  /**
   * Starts it. Any of the workers' threads may call the listeners.
   *
   * @param lateness told how many nanoseconds after it was due each query was sent
   */
  public Load(
      Workers workers,
      Workload workload,
      Population population,
      Consumer<Sample> samples,
      LongConsumer lateness) {
    this(
        workers,
        workload,
        population,
        new Popularity(population.databases().size(), workload.zipf, workload.drift),
        Doors.everywhere(workers.edges(), workload.remote),
        Rates.steady(workload.rate, workload.lifecycles),
        samples,
        lateness);
  }

  public Load(
      Workers workers,
      Workload workload,
      Population population,
      Audience audience,
      Doors doors,
      Rates rates,
      Consumer<Sample> samples,
      LongConsumer lateness) {
    this.doors = doors;
    this.rates = rates;
    this.workers = workers;
    this.workload = workload;
    this.population = population;
    this.samples = samples;
    this.lateness = lateness;
    this.audience = audience;
    this.startNanos = System.nanoTime();
    for (int thread = 0; thread < workers.count(); thread++) {
      Queries queries = new Queries(thread);
      pacers.add(new Pacer(workers.thread(thread).loop(), queries::advance, queries::send));
      addShare(thread, Rates.Stage::lifecycles, this::runLifecycle);
      addShare(thread, _ -> workload.missing, this::queryMissing);
      addShare(thread, _ -> workload.empty, this::sendEmpty);
    }
    pacers.forEach(Pacer::start);
  }

  /** Returns once every request has ended. */
  public void stop() {
    drain().join();
  }

  /** Sends no more, and completes once every request has ended. */
  public CompletableFuture<Void> drain() {
    return CompletableFuture.allOf(
        pacers.stream().map(Pacer::stop).toArray(CompletableFuture[]::new));
  }

  private long nanosAt(double seconds) {
    return startNanos + (long) (seconds * NANOS_PER_SECOND);
  }

  /**
   * One thread's queries. Every thread draws the same arrivals, and they keep them in turn. So the
   * traffic does not depend on the number of threads, none hands work over, and one database can
   * get more queries than one thread could send.
   */
  private final class Queries {
    private final RandomGenerator arrivals = new SplittableRandom(workload.seed);
    private final RandomGenerator random;
    private final int thread;
    private double seconds;
    private int index;
    private long turn;

    Queries(int thread) {
      this.thread = thread;
      this.random = new SplittableRandom(workload.seed + 1 + thread);
    }

    long advance() {
      do {
        seconds = rates.next(seconds, Rates.Stage::queries, arrivals);
        index = audience.draw(arrivals, seconds);
      } while (index == Audience.ELSEWHERE || turn++ % workers.count() != thread);
      return nanosAt(seconds);
    }

    CompletableFuture<?> send(long dueNanos) {
      lateness.accept(System.nanoTime() - dueNanos);
      Database database = population.database(index);
      boolean idle = dueNanos - database.usedNanos >= workload.idleSeconds * NANOS_PER_SECOND;
      database.usedNanos = dueNanos;
      boolean write = random.nextDouble() < workload.writes;
      Sample.Kind read = idle ? Sample.Kind.WAKE_UP : Sample.Kind.WARM_READ;
      Sample.Kind kind = write ? Sample.Kind.WRITE : read;
      Query query = write ? Query.anyWrite(database, random) : Query.anyRead(database, random);
      int edge = doors.entry(index, random);
      long roundTripNanos = doors.detourNanos(database);
      return query
          .send(workers.edge(thread, edge))
          .thenAccept(verdict -> {
            long doneNanos = System.nanoTime();
            long detourNanos =
                verdict instanceof Verdict.Right
                    ? database.detourIn(doneNanos - dueNanos, roundTripNanos)
                    : 0;
            samples.accept(
                new Sample(kind, database.name, dueNanos, doneNanos, detourNanos, verdict));
          });
    }
  }

  /** One thread's share of a stream of work that touches none of the population's databases. */
  private void addShare(int thread, ToDoubleFunction<Rates.Stage> rate, Errand errand) {
    RandomGenerator random = new SplittableRandom(workload.seed - 1 - pacers.size());
    ToDoubleFunction<Rates.Stage> share = stage -> rate.applyAsDouble(stage) / workers.count();
    double[] seconds = {0};
    pacers.add(
        new Pacer(
            workers.thread(thread).loop(),
            () -> {
              seconds[0] = rates.next(seconds[0], share, random);
              return nanosAt(seconds[0]);
            },
            dueNanos -> errand.run(thread, dueNanos, random)));
  }

  private interface Errand {
    CompletableFuture<?> run(int thread, long dueNanos, RandomGenerator random);
  }

  private CompletableFuture<?> runLifecycle(int thread, long dueNanos, RandomGenerator random) {
    int home = doors.home(random.nextInt(Integer.MAX_VALUE));
    int entry = doors.homeOrElsewhere(home, random);
    return new Lifecycle(
            population,
            freshName("preview", thread, dueNanos, random),
            dueNanos,
            doors.firstAnswerDetourNanos(entry),
            random,
            samples)
        .run(workers.edge(thread, home), workers.edge(thread, entry));
  }

  private CompletableFuture<?> queryMissing(int thread, long dueNanos, RandomGenerator random) {
    Account account = population.anyAccount(random);
    String name = freshName("missing", thread, dueNanos, random);
    return workers
        .edge(thread, random.nextInt(workers.edges().size()))
        .database(account.slug(), name, account.groupToken())
        .execute(Sql.of("SELECT 1"))
        .thenApply(
            reply -> new Sample(Sample.Kind.MISSING_NAME, name, dueNanos, Verdict.ofAbsent(reply)))
        .thenAccept(samples);
  }

  private CompletableFuture<?> sendEmpty(int thread, long dueNanos, RandomGenerator random) {
    return workers
        .edge(thread, doors.home(random.nextInt(Integer.MAX_VALUE)))
        .health()
        .thenApply(reply -> new Sample(Sample.Kind.EMPTY, "", dueNanos, Verdict.ofStatus(reply)))
        .thenAccept(samples);
  }

  /** The time alone would not do: of a million arrivals, two may be due in the same nanosecond. */
  private static String freshName(
      String prefix, int thread, long dueNanos, RandomGenerator random) {
    return prefix
        + "-"
        + thread
        + "-"
        + Long.toUnsignedString(dueNanos, 36)
        + "-"
        + Integer.toUnsignedString(random.nextInt(), 36);
  }
}
