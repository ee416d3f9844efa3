package dev.flotilla.edge.socket;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.edge.Access;
import dev.flotilla.edge.ClientLoop;
import dev.flotilla.edge.Queries;
import dev.flotilla.hrana.EncodedResult;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.WireWriter;
import dev.flotilla.wire.hrana.Nothing;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.StreamRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One stream of a WebSocket. Its requests go to the object in order, one pipeline at a time.
 *
 * <p>Once a pipeline fails, for any reason, every later request fails too. The client sent them
 * without waiting, so on a new stream they would run outside the transaction that it had begun.
 */
final class SocketStream {
  /** A pipeline's requests share one limit on time and one on the answer, so it stays short. */
  private static final int REQUESTS_PER_PIPELINE = 128;

  private static final StreamRequest CLOSE =
      StreamRequest.newBuilder().setClose(Nothing.getDefaultInstance()).build();

  private record Pending(StreamRequest request, CompletableFuture<EncodedResult> result) {}

  private final ClientLoop clientLoop;
  private final Supplier<Access> authorize;
  private final Queries.Caller caller;
  private final int maxPipelineBytes;
  private final Queue<Pending> waiting = new ArrayDeque<>();

  private String baton = "";
  private boolean busy;
  private @Nullable Failure lost;

  SocketStream(
      ClientLoop clientLoop,
      Supplier<Access> authorize,
      Queries.Caller caller,
      int maxPipelineBytes) {
    this.caller = caller;
    this.clientLoop = clientLoop;
    this.authorize = authorize;
    this.maxPipelineBytes = maxPipelineBytes;
  }

  /** Queues a request for the next {@link #dispatch}. */
  CompletableFuture<EncodedResult> submit(StreamRequest request) {
    CompletableFuture<EncodedResult> result = new CompletableFuture<>();
    waiting.add(new Pending(request, result));
    return result;
  }

  /** It cannot fail: a host ends a stream that it hears no more of. */
  CompletableFuture<?> close() {
    return submit(CLOSE).handle((_, _) -> true);
  }

  /** The client has gone. */
  void abandon() {
    failWaiting(Code.UNAVAILABLE.because("the socket is closed"));
    close();
    dispatch();
  }

  void dispatch() {
    if (busy || waiting.isEmpty()) {
      return;
    }
    if (lost != null) {
      failWaiting(lost);
    } else if (baton.isEmpty() && waiting.element().request().hasClose()) {
      // No host has heard of this stream.
      waiting.remove().result().complete(new EncodedResult(new byte[0], 0, 0));
    } else {
      send(nextPipeline());
    }
  }

  private List<Pending> nextPipeline() {
    List<Pending> pipeline = new ArrayList<>();
    long bytes = 0;
    while (!waiting.isEmpty() && pipeline.size() < REQUESTS_PER_PIPELINE) {
      bytes += waiting.element().request().getSerializedSize();
      if (bytes > maxPipelineBytes && !pipeline.isEmpty()) {
        break;
      }
      pipeline.add(waiting.remove());
    }
    return pipeline;
  }

  private void send(List<Pending> pipeline) {
    busy = true;
    Buffer requests = new Buffer();
    for (Pending pending : pipeline) {
      WireWriter.message(requests, PipelineRequest.REQUESTS_FIELD_NUMBER, pending.request());
    }
    completedFuture(requests)
        .thenCompose(_ -> clientLoop.run(authorize.get(), baton, requests, caller))
        .thenAccept(result -> {
          baton = EncodedResult.batonIn(result.answer());
          List<EncodedResult> results = EncodedResult.allIn(result.answer());
          if (baton.isEmpty()) {
            lose("its host has closed it");
          }
          for (int i = 0; i < pipeline.size(); i++) {
            pipeline.get(i).result().complete(results.get(i));
          }
        })
        .whenComplete((_, thrown) -> {
          if (thrown != null) {
            Failure failure = Failure.of(thrown);
            lose(failure.getMessage());
            pipeline.forEach(pending -> pending.result().completeExceptionally(failure));
          }
          busy = false;
          dispatch();
        });
  }

  private void lose(String reason) {
    lost = Code.STREAM_EXPIRED.because("the stream has ended, so this was not run: " + reason);
  }

  private void failWaiting(Failure failure) {
    while (!waiting.isEmpty()) {
      waiting.remove().result().completeExceptionally(failure);
    }
  }
}
