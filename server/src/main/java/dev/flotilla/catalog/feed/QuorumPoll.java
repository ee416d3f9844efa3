package dev.flotilla.catalog.feed;

import dev.flotilla.catalog.CatalogPositions;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.feed.FeedStatus;
import dev.flotilla.wire.feed.Inquiry;
import dev.flotilla.wire.feed.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Where some routing replicas stood, all of them after the poll began. */
public record QuorumPoll(Map<String, FeedStatus> statuses) {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /**
   * Asks {@code replicas}, and completes once the answers are {@code enough} or no more can come.
   * It never fails. {@code observer} sees every answer as it arrives, late ones too.
   *
   * @param fence the epoch that the replicas are to promise, or 0
   */
  public static CompletableFuture<QuorumPoll> take(
      NodeContext context,
      List<Node> replicas,
      long fence,
      Predicate<QuorumPoll> enough,
      BiConsumer<Node, FeedStatus> observer) {
    return take(context, replicas, Inquiry.newBuilder().setFence(fence).build(), enough, observer);
  }

  public static CompletableFuture<QuorumPoll> take(
      NodeContext context,
      List<Node> replicas,
      Inquiry inquiry,
      Predicate<QuorumPoll> enough,
      BiConsumer<Node, FeedStatus> observer) {
    Map<String, FeedStatus> statuses = new LinkedHashMap<>();
    CompletableFuture<QuorumPoll> result = new CompletableFuture<>();
    Runnable finish = () -> result.complete(new QuorumPoll(new LinkedHashMap<>(statuses)));
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    for (Node replica : replicas) {
      calls.add(
          context
              .network()
              .call(replica.name(), FeedCalls.INQUIRE, inquiry, TIMEOUT)
              .thenAccept(status -> {
                observer.accept(replica, status);
                statuses.put(replica.name(), status);
                if (!result.isDone() && enough.test(new QuorumPoll(statuses))) {
                  finish.run();
                }
              }));
    }
    Futures.all(calls).whenComplete((_, _) -> finish.run());
    return result;
  }

  /** Whether a replica answered, and holds all that it ever acknowledged. */
  public boolean counts(String replica) {
    return statuses.containsKey(replica) && statuses.get(replica).getCounts();
  }

  /** Whether a replica counts, and knows that the log is published up to {@code sequence}. */
  public boolean knowsPublished(String replica, long sequence) {
    FeedStatus status = statuses.getOrDefault(replica, FeedStatus.getDefaultInstance());
    return status.getCounts() && status.getPublished() >= sequence;
  }

  /** Whether a replica counts, and can tell where the log ends. */
  public boolean isSure(String replica) {
    return counts(replica)
        && !statuses.getOrDefault(replica, FeedStatus.getDefaultInstance()).getKnownOld();
  }

  /** Whether a replica counts, and its disk has not been shown to be old. */
  public boolean mayBeWhole(String replica) {
    FeedStatus status = statuses.getOrDefault(replica, FeedStatus.getDefaultInstance());
    return counts(replica) && (!status.getKnownOld() || status.getUnproven());
  }

  /** Whether some replica's disk has been shown to be old, and none may be whole. */
  public boolean hasOnlyOldDisks() {
    return statuses.values().stream().anyMatch(it -> it.getKnownOld() && !it.getUnproven())
        && statuses.keySet().stream().noneMatch(this::mayBeWhole);
  }

  /** The end of the best log that can be read. */
  public Position best() {
    return statuses.values().stream()
        .filter(FeedStatus::getWhole)
        .map(FeedStatus::getLast)
        .reduce(CatalogPositions.START, CatalogPositions::later);
  }

  /** The last entry that any of those logs knows to be published. */
  public long published() {
    return statuses.values().stream()
        .filter(FeedStatus::getWhole)
        .mapToLong(FeedStatus::getPublished)
        .max()
        .orElse(0);
  }

  /** The sequencers that the replicas have heard from just now. */
  public Stream<String> sequencers() {
    return statuses.values().stream()
        .map(FeedStatus::getSequencer)
        .filter(node -> !node.isEmpty())
        .distinct();
  }

  public long highestPromise() {
    return statuses.values().stream().mapToLong(FeedStatus::getPromised).max().orElse(0);
  }
}
