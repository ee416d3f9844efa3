package dev.flotilla.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.github.benmanes.caffeine.cache.Cache;
import com.google.protobuf.Empty;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.EdgeCalls;
import dev.flotilla.protocol.NodeClock;
import dev.flotilla.runtime.Caches;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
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
  /** What an edge knows of an attempt. */
  public enum Verdict {
    /** Its client waits, and its token is good. */
    AWAITED,
    /** The same, but its client could have hung up unnoticed. */
    UNSURE,
    /** Its client waits, and the edge is finding out whether its token has been rotated. */
    TOKEN_IN_DOUBT,
    /** Its token is good, but its client has gone, or the edge is settling it. */
    UNAWAITED,
    /** Its token has been rotated or has expired. */
    REVOKED,
    /** The edge has given it up. */
    UNKNOWN
  }

  /** This node's edge. */
  public interface Edge {
    /** Whether the attempt was made since this edge's process started, and by this edge. */
    boolean hasMade(Attempt attempt);

    /** Of one that it has made. */
    Verdict judge(Attempt attempt);

    /**
     * Looks for its client, and gives false if that is not seen. It completes on the node's loop.
     */
    CompletableFuture<Boolean> checkClient(Attempt attempt);

    /** The attempt has kept a worker for long. */
    void onHeavy(Attempt attempt);
  }

  private static final int KNOWN_EDGES = 1_024;
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final String HERE = "";

  /** By which this node's edge dates its queries. */
  public final NodeClock clock;

  private final Loop loop;
  private final Network network;

  /** By an edge's id, the node that it runs on. */
  private final Cache<Long, String> senders = Caches.bounded(KNOWN_EDGES).build();

  /** The node's edge, and the sender of its jobs' requests. */
  private final List<Edge> own = new ArrayList<>();

  EdgeInquiries(NodeContext context) {
    this.loop = context.loop();
    this.network = context.network();
    this.clock = new NodeClock(loop);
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

  private CompletableFuture<Attempts> ask(
      String node, List<Attempt> attempts, boolean checkClients) {
    if (!node.equals(HERE)) {
      Attempts question = of(attempts).toBuilder().setCheckClients(checkClients).build();
      return network
          .call(node, EdgeCalls.AWAITED, question, TIMEOUT)
          .exceptionally(_ -> Attempts.newBuilder().addAllUnanswered(attempts).build());
    }
    // What an edge's code throws fails this question alone, and the host asks again.
    return completedFuture(attempts)
        .thenCompose(_ -> checkClients ? findSeen(attempts) : completedFuture(attempts))
        .thenApply(this::answerHere);
  }

  private CompletableFuture<List<Attempt>> findSeen(List<Attempt> attempts) {
    List<CompletableFuture<?>> checks = new ArrayList<>();
    List<Attempt> seen = new ArrayList<>(attempts);
    own.forEach(edge -> attempts.forEach(attempt -> checks.add(check(edge, attempt, seen))));
    return Futures.all(checks).thenApply(_ -> seen);
  }

  private static CompletableFuture<?> check(Edge edge, Attempt attempt, List<Attempt> seen) {
    return edge.checkClient(attempt).thenApply(isSeen -> isSeen || seen.remove(attempt));
  }

  private Attempts answerHere(List<Attempt> attempts) {
    Attempts.Builder answer = Attempts.newBuilder();
    if (!attempts.isEmpty() && own.stream().anyMatch(edge -> edge.hasMade(attempts.getFirst()))) {
      answer.setClock(clock.at(loop.nanoTime()));
    }
    for (Attempt attempt : attempts) {
      switch (judge(attempt)) {
        case AWAITED -> answer.addAttempts(attempt);
        case UNSURE -> answer.addAttempts(attempt).addUnsure(attempt);
        case TOKEN_IN_DOUBT -> answer.addAttempts(attempt).addUnanswered(attempt);
        case UNAWAITED -> answer.addVouchedFor(attempt);
        case REVOKED -> answer.addRevoked(attempt);
        case UNKNOWN -> {}
      }
    }
    return answer.build();
  }

  private Verdict judge(Attempt attempt) {
    for (Edge edge : own) {
      if (edge.hasMade(attempt)) {
        return edge.judge(attempt);
      }
    }
    return Verdict.UNKNOWN;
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
