package dev.flotilla.edge;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.EdgeCalls;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import dev.flotilla.shard.Forwarding;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Attempt;
import dev.flotilla.wire.shard.Attempts;
import dev.flotilla.wire.shard.Query;
import dev.flotilla.wire.shard.Settle;
import dev.flotilla.wire.shard.Settlement;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a pipeline to its shard so that it is applied at most once, and usually answered even if
 * the leader is lost.
 *
 * <p>An attempt whose outcome is unknown is never just repeated. The shard's leader is asked to
 * <em>settle</em> it: to bar it from starting late, and to say whether it wrote. If it did, its
 * first answer comes back. If it did not, it never will, and a new attempt is safe. Even so, none
 * follows an attempt that was heavy: it may be what killed the leader, and would kill the next.
 */
final class Deliveries {
  /** Added to a request's running time, for finding a leader and for replication. */
  private static final Duration SLACK = Duration.ofSeconds(4);

  /** The calls that one pipeline may make, attempts and settlements together. */
  private static final int MAX_CALLS = 8;

  /** Clocks are trusted to run at the same rate to within this share. */
  private static final int DRIFT_DIVISOR = 10;

  private final Loop loop;
  private final ShardClient shards;
  private final Duration timeout;
  private final Counter settlements;
  private final long edge;
  private final String node;

  /** By the number of the attempt that each has under way. */
  private final Map<Long, Delivery> underWay = new HashMap<>();

  private long lastNumber;

  Deliveries(NodeContext context, ShardClient shards) {
    this.loop = context.loop();
    this.shards = shards;
    this.timeout = SLACK.plusMillis(context.limits().requestMillis());
    this.settlements = context.metrics().counter("flotilla.edge.settlements");
    this.edge = context.random().nextLong();
    this.node = context.name();
    context.network().serve(EdgeCalls.AWAITED, (_, asked) -> completedFuture(awaited(asked)));
    context
        .network()
        .listen(EdgeCalls.HEAVY, (_, told) -> told.getAttemptsList().forEach(this::onHeavy));
  }

  /** When a query that arrives now must be answered, however many routes it is sent along. */
  long deadlineNanos() {
    return loop.nanoTime() + timeout.toNanos();
  }

  /** {@code clientWaits} says whether anyone would still get the answer. */
  CompletableFuture<Answer> send(
      Query.Builder query, long deadlineNanos, BooleanSupplier clientWaits) {
    Delivery delivery = new Delivery(query.setEdgeNode(node), deadlineNanos, clientWaits);
    if (!delivery.mayCall()) {
      return failedFuture(Forwarding.notAgain("the database was not reached in time"));
    }
    delivery.attempt();
    return delivery.result;
  }

  private Attempts awaited(Attempts asked) {
    Attempts.Builder awaited = Attempts.newBuilder();
    for (Attempt attempt : asked.getAttemptsList()) {
      Delivery delivery = deliveryOf(attempt);
      if (delivery != null && delivery.clientWaits.getAsBoolean()) {
        awaited.addAttempts(attempt);
      }
    }
    return awaited.build();
  }

  private void onHeavy(Attempt attempt) {
    Delivery delivery = deliveryOf(attempt);
    if (delivery != null) {
      delivery.heavy = true;
    }
  }

  private @Nullable Delivery deliveryOf(Attempt attempt) {
    return attempt.getEdge() == edge ? underWay.get(attempt.getNumber()) : null;
  }

  private final class Delivery {
    private final CompletableFuture<Answer> result = new CompletableFuture<>();
    private final Query.Builder query;
    private final BooleanSupplier clientWaits;
    private final long deadlineNanos;
    private long sentNanos;
    private int calls;
    private boolean heavy;

    Delivery(Query.Builder query, long deadlineNanos, BooleanSupplier clientWaits) {
      this.clientWaits = clientWaits;
      this.query = query;
      this.deadlineNanos = deadlineNanos;
    }

    void attempt() {
      calls++;
      sentNanos = loop.nanoTime();
      long number = ++lastNumber;
      underWay.put(number, this);
      query.setAttempt(Attempt.newBuilder().setEdge(edge).setNumber(number));
      shards
          .callAfresh(query.getRoute().getShard(), ShardCalls.QUERY, this::withPatience, timeLeft())
          .whenComplete((answer, thrown) -> {
            underWay.remove(number);
            if (thrown == null) {
              result.complete(answer);
            } else {
              onFailure(Failure.of(thrown));
            }
          });
    }

    private Query withPatience(Duration left) {
      return query.setPatienceMillis(Math.clamp(left.toMillis(), 0, Integer.MAX_VALUE)).build();
    }

    private void onFailure(Failure failure) {
      if (failure.code() == Code.OUTCOME_UNKNOWN && mayCall()) {
        settle(failure);
      } else if (failure.code() == Code.FENCED && mayCall()) {
        attempt();
      } else {
        result.completeExceptionally(failure);
      }
    }

    private void settle(Failure unknown) {
      calls++;
      settlements.increment();
      Settle settle =
          Settle.newBuilder().setRoute(query.getRoute()).setAttempt(query.getAttempt()).build();
      shards
          .call(query.getRoute().getShard(), ShardCalls.SETTLE, settle, timeLeft())
          .whenComplete((settlement, thrown) -> {
            if (thrown == null) {
              onSettled(settlement, unknown);
            } else if (Failure.of(thrown).code() == Code.OUTCOME_UNKNOWN) {
              onFailure(unknown);
            } else {
              result.completeExceptionally(unknown);
            }
          });
    }

    private void onSettled(Settlement settlement, Failure unknown) {
      long elapsed = loop.nanoTime() - sentNanos;
      if (settlement.getApplied().hasAnswer()) {
        result.complete(Records.parse(Answer.parser(), settlement.getApplied().getAnswer()));
      } else if (settlement.getNotAppliedWithinNanos() <= elapsed + elapsed / DRIFT_DIVISOR) {
        result.completeExceptionally(unknown);
      } else if (heavy) {
        result.completeExceptionally(
            Forwarding.notAgain(
                "the database's leader was lost while it ran this long request, which changed"
                    + " nothing and was not sent again"));
      } else if (mayCall()) {
        // With a baton, this runs only if the stream is still there and the baton was not used.
        attempt();
      } else {
        result.completeExceptionally(
            Code.UNAVAILABLE.because("the database's leader keeps being lost"));
      }
    }

    private boolean mayCall() {
      return calls < MAX_CALLS && timeLeft().toSeconds() > 0;
    }

    private Duration timeLeft() {
      return Duration.ofNanos(deadlineNanos - loop.nanoTime());
    }
  }
}
