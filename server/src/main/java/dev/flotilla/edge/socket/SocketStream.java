package dev.flotilla.edge.socket;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import dev.flotilla.edge.ClientLoop;
import dev.flotilla.edge.query.Access;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.fleet.Limits;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.hrana.EncodedResult;
import dev.flotilla.protocol.BatonFlags;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.WireWriter;
import dev.flotilla.sql.pipeline.KeysLeftOff;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.hrana.Execute;
import dev.flotilla.wire.hrana.Nothing;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One stream of a WebSocket. Its requests go to the object in order, one pipeline at a time.
 *
 * <p>Once a pipeline of requests fails, for any reason, every later request fails too. The client
 * sent them without waiting, so on a new stream they would run outside the transaction that it had
 * begun.
 *
 * <p>A host refuses a pipeline that turns foreign keys off and closes its stream. Here the close is
 * a message of its own, so such requests wait for it. If it comes later still, the socket is told.
 */
final class SocketStream {
  /** A pipeline's requests share one limit on time and one on the answer, so it stays short. */
  private static final int REQUESTS_PER_PIPELINE = 128;

  private static final StreamRequest CLOSE =
      StreamRequest.newBuilder().setClose(Nothing.getDefaultInstance()).build();

  private static final StreamRequest FIND_TABLE =
      StreamRequest.newBuilder()
          .setExecute(
              Execute.newBuilder()
                  .setStmt(Stmt.newBuilder().setSql(KeysLeftOff.ANY_TABLE).setWantRows(true)))
          .build();

  /** Reading the statements of a larger pipeline would keep the loop too long. */
  private static final int MAX_READ_BYTES = 8 << 10;

  /** Between a keep-alive that failed and the next. */
  private static final Duration RETRY = Duration.ofSeconds(1);

  /** What a stream asks of its socket. */
  interface Gate {
    /** If not, it is dispatched again once it may. */
    boolean maySend(SocketStream stream);

    /** Whether its last answer may be waiting behind others that the client has yet to read. */
    boolean isClientBehind();

    /** Whether the socket is about to be cut, and begins nothing more. */
    boolean isFrozen();

    /** Completes once all that the client has sent by now has been submitted. */
    CompletableFuture<Void> awaitMessagesInFlight();

    /** The stream has turned foreign keys off, and the next thing that it does is to close. */
    void onKeysOffLost();
  }

  /** A request runs with the token that its socket had when it arrived. */
  private record Pending(
      StreamRequest request, Access access, CompletableFuture<EncodedResult> result) {}

  private final ClientLoop clientLoop;
  private final Supplier<Access> access;
  private final Gate gate;
  private final Queries.Caller caller;
  private final int maxPipelineBytes;

  @SuppressWarnings("JdkObsolete") // An array would keep the size of the stream's longest queue.
  private final Deque<Pending> waiting = new LinkedList<>();

  private String baton = "";
  private boolean busy;
  private Route answeredBy = Route.getDefaultInstance();
  private long answeredBytes;
  private long answeredNanos;
  private long keepAliveNanos;
  private boolean hasReminder;
  private @Nullable Failure lost;
  private CompletableFuture<?> closed = completedFuture(null);

  /** Set from when the next pipeline begins to wait for a close, until it is sent. */
  private @Nullable CompletableFuture<Void> hold;

  /** Whether its latest pipeline has turned foreign keys off, for the sake of later ones. */
  private boolean hasLeftKeysOff;

  /** Set once it takes no more requests, though those that wait still run. */
  private @Nullable Failure cutOff;

  SocketStream(
      ClientLoop clientLoop,
      Supplier<Access> access,
      Gate gate,
      Queries.Caller caller,
      int maxPipelineBytes) {
    this.gate = gate;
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
    waiting.add(new Pending(request, access.get(), result));
    return result;
  }

  /** Fails a request that has no room, and ends the stream, or later ones would overtake it. */
  CompletableFuture<EncodedResult> refuse(Failure reason) {
    close();
    cutOff = ended(reason.getMessage());
    return failedFuture(reason);
  }

  boolean holdsLock() {
    return BatonFlags.in(baton).holdsLock();
  }

  /** The database that gave its latest results. */
  Route answeredBy() {
    return answeredBy;
  }

  long answeredBytes() {
    return answeredBytes;
  }

  boolean isBusy() {
    return busy;
  }

  boolean isIdle() {
    return !busy && waiting.isEmpty();
  }

  /** Whether it has work, or may be in a transaction, which would end at its idle limit. */
  boolean isInUse() {
    NodeContext context = clientLoop.context();
    long idleNanos = context.loop().nanoTime() - answeredNanos;
    return !isIdle()
        || (!baton.isEmpty()
            && idleNanos < MILLISECONDS.toNanos(context.limits().idleTransactionMillis()));
  }

  /** It cannot fail: a host ends a stream that it hears no more of. */
  CompletableFuture<?> close() {
    if (cutOff == null) {
      closed = submit(CLOSE).handle((_, _) -> true);
      reportIfKeysOffLost();
    }
    return closed;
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
    if (holdsLock() && gate.isFrozen()) {
      // Its COMMIT would never be sent, and what waits for the lock must end before the exit.
      lose("this edge is stopping");
    }
    if (waiting.isEmpty()) {
      if (!baton.isEmpty() && !holdsLock() && gate.isClientBehind()) {
        keepAlive();
      }
    } else if (lost != null) {
      failWaiting(lost);
    } else if (baton.isEmpty() && waiting.element().request().hasClose()) {
      // No host has heard of this stream.
      waiting.remove().result().complete(new EncodedResult(new byte[0], 0, 0));
    } else if (gate.maySend(this)) {
      sendUnlessHeld();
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
    Duration left = Duration.ofNanos(keepAliveNanos - context.loop().nanoTime());
    if (!left.isPositive()) {
      send(List.of(), new Buffer(), _ -> false);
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

  private Duration halfIdleLimit() {
    Limits limits = clientLoop.context().limits();
    return Duration.ofMillis(Math.min(limits.idleTransactionMillis(), limits.idleStreamMillis()))
        .dividedBy(2);
  }

  private void putOffKeepAlive(Duration pause) {
    keepAliveNanos = clientLoop.context().loop().nanoTime() + pause.toNanos();
  }

  private List<Pending> nextPipeline() {
    List<Pending> pipeline = new ArrayList<>();
    long bytes = 0;
    while (!waiting.isEmpty() && pipeline.size() < REQUESTS_PER_PIPELINE) {
      bytes += waiting.element().request().getSerializedSize();
      if (!pipeline.isEmpty()
          && (bytes > maxPipelineBytes
              || waiting.element().access() != pipeline.getFirst().access())) {
        break;
      }
      pipeline.add(waiting.remove());
    }
    return pipeline;
  }

  private void sendUnlessHeld() {
    boolean isClosing = waiting.getLast().request().hasClose();
    if (hold != null && !hold.isDone() && !isClosing) {
      return;
    }
    List<Pending> pipeline = nextPipeline();
    Buffer requests = encode(pipeline);
    boolean mayTurnKeysOff = mayTurnKeysOff(requests);
    KeysLeftOff keys =
        mayTurnKeysOff && requests.size() <= MAX_READ_BYTES
            ? KeysLeftOff.by(requests, Map.of(), /* inTransaction= */ false)
            : null;
    boolean mayLeaveKeysOff = keys == null ? mayTurnKeysOff : keys.areWantedOff();
    if (mayLeaveKeysOff && hold == null && !isClosing) {
      pipeline.reversed().forEach(waiting::addFirst);
      hold = gate.awaitMessagesInFlight();
      hold.thenRun(this::dispatch);
      return;
    }
    hold = null;
    // In a transaction SQLite ignores the PRAGMA, and a query of ours would pin a snapshot.
    if (!mayLeaveKeysOff || BatonFlags.parse(baton).getContext() != 0) {
      send(pipeline, requests, _ -> false);
    } else if ((keys == null || keys.endsWithCommit()) && !isClosing) {
      // It may be a dump, whose stream may close later only if the database had no tables.
      pipeline.addFirst(
          new Pending(FIND_TABLE, pipeline.getFirst().access(), new CompletableFuture<>()));
      send(pipeline, encode(pipeline), results -> hasRow(results.getFirst()));
    } else {
      send(pipeline, requests, _ -> keys != null);
    }
  }

  private static Buffer encode(List<Pending> pipeline) {
    Buffer requests = new Buffer();
    for (Pending pending : pipeline) {
      WireWriter.message(requests, PipelineRequest.REQUESTS_FIELD_NUMBER, pending.request());
    }
    return requests;
  }

  private static boolean hasRow(EncodedResult result) {
    ByteString encoded = ByteString.copyFrom(result.answer(), result.from(), result.sizeBytes());
    return Records.parse(StreamResult.parser(), encoded)
            .getOk()
            .getExecute()
            .getResult()
            .getRowsCount()
        > 0;
  }

  private boolean mayTurnKeysOff(Buffer requests) {
    return KeysLeftOff.mayBeIn(requests)
        && !access.get().grant().getForeignKeysOff()
        && !access.get().grant().getReadOnly()
        && !BatonFlags.carriesKeysOff(baton);
  }

  private void reportIfKeysOffLost() {
    if (hasLeftKeysOff && !waiting.isEmpty() && waiting.element().request().hasClose()) {
      hasLeftKeysOff = false;
      gate.onKeysOffLost();
    }
  }

  /** {@code leavesKeysOff} is what its statements say. Only the baton shows that they have. */
  private void send(
      List<Pending> pipeline, Buffer requests, Predicate<List<EncodedResult>> leavesKeysOff) {
    busy = true;
    hasLeftKeysOff &= pipeline.isEmpty();
    Access leave = pipeline.isEmpty() ? access.get() : pipeline.getFirst().access();
    completedFuture(requests)
        .thenCompose(_ -> clientLoop.run(leave.checkCurrent(), baton, requests, caller))
        .thenApply(result -> {
          List<EncodedResult> results = EncodedResult.allIn(result.answer());
          checkState(results.size() == pipeline.size(), "a host has left results out");
          baton = EncodedResult.batonIn(result.answer());
          hasLeftKeysOff |= leavesKeysOff.test(results) && BatonFlags.carriesKeysOff(baton);
          reportIfKeysOffLost();
          answeredBy = result.database();
          answeredBytes += result.answer().size();
          answeredNanos = clientLoop.context().loop().nanoTime();
          putOffKeepAlive(halfIdleLimit());
          return results;
        })
        .whenComplete((results, thrown) -> {
          // Whoever hears of a result may ask whether the stream is idle.
          busy = false;
          if (thrown == null) {
            onAnswered(pipeline, results);
          } else {
            onFailed(pipeline, Failure.of(thrown));
          }
          dispatch();
        });
  }

  private void onAnswered(List<Pending> pipeline, List<EncodedResult> results) {
    if (baton.isEmpty()) {
      lose("its host has closed it");
    } else if (baton.equals(BatonFlags.UNUSED)) {
      baton = "";
    }
    for (int i = 0; i < pipeline.size(); i++) {
      pipeline.get(i).result().complete(results.get(i));
    }
  }

  /**
   * A keep-alive runs nothing, so its stream goes on with the baton that it had. If that was spent
   * after all, the host says so at the next pipeline.
   */
  private void onFailed(List<Pending> pipeline, Failure failure) {
    if (pipeline.isEmpty() && failure.code() != Code.STREAM_EXPIRED) {
      putOffKeepAlive(RETRY);
      return;
    }
    lose(failure.getMessage());
    pipeline.forEach(pending -> pending.result().completeExceptionally(failure));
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
