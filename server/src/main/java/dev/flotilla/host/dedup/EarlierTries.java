package dev.flotilla.host.dedup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.leader.LeaderFeature;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.object.DatabaseObject;
import dev.flotilla.object.Repeats;
import dev.flotilla.object.port.PipelinePeek;
import dev.flotilla.protocol.EdgeCalls;
import dev.flotilla.protocol.NodeClock;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.shard.Attempt;
import dev.flotilla.wire.shard.Attempts;
import dev.flotilla.wire.shard.UnusedKey;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a client's earlier try under an idempotency key from writing, once a later one has been
 * answered with nothing written. A try is one request of the client's, however often its edge sends
 * it.
 *
 * <p>Such an answer leaves the key unused, so a still later try must run. It is therefore logged as
 * an {@link UnusedKey}, and each try that meets that must show that it reached its edge afterward.
 */
public final class EarlierTries implements LeaderFeature {
  /** From this level on, a receipt may be an {@link UnusedKey}. */
  private static final int LEVEL = 7;

  private static final Duration ASK_TIMEOUT = Duration.ofSeconds(2);

  /** A slow answer can leave the order open, and the next may be quicker. */
  private static final int MAX_ROUNDS = 3;

  /** When a try reached its edge, by this node's clock. */
  private record Arrival(long earliestNanos, long latestNanos) {
    boolean isAfter(Arrival other) {
      return earliestNanos - other.latestNanos > 0;
    }
  }

  private final NodeContext context;
  private final ShardLeader leader;
  private final PipelinePeek peek = new PipelinePeek();

  /** Names this leader's clock, by its node and the nanosecond at which it began. */
  private final long id;

  /**
   * What other leaders have logged, of any database that is here, is from before this. A move
   * renews it only as it ends, so it says nothing of a database whose arrival is still open.
   */
  private long inheritedNanos;

  public EarlierTries(NodeContext context, ShardLeader leader) {
    this.context = context;
    this.leader = leader;
    this.inheritedNanos = context.loop().nanoTime();
    this.id = 31 * new NodeClock(context.loop()).at(inheritedNanos) + context.name().hashCode();
  }

  @Override
  public void onArrivalEnded(long sequence) {
    inheritedNanos = context.loop().nanoTime();
  }

  /**
   * What to log if a keyed call that starts now writes nothing. Null if no try of it could commit:
   * a transaction's baton works only once. A disk that is nearly full has no room for it either.
   */
  public @Nullable UnusedKey noteFor(QueryCall call, DatabaseObject object) {
    if (call.grant.getReadOnly()
        || leader.state().summary().getFormat() < LEVEL
        || leader.restrictions().isOutOfDisk()
        || object.handOver().isInTransaction(call.baton)
        || (Repeats.contextOf(call.baton) == 0 && peek.commitsNothing(call.requests))) {
      return null;
    }
    return UnusedKey.newBuilder()
        .setEdge(call.edge)
        .setEdgeNode(call.edgeNode)
        .setArrivedAt(call.arrivedAt)
        .setLeader(id)
        .setLeaderNanos(context.loop().nanoTime())
        .build();
  }

  /** Whether the call is the try that left its key unused, which its edge has sent again. */
  public static boolean isSameTry(QueryCall call, UnusedKey unused) {
    return call.edge == unused.getEdge() && call.arrivedAt == unused.getArrivedAt();
  }

  /**
   * Whether the call may be an earlier try than the one that left its key unused. It fails if its
   * client has gone, as that of a try which was held up on its way to the edge usually has.
   */
  public CompletableFuture<Boolean> isOvertaken(QueryCall call, UnusedKey unused) {
    return askAbout(call, /* checkClient= */ true)
        .thenCompose(arrival -> {
          if (call.edge == unused.getEdge()) {
            return completedFuture(call.arrivedAt - unused.getArrivedAt() < 0);
          }
          return unused.getLeader() == id && arrival.earliestNanos - unused.getLeaderNanos() > 0
              ? completedFuture(false)
              : compare(call, unused, /* round= */ 1);
        });
  }

  /**
   * Asks both edges. If the other has gone, the call must be newer than this leader's inheritance.
   */
  private CompletableFuture<Boolean> compare(QueryCall call, UnusedKey unused, int round) {
    long askedNanos = context.loop().nanoTime();
    Attempt any = Attempt.newBuilder().setEdge(unused.getEdge()).build();
    CompletableFuture<Optional<Arrival>> other =
        ask(unused.getEdgeNode(), any, /* checkClient= */ false)
            .thenApply(answer ->
                answer.getClock() == 0
                    ? Optional.empty()
                    : Optional.of(arrival(askedNanos, answer, unused.getArrivedAt())));
    return askAbout(call, /* checkClient= */ false)
        .thenCompose(own ->
            other.thenCompose(noted -> {
              if (noted.isPresent()
                  ? own.isAfter(noted.get())
                  : isAfterInheritance(call, own, unused)) {
                return completedFuture(false);
              }
              if (noted.isEmpty()) {
                // It may be the later try, whose answer would then have to fence the others.
                return failedFuture(
                    Code.UNAVAILABLE.because(
                        "the edge of another request with this Idempotency-Key is out of reach"));
              }
              return noted.get().isAfter(own) || round == MAX_ROUNDS
                  ? completedFuture(true)
                  : compare(call, unused, round + 1);
            }));
  }

  private boolean isAfterInheritance(QueryCall call, Arrival own, UnusedKey unused) {
    return unused.getLeader() != id
        && !leader.state().moves.openArrivals().contains(call.route.getSequence())
        && own.earliestNanos - inheritedNanos > 0;
  }

  private CompletableFuture<Arrival> askAbout(QueryCall call, boolean checkClient) {
    long askedNanos = context.loop().nanoTime();
    return ask(call.edgeNode, call.toAttempt(), checkClient)
        .thenCompose(answer -> {
          if (answer.getAttemptsCount() > 0) {
            return completedFuture(arrival(askedNanos, answer, call.arrivedAt));
          }
          return failedFuture(
              answer.getUnansweredCount() > 0
                  ? Code.FENCED.because("the request's edge was out of reach")
                  : Code.UNAVAILABLE.because("a repeated request lost touch with its client"));
        });
  }

  private CompletableFuture<Attempts> ask(String node, Attempt attempt, boolean checkClient) {
    Attempts question =
        Attempts.newBuilder().addAttempts(attempt).setCheckClients(checkClient).build();
    return context
        .network()
        .call(node, EdgeCalls.AWAITED, question, ASK_TIMEOUT)
        .exceptionally(_ -> Attempts.newBuilder().addUnanswered(attempt).build());
  }

  /** The edge read its clock at some time between the question and now. */
  private Arrival arrival(long askedNanos, Attempts answer, long arrivedAt) {
    long ageNanos = answer.getClock() - arrivedAt;
    return new Arrival(askedNanos - ageNanos, context.loop().nanoTime() - ageNanos);
  }
}
