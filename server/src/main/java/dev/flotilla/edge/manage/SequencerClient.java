package dev.flotilla.edge.manage;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Iterables;
import com.google.protobuf.MessageLite;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.protocol.ClockReading;
import dev.flotilla.protocol.OrderMethod;
import dev.flotilla.protocol.OrderSender;
import dev.flotilla.routing.Gateways;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.shard.ShardClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Calls the active sequencer, whichever control node that is, and answers by the call's {@link
 * Deadline}. It sends a request again only when the last attempt is known to have done nothing. So
 * a takeover, or a moment in which the centre cannot take changes, costs the caller only time.
 */
final class SequencerClient {
  /** No pass over the control nodes follows one that ends later in the call than this. */
  private static final Duration SEARCH = Duration.ofMillis(1_800);

  /** The least time from the last attempt of one pass to the first of the next. */
  private static final Duration PAUSE = Duration.ofMillis(100);

  /**
   * Once every pass has failed for this long, each call makes only one. More would multiply the
   * load on a centre that is in real trouble.
   */
  private static final Duration OUTAGE = Duration.ofSeconds(5);

  private final NodeContext context;
  private final OrderSender orders;
  private final ShardClient.Directory directory;

  /** The sequencer that the routing replica named last. */
  private String named = "";

  /** The position among the control nodes of the last one that acted as the sequencer. */
  private int active;

  /** When the present run of failed passes began, or null if there is none. */
  private @Nullable Long failingSinceNanos;

  private long lastFailedNanos;

  SequencerClient(NodeContext context, ShardClient.Directory directory) {
    this.context = context;
    this.directory = directory;
    this.orders = new OrderSender(context.loop(), Gateways.toCentre(context));
  }

  /** For a call that changes nothing. Its time begins now. */
  <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> read(
      OrderMethod<Q, A> method, Q request) {
    return call(method, request, new Deadline(context.loop()));
  }

  <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> call(
      OrderMethod<Q, A> method, Q request, Deadline deadline) {
    if (context.topology().with(Role.CONTROL).isEmpty()) {
      return failedFuture(Code.UNAVAILABLE.because("the cluster has no control node"));
    }
    directory.sequencer().ifPresent(this::hear);
    Call<Q, A> call = new Call<>(method, request, deadline);
    call.send();
    return call.result;
  }

  /**
   * The routing replica's news saves the round trips that would find the sequencer and its clock.
   */
  private void hear(ClockReading news) {
    orders.hear(news);
    if (!news.node().equals(named)) {
      named = news.node();
      List<Topology.Node> nodes = context.topology().with(Role.CONTROL);
      active = Math.max(0, Iterables.indexOf(nodes, node -> node.name().equals(named)));
    }
  }

  /** Notes a failed pass, and gives how long they have failed. A long lull ends the run. */
  private Duration noteFailedPass() {
    long now = context.loop().nanoTime();
    if (failingSinceNanos == null || now - lastFailedNanos > SEARCH.toNanos()) {
      failingSinceNanos = now;
    }
    lastFailedNanos = now;
    return Duration.ofNanos(now - failingSinceNanos);
  }

  private static Failure outOfReach() {
    return Code.UNAVAILABLE.because(
        "the central region is out of reach, so nothing was changed; queries still work");
  }

  private final class Call<Q extends MessageLite, A extends MessageLite> {
    private final CompletableFuture<A> result = new CompletableFuture<>();
    private final List<Topology.Node> nodes = context.topology().with(Role.CONTROL);
    private final int first = active;
    private final OrderMethod<Q, A> method;
    private final Q request;
    private final Deadline deadline;
    private int attempts;
    private long sentNanos;

    /** The last reason that a control node gave for taking no change. */
    private @Nullable Failure refusal;

    Call(OrderMethod<Q, A> method, Q request, Deadline deadline) {
      this.method = method;
      this.request = request;
      this.deadline = deadline;
    }

    void send() {
      if (!deadline.trySend()) {
        giveUp();
        return;
      }
      sentNanos = context.loop().nanoTime();
      int position = (first + attempts++) % nodes.size();
      orders
          .call(nodes.get(position).name(), method, request, deadline.expiryNanos(context.loop()))
          .whenComplete((answer, thrown) -> {
            if (thrown == null) {
              active = position;
              failingSinceNanos = null;
              result.complete(answer);
            } else {
              onFailure(position, Failure.of(thrown));
            }
          });
    }

    private void onFailure(int position, Failure failure) {
      if (failure.mayHaveApplied()) {
        // A node that kept silent may have been deposed, so the next call asks another.
        active = (position + 1) % nodes.size();
        result.completeExceptionally(failure);
        return;
      }
      deadline.onRefused();
      switch (failure.code()) {
        case NOT_LEADER, UNREACHABLE -> tryNext();
        case NOT_READY -> {
          refusal = Code.UNAVAILABLE.because(failure.getMessage());
          tryNext();
        }
        default -> {
          active = position;
          result.completeExceptionally(failure);
        }
      }
    }

    private void tryNext() {
      if (attempts % nodes.size() != 0) {
        send();
      } else if (noteFailedPass().compareTo(OUTAGE) < 0 && deadline.until(SEARCH).isPositive()) {
        long waitNanos = sentNanos + PAUSE.toNanos() - context.loop().nanoTime();
        context.loop().schedule(Duration.ofNanos(Math.max(0, waitNanos)), this::send);
      } else {
        giveUp();
      }
    }

    private void giveUp() {
      result.completeExceptionally(
          attempts == 0 ? Deadline.tooLate() : requireNonNullElse(refusal, outOfReach()));
    }
  }
}
