package dev.flotilla.edge.socket;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.flotilla.edge.Access;
import dev.flotilla.edge.ClientLoop;
import dev.flotilla.edge.Queries;
import dev.flotilla.fleet.Limits;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.hrana.EncodedResult;
import dev.flotilla.protocol.BatonMarks;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.WireWriter;
import dev.flotilla.wire.hrana.Nothing;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.StreamRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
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
  private final Supplier<Access> access;
  private final Predicate<SocketStream> maySend;
  private final Queries.Caller caller;
  private final int maxPipelineBytes;
  private final Queue<Pending> waiting = new ArrayDeque<>();

  private String baton = "";
  private boolean busy;
  private long answeredBytes;
  private long answeredNanos;
  private boolean hasReminder;
  private @Nullable Failure lost;

  /** Set once it takes no more requests, though those that wait still run. */
  private @Nullable Failure cutOff;

  SocketStream(
      ClientLoop clientLoop,
      Supplier<Access> access,
      Predicate<SocketStream> maySend,
      Queries.Caller caller,
      int maxPipelineBytes) {
    this.maySend = maySend;
    this.caller = caller;
    this.clientLoop = clientLoop;
    this.access = access;
    this.maxPipelineBytes = maxPipelineBytes;
  }

  /** Queues a request for the next {@link #dispatch}. */
  CompletableFuture<EncodedResult> submit(StreamRequest request) {
    if (cutOff != null) {
      return failedFuture(cutOff);
    }
    CompletableFuture<EncodedResult> result = new CompletableFuture<>();
    waiting.add(new Pending(request, result));
    return result;
  }

  /** Fails a request that has no room, and ends the stream, or later ones would overtake it. */
  CompletableFuture<EncodedResult> refuse(Failure reason) {
    close();
    cutOff = ended(reason.getMessage());
    return failedFuture(reason);
  }

  boolean holdsLock() {
    return baton.contains(BatonMarks.WRITING);
  }

  long answeredBytes() {
    return answeredBytes;
  }

  boolean isIdle() {
    return !busy && waiting.isEmpty();
  }

  /** It cannot fail: a host ends a stream that it hears no more of. */
  CompletableFuture<?> close() {
    return submit(CLOSE).handle((_, _) -> true);
  }

  /** The client has gone. */
  void abandon() {
    failWaiting(Code.UNAVAILABLE.because("the socket is closed"));
    cutOff = null;
    close();
    dispatch();
  }

  void dispatch() {
    if (busy) {
      return;
    }
    if (waiting.isEmpty()) {
      // Its last answer may wait behind another stream's.
      if (!baton.isEmpty() && !holdsLock() && !maySend.test(this)) {
        keepAlive();
      }
    } else if (lost != null) {
      failWaiting(lost);
    } else if (baton.isEmpty() && waiting.element().request().hasClose()) {
      // No host has heard of this stream.
      waiting.remove().result().complete(new EncodedResult(new byte[0], 0, 0));
    } else if (maySend.test(this)) {
      send(nextPipeline());
    } else if (!baton.isEmpty() && !holdsLock()) {
      keepAlive();
    }
  }

  /**
   * Its client must not lose it as idle while a request or an answer is held back. An empty
   * pipeline adds nothing to the answers. One with the write lock is left to expire, since others
   * wait.
   */
  private void keepAlive() {
    NodeContext context = clientLoop.context();
    Limits limits = context.limits();
    Duration left =
        Duration.ofMillis(Math.min(limits.idleTransactionMillis(), limits.idleStreamMillis()))
            .dividedBy(2)
            .minusNanos(context.loop().nanoTime() - answeredNanos);
    if (!left.isPositive()) {
      send(List.of());
    } else if (!hasReminder) {
      hasReminder = true;
      context
          .loop()
          .schedule(
              left,
              () -> {
                hasReminder = false;
                dispatch();
              });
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
        .thenCompose(_ -> clientLoop.run(access.get().checkCurrent(), baton, requests, caller))
        .thenApply(result -> {
          List<EncodedResult> results = EncodedResult.allIn(result.answer());
          checkState(results.size() == pipeline.size(), "a host has left results out");
          baton = EncodedResult.batonIn(result.answer());
          answeredBytes += result.answer().size();
          answeredNanos = clientLoop.context().loop().nanoTime();
          return results;
        })
        .whenComplete((results, thrown) -> {
          // Whoever hears of a result may ask whether the stream is idle.
          busy = false;
          if (thrown == null) {
            onAnswered(pipeline, results);
          } else {
            Failure failure = Failure.of(thrown);
            lose(failure.getMessage());
            pipeline.forEach(pending -> pending.result().completeExceptionally(failure));
          }
          dispatch();
        });
  }

  private void onAnswered(List<Pending> pipeline, List<EncodedResult> results) {
    if (baton.isEmpty()) {
      lose("its host has closed it");
    }
    for (int i = 0; i < pipeline.size(); i++) {
      pipeline.get(i).result().complete(results.get(i));
    }
  }

  private void lose(String reason) {
    lost = ended(reason);
    if (holdsLock()) {
      clientLoop.close(access.get(), baton);
    }
    baton = "";
  }

  private static Failure ended(String reason) {
    return Code.STREAM_EXPIRED.because("the stream has ended, so this was not run: " + reason);
  }

  private void failWaiting(Failure failure) {
    while (!waiting.isEmpty()) {
      waiting.remove().result().completeExceptionally(failure);
    }
  }
}
