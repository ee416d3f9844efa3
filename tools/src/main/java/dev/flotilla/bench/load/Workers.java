package dev.flotilla.bench.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.flotilla.bench.app.Verdict;
import dev.flotilla.client.ClusterFile;
import dev.flotilla.client.EdgeClient;
import dev.flotilla.client.Http;
import dev.flotilla.client.Reply;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** The generator's threads, each with its own connections. Task i belongs to thread i mod n. */
public final class Workers implements AutoCloseable {
  /** Enough for a stall of a second at a few thousand requests a second, in a default ulimit. */
  private static final int CONNECTIONS = 8_192;

  /** Tasks at once in {@link #forEach}. It fills the catalog's batches without overloading it. */
  private static final int IN_FLIGHT = 256;

  private static final Duration RETRY_FOR = Duration.ofMinutes(2);
  private static final long RETRY_PAUSE_MILLIS = 200;

  private final List<Http> threads;
  private final List<ClusterFile.Edge> edges;
  private final Duration timeout;

  public Workers(List<ClusterFile.Edge> edges, int count, Duration timeout) {
    this(edges, count, _ -> Math.max(1, CONNECTIONS / count / edges.size()), timeout);
  }

  public Workers(
      List<ClusterFile.Edge> edges,
      int count,
      ToIntFunction<URI> connectionsPerEdge,
      Duration timeout) {
    this(edges, start(count, connectionsPerEdge), timeout);
  }

  private Workers(List<ClusterFile.Edge> edges, List<Http> threads, Duration timeout) {
    this.edges = edges;
    this.threads = threads;
    this.timeout = timeout;
  }

  private static List<Http> start(int count, ToIntFunction<URI> connectionsPerEdge) {
    return Stream.generate(() -> new Http(connectionsPerEdge)).limit(count).toList();
  }

  /** The same threads, kept away from one site's edges. */
  public Workers avoiding(String site) {
    return only(edge -> !edge.site().equals(site));
  }

  /** The same threads, with some of the edges. */
  public Workers only(Predicate<ClusterFile.Edge> wanted) {
    return new Workers(edges.stream().filter(wanted).toList(), threads, timeout);
  }

  public int count() {
    return threads.size();
  }

  public List<ClusterFile.Edge> edges() {
    return edges;
  }

  public Http thread(int task) {
    return threads.get(task % threads.size());
  }

  /** Edge number {@code edge}, as the task's thread reaches it. */
  public EdgeClient edge(int task, int edge) {
    return new EdgeClient(thread(task), edges.get(edge % edges.size()).url(), timeout);
  }

  /**
   * Starts a connection from each thread to each edge. A request to a distant edge stands for a
   * user who is near it, and who would not wait for a handshake across the world.
   */
  public void connectEverywhere() {
    for (int thread = 0; thread < count(); thread++) {
      for (int edge = 0; edge < edges.size(); edge++) {
        thread(thread).loop().execute(edge(thread, edge)::health);
      }
    }
  }

  /** Runs tasks 0 to {@code count - 1}, each on its thread, and waits. A failure ends them all. */
  public void forEach(int count, IntFunction<CompletableFuture<?>> task) {
    forEach(count, IN_FLIGHT, task);
  }

  public void forEach(int count, int inFlight, IntFunction<CompletableFuture<?>> task) {
    int lanes = Math.max(1, inFlight / count()) * count();
    AtomicBoolean failed = new AtomicBoolean();
    List<CompletableFuture<Void>> done = new ArrayList<>();
    for (int first = 0; first < lanes; first++) {
      Lane lane = new Lane(task, count, lanes, failed, new CompletableFuture<>());
      run(lane, first);
      done.add(lane.done());
    }
    try {
      CompletableFuture.allOf(done.toArray(CompletableFuture[]::new)).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Every {@code stride}-th task, one after another. */
  private record Lane(
      IntFunction<CompletableFuture<?>> task,
      int count,
      int stride,
      AtomicBoolean failed,
      CompletableFuture<Void> done) {}

  private void run(Lane lane, int index) {
    if (index >= lane.count() || lane.failed().get()) {
      lane.done().complete(null);
      return;
    }
    CompletableFuture.supplyAsync(() -> lane.task().apply(index), thread(index).loop())
        .thenCompose(started -> started)
        .whenComplete((_, thrown) -> {
          if (thrown == null) {
            run(lane, index + lane.stride());
          } else {
            lane.failed().set(true);
            lane.done().completeExceptionally(thrown);
          }
        });
  }

  /**
   * Repeats an attempt, on the task's thread, while it ends in a way that calls for another. Only
   * setting up and auditing do this; measured requests are sent once.
   */
  public <T> CompletableFuture<T> retry(
      int task, Supplier<CompletableFuture<T>> attempt, Predicate<T> again) {
    return retry(task, attempt, again, System.nanoTime() + RETRY_FOR.toNanos());
  }

  private <T> CompletableFuture<T> retry(
      int task, Supplier<CompletableFuture<T>> attempt, Predicate<T> again, long endNanos) {
    return attempt
        .get()
        .thenCompose(outcome -> {
          if (!again.test(outcome) || System.nanoTime() - endNanos > 0) {
            return CompletableFuture.completedFuture(outcome);
          }
          return pause(task, RETRY_PAUSE_MILLIS)
              .thenCompose(_ -> retry(task, attempt, again, endNanos));
        });
  }

  /** Repeats a call that is safe to repeat until it has a definite answer. */
  public <T> CompletableFuture<Reply<T>> insist(
      int task, Supplier<CompletableFuture<Reply<T>>> call) {
    return retry(task, call, reply -> Verdict.ofStatus(reply) instanceof Verdict.Failed);
  }

  /** Completes later, on the task's thread. */
  public CompletableFuture<Void> pause(int task, long millis) {
    CompletableFuture<Void> pause = new CompletableFuture<>();
    thread(task).loop().schedule(() -> pause.complete(null), millis, MILLISECONDS);
    return pause;
  }

  @Override
  public void close() {
    threads.forEach(Http::close);
  }
}
