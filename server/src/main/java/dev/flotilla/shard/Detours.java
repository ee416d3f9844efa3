package dev.flotilla.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.transport.Call;
import dev.flotilla.transport.Method;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.shard.Detour;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Takes a call to a leader by way of a follower, for a caller that has lost only its link to the
 * leader. It fails as a direct call does: {@code UNREACHABLE} only if neither leg was sent.
 */
public final class Detours {
  /** What a query needs, from finding its database to settling it. */
  private static final List<Method<?, ?>> METHODS =
      List.of(ShardCalls.QUERY, ShardCalls.SETTLE, ShardCalls.DESCRIBE, ShardCalls.FIND_BY_NAME);

  private Detours() {}

  static boolean allow(Method<?, ?> method) {
    return METHODS.contains(method);
  }

  /** The caller's side. It gives the encoded answer. */
  public static CompletableFuture<ByteString> call(
      Network network, String follower, Detour.Builder detour, long leftNanos) {
    return network
        .call(
            follower,
            ShardCalls.DETOUR,
            detour.setTimeoutNanos(leftNanos).build(),
            Duration.ofNanos(leftNanos))
        .thenApply(BytesValue::getValue);
  }

  /** The follower's side. */
  static CompletableFuture<BytesValue> passOn(Network network, Detour detour, long nowNanos) {
    Method<?, ?> method =
        METHODS.stream()
            .filter(it -> it.number() == detour.getMethod())
            .findFirst()
            .orElseThrow(() -> Code.UNREACHABLE.because("that call cannot take a detour"));
    Onward call =
        new Onward(
            method,
            nowNanos + detour.getTimeoutNanos(),
            detour.getRequest(),
            new CompletableFuture<>());
    network.call(detour.getLeader(), call);
    return call.result;
  }

  private record Onward(
      Method<?, ?> method,
      long deadlineNanos,
      ByteString request,
      CompletableFuture<BytesValue> result)
      implements Call {
    @Override
    public int requestBytes() {
      return request.size();
    }

    @Override
    public void writeRequest(Buffer out) {
      out.put(request);
    }

    @Override
    public void onAnswer(Buffer answer) {
      result.complete(BytesValue.of(answer.toByteString()));
    }

    @Override
    public void onFailure(Failure failure) {
      result.completeExceptionally(failure);
    }
  }
}
