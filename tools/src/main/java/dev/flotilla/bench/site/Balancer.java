package dev.flotilla.bench.site;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toMap;

import dev.flotilla.bench.app.Database;
import dev.flotilla.bench.app.Verdict;
import dev.flotilla.bench.load.Doors;
import dev.flotilla.bench.measure.Sample;
import dev.flotilla.client.ClusterFile;
import dev.flotilla.client.Http;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Stands in for the load balancer in front of one site's users. It checks each edge's health, and
 * keeps new requests away from one that has failed twice running. When the whole site has failed,
 * its users go to the nearest edges that have not.
 */
final class Balancer implements Doors, AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(2);
  private static final int FAILURES = 2;

  /** More than one, since the generator may open fewer connections to them than to its own. */
  private static final int STAND_INS_PER_EDGE = 3;

  /** What the checks have found, for other threads to read. */
  private record View(int[] homes, int[] others, Map<String, Long> detourNanos) {}

  private final Http http = new Http();
  private final List<ClusterFile.Edge> edges;
  private final String site;
  private final Consumer<Sample> samples;
  private final double remoteShare;
  private final Duration createTrips;
  private final int[] own;
  private final int[] others;
  private final int[] failures;
  private final long[] leastRoundTripNanos;
  private volatile View view;

  Balancer(
      List<ClusterFile.Edge> edges,
      String site,
      double remoteShare,
      Duration createTrips,
      Consumer<Sample> samples) {
    this.createTrips = createTrips;
    this.samples = samples;
    this.site = site;
    this.remoteShare = remoteShare;
    this.edges = edges;
    this.own =
        IntStream.range(0, edges.size()).filter(i -> edges.get(i).site().equals(site)).toArray();
    this.others = Doors.outside(edges, site);
    this.failures = new int[edges.size()];
    this.leastRoundTripNanos = new long[edges.size()];
    Arrays.fill(leastRoundTripNanos, Long.MAX_VALUE);
    this.view = new View(own, others, Map.of());
    long period = PERIOD.toMillis();
    for (int i = 0; i < edges.size(); i++) {
      int edge = i;
      http.loop()
          .scheduleAtFixedRate(() -> check(edge), period * i / edges.size(), period, MILLISECONDS);
    }
    http.loop().scheduleAtFixedRate(this::publish, period, period / 4, MILLISECONDS);
  }

  @Override
  public int home(int index) {
    int[] homes = view.homes();
    return homes[index % homes.length];
  }

  @Override
  public int homeOrElsewhere(int home, RandomGenerator random) {
    return Doors.choose(home, view.others(), remoteShare, random);
  }

  /** At any edge of the site. A query is remote when its database lives away. */
  @Override
  public int entry(int index, RandomGenerator random) {
    return home(random.nextInt(Integer.MAX_VALUE));
  }

  @Override
  public long detourNanos(Database database) {
    return view.detourNanos().getOrDefault(database.awayAt, 0L);
  }

  /** A read that enters at another site goes there, and from there back to its database. */
  @Override
  public long firstAnswerDetourNanos(int entry) {
    return createTrips.toNanos() + 2 * view.detourNanos().getOrDefault(edges.get(entry).site(), 0L);
  }

  /** Where the site's users enter now. */
  List<ClusterFile.Edge> homes() {
    return Arrays.stream(view.homes()).mapToObj(edges::get).toList();
  }

  private void check(int edge) {
    long sentNanos = System.nanoTime();
    http.getText(edges.get(edge).url().resolve("/health"), PERIOD)
        .thenAccept(reply -> {
          failures[edge] = reply.ok() ? 0 : failures[edge] + 1;
          if (reply.ok()) {
            answered(edge, sentNanos, System.nanoTime());
          }
        });
  }

  private void answered(int edge, long sentNanos, long doneNanos) {
    long least = Math.min(leastRoundTripNanos[edge], doneNanos - sentNanos);
    leastRoundTripNanos[edge] = least;
    if (!edges.get(edge).site().equals(site)) {
      samples.accept(
          new Sample(Sample.Kind.EMPTY_AWAY, "", sentNanos, doneNanos, least, Verdict.RIGHT));
    }
  }

  private void publish() {
    int[] homes = healthy(own);
    int[] elsewhere = healthy(others);
    if (homes.length == 0) {
      homes =
          Arrays.stream(elsewhere)
              .boxed()
              .sorted(Comparator.comparingLong(edge -> leastRoundTripNanos[edge]))
              .limit((long) STAND_INS_PER_EDGE * own.length)
              .mapToInt(Integer::intValue)
              .toArray();
    }
    view =
        new View(
            homes.length > 0 ? homes : own, elsewhere.length > 0 ? elsewhere : others, detours());
  }

  private int[] healthy(int[] among) {
    return Arrays.stream(among).filter(edge -> failures[edge] < FAILURES).toArray();
  }

  /** By site, the least round trip to it. */
  private Map<String, Long> detours() {
    return Arrays.stream(others)
        .filter(edge -> leastRoundTripNanos[edge] != Long.MAX_VALUE)
        .boxed()
        .collect(
            toMap(edge -> edges.get(edge).site(), edge -> leastRoundTripNanos[edge], Math::min));
  }

  @Override
  public void close() {
    http.close();
  }
}
