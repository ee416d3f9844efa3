package dev.flotilla.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.github.benmanes.caffeine.cache.Cache;
import com.google.protobuf.Empty;
import dev.flotilla.protocol.EdgeCalls;
import dev.flotilla.runtime.Caches;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.shard.Attempt;
import dev.flotilla.wire.shard.Attempts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Takes what hosts ask and tell about the attempts that came from this node: to its own edge, or to
 * the edge whose attempt it has passed on as a {@link Detours detour}.
 */
public final class EdgeInquiries {
  /** This node's edge. */
  public interface Edge {
    /** Whether the attempt was made since this edge's process started, and by this edge. */
    boolean hasMade(Attempt attempt);

    /** Whether the attempt's client still waits. */
    boolean awaits(Attempt attempt);

    /** Whether its client could have hung up unnoticed. */
    boolean isUnsure(Attempt attempt);

    /**
     * Looks for its client, and gives false if that is not seen. It completes on the node's loop.
     */
    CompletableFuture<Boolean> checkClient(Attempt attempt);

    /** Whether the attempt's token has been rotated or has expired. */
    boolean isRevoked(Attempt attempt);

    /** Whether it still has the attempt, and so would notice that. */
    boolean knows(Attempt attempt);

    /** The attempt has kept a worker for long. */
    void onHeavy(Attempt attempt);
  }

  private static final int KNOWN_EDGES = 1_024;
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final String HERE = "";

  private final Network network;

  /** By an edge's id, the node that it runs on. */
  private final Cache<Long, String> senders = Caches.bounded(KNOWN_EDGES).build();

  /** The node's edge, and the sender of its jobs' requests. */
  private final List<Edge> own = new ArrayList<>();

  EdgeInquiries(Network network) {
    this.network = network;
    network.serve(EdgeCalls.AWAITED, (_, asked) -> awaited(asked));
    network.serve(EdgeCalls.RUNS, (_, attempt) -> answerRuns(attempt));
    network.listen(EdgeCalls.HEAVY, (_, told) -> byNode(told).forEach(this::tellHeavy));
  }

  public void answerFor(Edge edge) {
    own.add(edge);
  }

  void onDetour(long edge, String node) {
    senders.put(edge, node);
  }

  /**
   * Asks the node from which an attempt came whether its edge still runs. It fails with {@code
   * NOT_FOUND} if the edge has restarted, or if not even a connection to it is left. Any other
   * failure means that the edge may only be slow or paused.
   */
  public static CompletableFuture<Empty> checkRuns(Network network, String node, Attempt attempt) {
    return network
        .call(node, EdgeCalls.RUNS, attempt, TIMEOUT)
        .exceptionallyCompose(thrown ->
            failedFuture(
                network.isConnected(node)
                    ? thrown
                    : Code.NOT_FOUND.because("no connection to " + node + " is left")));
  }

  private CompletableFuture<Empty> answerRuns(Attempt attempt) {
    if (own.stream().anyMatch(edge -> edge.hasMade(attempt))) {
      return completedFuture(Empty.getDefaultInstance());
    }
    String sender = senders.getIfPresent(attempt.getEdge());
    return sender == null
        ? failedFuture(Code.NOT_FOUND.because("the edge has restarted"))
        : checkRuns(network, sender, attempt);
  }

  private CompletableFuture<Attempts> awaited(Attempts asked) {
    Attempts.Builder awaited = Attempts.newBuilder();
    List<CompletableFuture<?>> answers = new ArrayList<>();
    byNode(asked)
        .forEach((node, some) ->
            answers.add(ask(node, some, asked.getCheckClients()).thenAccept(awaited::mergeFrom)));
    return Futures.all(answers).thenApply(_ -> awaited.build());
  }

  /** An edge that does not answer could not pass a reply on either. */
  private CompletableFuture<Attempts> ask(
      String node, List<Attempt> attempts, boolean checkClients) {
    if (!node.equals(HERE)) {
      Attempts question = of(attempts).toBuilder().setCheckClients(checkClients).build();
      return network
          .call(node, EdgeCalls.AWAITED, question, TIMEOUT)
          .exceptionally(_ -> Attempts.getDefaultInstance());
    }
    List<CompletableFuture<?>> checks = new ArrayList<>();
    List<Attempt> seen = new ArrayList<>(attempts);
    if (checkClients) {
      own.forEach(edge -> attempts.forEach(attempt -> checks.add(check(edge, attempt, seen))));
    }
    return Futures.all(checks).thenApply(_ -> answerHere(seen));
  }

  private static CompletableFuture<?> check(Edge edge, Attempt attempt, List<Attempt> seen) {
    return edge.checkClient(attempt).thenApply(isSeen -> isSeen || seen.remove(attempt));
  }

  private Attempts answerHere(List<Attempt> attempts) {
    Attempts.Builder answer = Attempts.newBuilder();
    for (Attempt attempt : attempts) {
      if (own.stream().anyMatch(edge -> edge.awaits(attempt))) {
        answer.addAttempts(attempt);
        if (own.stream().anyMatch(edge -> edge.isUnsure(attempt))) {
          answer.addUnsure(attempt);
        }
      } else if (own.stream().anyMatch(edge -> edge.isRevoked(attempt))) {
        answer.addRevoked(attempt);
      } else if (own.stream().anyMatch(edge -> edge.knows(attempt))) {
        answer.addVouchedFor(attempt);
      }
    }
    return answer.build();
  }

  private void tellHeavy(String node, List<Attempt> attempts) {
    if (node.equals(HERE)) {
      own.forEach(edge -> attempts.forEach(edge::onHeavy));
    } else {
      network.send(node, EdgeCalls.HEAVY, of(attempts));
    }
  }

  private Map<String, List<Attempt>> byNode(Attempts attempts) {
    return attempts.getAttemptsList().stream()
        .collect(
            groupingBy(
                it -> senders.asMap().getOrDefault(it.getEdge(), HERE), TreeMap::new, toList()));
  }

  private static Attempts of(List<Attempt> attempts) {
    return Attempts.newBuilder().addAllAttempts(attempts).build();
  }
}
