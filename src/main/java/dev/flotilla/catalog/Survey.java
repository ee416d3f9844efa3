package dev.flotilla.catalog;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.feed.Inquiry;
import dev.flotilla.wire.feed.Position;
import dev.flotilla.wire.feed.Standing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Where some routing replicas stood, all of them after the survey began. */
public record Survey(Map<String, Standing> standings) {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /**
   * Asks {@code replicas}, and completes once the answers are {@code enough} or no more can come.
   * It never fails. {@code observer} sees every answer as it arrives, late ones too.
   *
   * @param fence the epoch that the replicas are to promise, or 0
   */
  public static CompletableFuture<Survey> take(
      NodeContext context,
      List<Node> replicas,
      long fence,
      Predicate<Survey> enough,
      BiConsumer<Node, Standing> observer) {
    return take(context, replicas, Inquiry.newBuilder().setFence(fence).build(), enough, observer);
  }

  public static CompletableFuture<Survey> take(
      NodeContext context,
      List<Node> replicas,
      Inquiry inquiry,
      Predicate<Survey> enough,
      BiConsumer<Node, Standing> observer) {
    Map<String, Standing> standings = new LinkedHashMap<>();
    CompletableFuture<Survey> result = new CompletableFuture<>();
    Runnable finish = () -> result.complete(new Survey(new LinkedHashMap<>(standings)));
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    for (Node replica : replicas) {
      calls.add(
          context
              .network()
              .call(replica.name(), FeedCalls.INQUIRE, inquiry, TIMEOUT)
              .thenAccept(standing -> {
                observer.accept(replica, standing);
                standings.put(replica.name(), standing);
                if (!result.isDone() && enough.test(new Survey(standings))) {
                  finish.run();
                }
              }));
    }
    Futures.all(calls).whenComplete((_, _) -> finish.run());
    return result;
  }

  /** Whether a replica answered, and holds all that it ever acknowledged. */
  public boolean counts(String replica) {
    return standings.containsKey(replica) && standings.get(replica).getCounts();
  }

  /** Whether a replica counts, and knows that the log is published up to {@code sequence}. */
  public boolean knowsPublished(String replica, long sequence) {
    Standing standing = standings.getOrDefault(replica, Standing.getDefaultInstance());
    return standing.getCounts() && standing.getPublished() >= sequence;
  }

  /** The end of the best log that can be read. */
  public Position best() {
    return standings.values().stream()
        .filter(Standing::getWhole)
        .map(Standing::getLast)
        .reduce(Positions.START, Positions::later);
  }

  /** The last entry that any of those logs knows to be published. */
  public long published() {
    return standings.values().stream()
        .filter(Standing::getWhole)
        .mapToLong(Standing::getPublished)
        .max()
        .orElse(0);
  }

  /** The sequencers that the replicas have heard from just now. */
  public Stream<String> sequencers() {
    return standings.values().stream()
        .map(Standing::getSequencer)
        .filter(node -> !node.isEmpty())
        .distinct();
  }

  public long highestPromise() {
    return standings.values().stream().mapToLong(Standing::getPromised).max().orElse(0);
  }
}
