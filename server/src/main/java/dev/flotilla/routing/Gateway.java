package dev.flotilla.routing;

import static com.google.common.collect.ImmutableMap.toImmutableMap;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.MessageLite;
import dev.flotilla.protocol.ControlCalls;
import dev.flotilla.protocol.ReplicaCalls;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.storage.Records;
import dev.flotilla.transport.Method;
import dev.flotilla.transport.Method.Lane;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.gateway.Passage;
import dev.flotilla.wire.gateway.Passed;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Passes calls between the sequencer and the nodes of a large region, so that they share one
 * connection and its packets. It keeps no state. {@link Gateways} is the caller's side.
 */
public final class Gateway {
  static final Method<Passage, Passed> FROM_SITE =
      new Method<>(260, "gateway.pass", Lane.REQUEST, Passage.parser(), Passed.parser());

  static final Method<Passage, Passed> FROM_CENTRE = FROM_SITE.on(Lane.TRUNK);

  /**
   * The calls that come at the rate of creates or of elections, each on the lane that it goes on
   * by.
   */
  static final ImmutableMap<Integer, Method<?, ?>> ONWARD =
      Stream.<Method<?, ?>>of(
              ControlCalls.CREATE_DATABASE.carrier().on(Lane.TRUNK),
              ControlCalls.DELETE_DATABASE.carrier().on(Lane.TRUNK),
              ShardCalls.FOLLOW,
              ReplicaCalls.CHECK_OBSERVED_COMMIT,
              ReplicaCalls.RECALL_OBSERVED_COMMITS)
          .collect(toImmutableMap(Method::number, method -> method));

  private Gateway() {}

  public static void serve(Network network) {
    network.serve(
        FROM_SITE,
        (_, passage) -> {
          Method<?, ?> method = ONWARD.get(passage.getMethod());
          if (method == null) {
            throw Code.UNAVAILABLE.because(
                "the gateway does not pass method " + passage.getMethod());
          }
          return pass(network, method.patient(passage.getPatient()), passage);
        });
  }

  private static <Q extends MessageLite> CompletableFuture<Passed> pass(
      Network network, Method<Q, ?> method, Passage passage) {
    Q request = Records.parse(method.request(), passage.getRequest());
    return network
        .call(passage.getNode(), method, request, Duration.ofMillis(passage.getTimeoutMillis()))
        .thenApply(answer -> Passed.newBuilder().setAnswer(answer.toByteString()).build())
        .exceptionallyCompose(thrown -> {
          Failure failure = Failure.of(thrown);
          return failure.code() == Code.UNREACHABLE
              ? completedFuture(Passed.newBuilder().setUnreachable(failure.getMessage()).build())
              : failedFuture(failure);
        });
  }
}
