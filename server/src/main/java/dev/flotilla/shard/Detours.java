package dev.flotilla.shard;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.ChangeCalls;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.storage.Records;
import dev.flotilla.transport.Call;
import dev.flotilla.transport.Method;
import dev.flotilla.transport.Network.Replies;
import dev.flotilla.wire.shard.Detour;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Takes a call to a leader by way of a follower, for a caller that has lost only its link to the
 * leader. It fails as a direct call does: {@code UNREACHABLE} only if neither leg was sent.
 */
public final class Detours {
  /** What a change of the catalog needs of a shard. */
  private static final List<Method<?, ?>> OF_CHANGES =
      List.of(ShardCalls.FOLLOW, ShardCalls.AWAIT_ENTRY, ShardCalls.ENFORCE, CopyCalls.SNAPSHOT);

  /**
   * Also what a query needs, from finding its database to settling it, and what a listener waits
   * for.
   */
  private static final List<Method<?, ?>> METHODS =
      ImmutableList.<Method<?, ?>>builder()
          .add(
              ShardCalls.QUERY,
              ShardCalls.SETTLE,
              ShardCalls.DESCRIBE,
              ShardCalls.FIND_BY_NAME,
              ChangeCalls.AWAIT)
          .addAll(OF_CHANGES)
          .build();

  /** Members that still name a leader which has been out of reach for this long can reach it. */
  private static final Duration PATIENCE = Duration.ofMillis(1_500);

  /**
   * The calls for a change of the catalog have only a second or two, and are harmless to repeat.
   */
  private static final Duration PATIENCE_OF_CHANGES = Duration.ofMillis(400);

  private Detours() {}

  /** How long a call tries to reach a leader itself. */
  static Duration patience(Method<?, ?> method) {
    return OF_CHANGES.contains(method) ? PATIENCE_OF_CHANGES : PATIENCE;
  }

  static boolean allow(Method<?, ?> method) {
    return METHODS.contains(method);
  }

  /** The caller's side. It gives the encoded answer. */
  public static CompletableFuture<ByteString> call(
      NodeContext context, String follower, Detour.Builder builder, long leftNanos) {
    Detour detour = builder.setTimeoutNanos(leftNanos).build();
    return send(context, follower, ShardCalls.DETOUR, detour, detour.toByteString())
        .thenApply(answer -> Records.parse(BytesValue.parser(), answer).getValue());
  }

  /** The follower's side. */
  static void passOn(NodeContext context, Detour detour, Replies replies, long tag) {
    Method<?, ?> method =
        METHODS.stream().filter(it -> it.number() == detour.getMethod()).findFirst().orElse(null);
    if (method == null) {
      replies.fail(tag, Code.UNREACHABLE.because("that call cannot take a detour"));
      return;
    }
    Futures.on(
        context.loop(),
        send(context, detour.getLeader(), method, detour, detour.getRequest()),
        answer ->
            replies.answer(
                tag, detour.getAccount(), /* database= */ "", Buffer.of(BytesValue.of(answer))),
        failure -> replies.fail(tag, failure));
  }

  private static CompletableFuture<ByteString> send(
      NodeContext context, String node, Method<?, ?> method, Detour detour, ByteString request) {
    long deadlineNanos = context.loop().nanoTime() + detour.getTimeoutNanos();
    Leg leg =
        new Leg(method, detour.getAccount(), deadlineNanos, request, new CompletableFuture<>());
    context.network().call(node, leg);
    return leg.result;
  }

  private record Leg(
      Method<?, ?> method,
      long account,
      long deadlineNanos,
      ByteString request,
      CompletableFuture<ByteString> result)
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
      result.complete(answer.toByteString());
    }

    @Override
    public void onFailure(Failure failure) {
      result.completeExceptionally(failure);
    }
  }
}
