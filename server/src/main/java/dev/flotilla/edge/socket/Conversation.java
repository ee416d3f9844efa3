package dev.flotilla.edge.socket;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.flotilla.edge.ClientLoop;
import dev.flotilla.edge.http.Budget;
import dev.flotilla.edge.http.Intake;
import dev.flotilla.edge.query.Access;
import dev.flotilla.edge.query.Address;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.fleet.Limits;
import dev.flotilla.hrana.ClientMessage;
import dev.flotilla.hrana.EncodedResult;
import dev.flotilla.hrana.HeapEstimate;
import dev.flotilla.hrana.ServerMessage;
import dev.flotilla.hrana.SocketOperation;
import dev.flotilla.limits.Charge;
import dev.flotilla.limits.LargeMessageLimiter;
import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sql.pipeline.KeysLeftOff;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.hrana.RunBatch;
import dev.flotilla.wire.hrana.SqlError;
import dev.flotilla.wire.hrana.StepList;
import dev.flotilla.wire.hrana.StreamRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What one WebSocket has open: its token, streams, cursors and stored SQL. It knows no frames. */
final class Conversation implements SocketStream.Gate {
  private static final int MAX_STREAMS = 1_024;

  /** An idle stream, with its baton or the reason for its end. */
  private static final int STREAM_BYTES = 768;

  /** A cursor, without its result. */
  private static final int CURSOR_BYTES = 768;

  /** The budget hears of each of four kinds of bytes only in blocks of this size. */
  private static final int BLOCK_BYTES = 4 << 10;

  /** What it has not heard of is paid for once, for as long as the socket lasts. */
  private static final int STANDING_BYTES = 4 * BLOCK_BYTES;

  /**
   * While a socket is read for the sake of its lock's holder, its other streams may wait with this
   * many times the largest request.
   */
  private static final int REQUESTS_BEHIND_LOCK = 3;

  /** How much the lock's holder may add to the answers of a socket that is backed up. */
  private static final int HOLDERS_ANSWER_BYTES = 1 << 20;

  /** For its messages. */
  final Charge charge;

  /** For the frames that the client has yet to take. */
  final Charge unwritten;

  /** For what its requests take once they are decoded. */
  private final Charge decoded;

  private final Charge kept;
  private final Charge standing;

  private final ClientLoop clientLoop;
  private final Queries.Caller caller;
  private final Budget budget;
  private final Address address;
  private final int maxPipelineBytes;
  private final Belongings belongings;
  private final SocketSql storedSql;
  private final Map<Integer, SocketStream> streams = new LinkedHashMap<>();

  /** It keeps a stream that the client has asked to close, until that is done. */
  private final Set<SocketStream> unclosed = new LinkedHashSet<>();

  private final Map<Integer, Cursor> cursors = new LinkedHashMap<>();

  private final RefusedIds refusedStreams;
  private final RefusedIds refusedCursors;

  /** The streams that got requests since the last {@link #dispatch}. */
  private final Set<SocketStream> touched = new LinkedHashSet<>();

  /** What its socket has written, and the client may not have read. */
  final Unread unread;

  final MessagesInFlight inFlight;

  /**
   * Whether a stream has closed just after it turned foreign keys off, and nobody has been told.
   */
  private boolean hasLostKeysOff;

  private @Nullable Greeting greeting;
  private boolean hasEnded;
  private Consumer<Duration> pauseReading = _ -> {};
  private boolean frozen;

  /** Whether the client has so much to read that no more is asked of hosts. */
  private boolean backedUp;

  /** The streams that have sent all the same, with how much they had been answered by then. */
  private final Map<SocketStream, Long> answeredBefore = new HashMap<>();

  Conversation(ClientLoop clientLoop, Address address, Queries.Caller caller) {
    this(clientLoop, address, caller, new Unread(clientLoop.context().loop()));
  }

  private Conversation(
      ClientLoop clientLoop, Address address, Queries.Caller caller, Unread unread) {
    Limits limits = clientLoop.context().limits();
    this.caller = caller;
    this.clientLoop = clientLoop;
    this.budget = clientLoop.budget();
    this.address = address;
    this.maxPipelineBytes = limits.requestBytes();
    this.charge = new Charge(Budget.NOBODY, BLOCK_BYTES, budget::holdRequest);
    this.unwritten = new Charge(Budget.NOBODY, BLOCK_BYTES, budget::holdAnswer);
    this.decoded = new Charge(Budget.NOBODY, BLOCK_BYTES, budget::holdRequest);
    this.unread = unread;
    this.inFlight = new MessagesInFlight(clientLoop.context().loop());
    this.kept = new Charge(Budget.NOBODY, BLOCK_BYTES, budget::holdRequest);
    this.standing = new Charge(Budget.NOBODY, BLOCK_BYTES, budget::holdStanding);
    standing.set(STANDING_BYTES);
    this.belongings = new Belongings(kept);
    this.storedSql = new SocketSql(belongings, limits.requestBytes());
    this.refusedStreams = new RefusedIds(belongings, MAX_STREAMS);
    this.refusedCursors = new RefusedIds(belongings, MAX_STREAMS);
  }

  void pauseReadingThrough(Consumer<Duration> socket) {
    pauseReading = socket;
  }

  boolean isGreeted() {
    return greeting != null;
  }

  /**
   * Gives the reply, which never fails. Throws a failure if the message breaks the protocol.
   * Nothing goes to a host until {@link #dispatch}.
   */
  CompletableFuture<ServerMessage> receive(ClientMessage message) {
    return switch (message) {
      case ClientMessage.Hello(String offered) -> completedFuture(greet(offered));
      case ClientMessage.Unusable(int id, Failure reason, OptionalInt cursor) -> {
        if (!isGreeted()) {
          throw reason;
        }
        cursor.ifPresent(unopened -> refusedCursors.add(unopened, reason));
        yield completedFuture(new ServerMessage.Failed(id, error(reason)));
      }
      case ClientMessage.Request(int id, SocketOperation operation) -> {
        if (!isGreeted()) {
          throw Code.BAD_REQUEST.because("the first message must be a hello");
        }
        yield perform(id, operation)
            .exceptionally(thrown -> new ServerMessage.Failed(id, error(Failure.of(thrown))));
      }
    };
  }

  /** Whether it has nothing to remember but its token and a little stored SQL. */
  boolean isAtRest() {
    return isGreeted()
        && unclosed.isEmpty()
        && cursors.isEmpty()
        && refusedStreams.isEmpty()
        && refusedCursors.isEmpty()
        && !hasLostKeysOff
        && inFlight.isIdle()
        && storedSql.bytes() <= Budget.SMALL_BYTES;
  }

  /** Ends one that is at rest. The result goes on with it, and is called on the loop that does. */
  Function<ClientLoop, Conversation> leave() {
    Access granted = access();
    Map<Integer, String> texts = storedSql.texts();
    end();
    return next -> {
      Conversation successor = new Conversation(next, address, caller, unread);
      successor.grant(granted);
      texts.forEach(successor.storedSql::store);
      return successor;
    };
  }

  /** For one message after the hello. */
  Intake intake() {
    return clientLoop.intake(tenant());
  }

  Tenant tenant() {
    return greeting == null ? Budget.NOBODY : access().tenant();
  }

  private Access access() {
    return requireNonNull(greeting).access;
  }

  /** What stays held until the client closes it. */
  long keptBytes() {
    return belongings.bytes() + cursors.values().stream().mapToLong(Cursor::bytes).sum();
  }

  /** How many things it keeps until the client closes them. Its token is one. */
  int openCount() {
    return 1
        + unclosed.size()
        + cursors.size()
        + refusedStreams.size()
        + refusedCursors.size()
        + storedSql.count();
  }

  /** Whether the client has streams that it has not asked to close. */
  boolean hasStreams() {
    return !streams.isEmpty();
  }

  List<SocketStream> streamsInUse() {
    return unclosed.stream().filter(SocketStream::isInUse).toList();
  }

  /** Whether the message closes its stream, or runs on one that the client has closed since. */
  boolean isOnClosedStream(ClientMessage message) {
    return message instanceof ClientMessage.Request(_, SocketOperation operation)
        && (operation instanceof SocketOperation.CloseStream
            || (operation instanceof SocketOperation.Run(int stream, _)
                && !streams.containsKey(stream)));
  }

  /** Whether a batch has run whose caller may not know it, since its cursor is still open. */
  boolean hasCursorThatRan() {
    return cursors.values().stream().anyMatch(Cursor::hasRun);
  }

  /** Whether a stream has the write lock, and nothing to do until the client says more. */
  boolean awaitsLockHolder() {
    return streams.values().stream().anyMatch(stream -> stream.holdsLock() && stream.isIdle());
  }

  void setBackedUp(boolean now) {
    boolean resumes = backedUp && !now;
    boolean pauses = !backedUp && now;
    backedUp = now;
    if (resumes) {
      answeredBefore.clear();
      dispatch();
    } else if (pauses) {
      keepIdleStreams();
    }
  }

  /** Call it when the client falls behind, since their last answers may be in the backlog. */
  void keepIdleStreams() {
    streams.values().stream().filter(SocketStream::isIdle).toList().forEach(SocketStream::dispatch);
  }

  /** From now on no request is sent to a host, and a stream that has the write lock is ended. */
  void freeze() {
    if (!frozen) {
      frozen = true;
      List.copyOf(unclosed).forEach(SocketStream::dispatch);
    }
  }

  /** Whether every request that is still unanswered has been kept from its host for good. */
  boolean hasFrozenToRest() {
    return frozen && unclosed.stream().noneMatch(SocketStream::isBusy);
  }

  @Override
  public boolean isFrozen() {
    return frozen;
  }

  @Override
  public boolean isClientBehind() {
    return backedUp || unread.mayBeMuch();
  }

  @Override
  public CompletableFuture<Void> awaitMessagesInFlight() {
    return inFlight.awaitAll();
  }

  @Override
  public void onKeysOffLost() {
    hasLostKeysOff = true;
  }

  @Override
  public boolean maySend(SocketStream stream) {
    boolean may = !frozen && (!backedUp || mayGoOnWithLock(stream));
    if (!may) {
      touched.add(stream);
    }
    return may;
  }

  /** Its transaction would expire while the client reads, and keep other writers waiting. */
  private boolean mayGoOnWithLock(SocketStream stream) {
    long answered = stream.answeredBytes();
    return stream.holdsLock()
        && answered - answeredBefore.computeIfAbsent(stream, _ -> answered) < HOLDERS_ANSWER_BYTES;
  }

  void dispatch() {
    List<SocketStream> ready = List.copyOf(touched);
    touched.clear();
    ready.forEach(SocketStream::dispatch);
  }

  /** Drops what has not been sent, and rolls back what is open. It can be repeated. */
  void end() {
    backedUp = false;
    frozen = false;
    List<SocketStream> abandoned = List.copyOf(unclosed);
    abandoned.forEach(this::onClosed);
    abandoned.forEach(SocketStream::abandon);
    streams.clear();
    dispatch();
    cursors.values().forEach(Cursor::close);
    cursors.clear();
    storedSql.clear();
    refusedStreams.clear();
    refusedCursors.clear();
    if (greeting != null && !hasEnded) {
      greeting.release();
    }
    hasEnded = true;
    belongings.releaseSlots();
    standing.set(0);
  }

  private ServerMessage greet(String offered) {
    try {
      Access offer = clientLoop.authorize(offered, address);
      clientLoop.context().memoryGuard().admit(offer.tenant());
      grant(offer);
    } catch (Failure failure) {
      return new ServerMessage.HelloError(error(failure));
    }
    return new ServerMessage.HelloOk();
  }

  private void grant(Access granted) {
    if (greeting != null) {
      greeting.release();
    }
    greeting = new Greeting(granted, belongings);
    List.of(charge, unwritten, decoded, kept, standing).forEach(it -> it.moveTo(granted.tenant()));
  }

  private CompletableFuture<ServerMessage> perform(int id, SocketOperation operation) {
    Failure refusal = refusalOf(operation);
    if (refusal != null) {
      return failedFuture(refusal);
    }
    return switch (operation) {
      case SocketOperation.Run(int stream, StreamRequest request) ->
          submit(stream, request).thenApply(result -> new ServerMessage.Ran(id, request, result));
      case SocketOperation.FetchCursor(int cursor, long maxCount) ->
          find(cursors, "cursor", cursor).fetch(id, maxCount);
      case SocketOperation.Plain plain ->
          perform(plain).thenApply(_ -> new ServerMessage.Done(id, plain));
    };
  }

  /**
   * Null unless the operation opens one too many, or uses one that could not be opened. Hrana has
   * these fail alone, since a client sends on without waiting, and may have other streams.
   */
  private @Nullable Failure refusalOf(SocketOperation operation) {
    return switch (operation) {
      case SocketOperation.OpenStream(int stream) ->
          streams.size() >= MAX_STREAMS ? refusedStreams.add(stream, tooMany()) : null;
      case SocketOperation.OpenCursor(int stream, int cursor, _) ->
          cursors.size() >= MAX_STREAMS || refusedStreams.reasonFor(stream) != null
              ? refusedCursors.add(cursor, tooMany())
              : null;
      case SocketOperation.Run(int stream, _) -> refusedStreams.reasonFor(stream);
      case SocketOperation.FetchCursor(int cursor, _) -> refusedCursors.reasonFor(cursor);
      case SocketOperation.Plain _ -> null;
    };
  }

  private static Failure tooMany() {
    return Code.OVERLOADED.because(
        "a connection can have %s open streams, and as many cursors".formatted(MAX_STREAMS));
  }

  private CompletableFuture<?> perform(SocketOperation.Plain operation) {
    CompletableFuture<?> done = completedFuture(null);
    switch (operation) {
      case SocketOperation.OpenStream(int stream) -> {
        checkFree(streams, "stream", stream);
        // The token is checked for each pipeline, since it can expire or be replaced.
        SocketStream opened =
            new SocketStream(clientLoop, this::access, this, caller, maxPipelineBytes);
        streams.put(stream, opened);
        unclosed.add(opened);
        belongings.add(STREAM_BYTES);
      }
      case SocketOperation.CloseStream(int stream) -> done = closeStream(stream);
      case SocketOperation.OpenCursor(int stream, int cursor, StepList batch) -> {
        checkFree(cursors, "cursor", cursor);
        CompletableFuture<EncodedResult> result =
            submit(
                stream,
                StreamRequest.newBuilder().setBatch(RunBatch.newBuilder().setBatch(batch)).build());
        cursors.put(cursor, newCursor(stream, result));
        done = result;
      }
      case SocketOperation.CloseCursor(int cursor) -> {
        var _ = refusedCursors.remove(cursor);
        // It may have been closed with its stream.
        Optional.ofNullable(cursors.remove(cursor)).ifPresent(Cursor::close);
      }
      case SocketOperation.StoreText(int id, String sql) -> storedSql.store(id, sql);
      case SocketOperation.CloseText(int id) -> storedSql.remove(id);
    }
    return done;
  }

  private Cursor newCursor(int stream, CompletableFuture<EncodedResult> result) {
    Greeting opener = requireNonNull(greeting).retain();
    belongings.add(CURSOR_BYTES);
    Runnable onClosed =
        () -> {
          belongings.remove(CURSOR_BYTES);
          opener.release();
        };
    return new Cursor(
        budget, tenant(), stream, result, this::keptBytes, checkerFor(stream, result), onClosed);
  }

  /** Checks the socket's token of the moment against the database that gave a result. */
  private Supplier<CompletableFuture<?>> checkerFor(int id, CompletableFuture<?> result) {
    SocketStream stream = find(streams, "stream", id);
    CompletableFuture<Route> source = result.thenApply(_ -> stream.answeredBy());
    Access opener = access();
    return () ->
        source.thenCompose(route -> {
          if (!access().readsAsMuchAs(opener)) {
            throw Code.FORBIDDEN.because("the cursor was opened by a token with other rules");
          }
          return clientLoop.recheck(access().pinnedTo(route));
        });
  }

  private CompletableFuture<EncodedResult> submit(int id, StreamRequest request) {
    SocketStream stream = find(streams, "stream", id);
    touched.add(stream);
    if (hasLostKeysOff) {
      hasLostKeysOff = false;
      return stream.refuse(
          Code.BAD_REQUEST.because(
              "this was not run: an earlier PRAGMA foreign_keys = OFF has ended with its stream, "
                  + KeysLeftOff.CONSEQUENCE));
    }
    long footprint = HeapEstimate.of(request);
    StreamRequest expanded;
    try {
      expanded = storedSql.expand(request);
    } catch (Failure tooLarge) {
      return failedFuture(tooLarge);
    }
    long bytes = footprint + storedSql.addedBytes();
    try {
      budget.checkRoom(tenant(), bytes, bytes);
      checkRoomBehindLock(stream);
      awaitRation(storedSql.addedBytes());
    } catch (Failure overloaded) {
      return stream.refuse(overloaded);
    }
    decoded.add(bytes);
    Greeting sender = requireNonNull(greeting).retain();
    return stream
        .submit(expanded)
        .whenComplete((_, _) -> {
          decoded.add(-bytes);
          sender.release();
        });
  }

  /** A few bytes can name megabytes of stored SQL, which count as if they had just arrived. */
  private void awaitRation(long addedBytes) {
    if (addedBytes > LargeMessageLimiter.FREE_BYTES) {
      pauseReading.accept(intake().pauseAt(addedBytes, addedBytes));
    }
  }

  private void checkRoomBehindLock(SocketStream stream) {
    if (charge.bytes() > (long) REQUESTS_BEHIND_LOCK * maxPipelineBytes
        && !stream.holdsLock()
        && awaitsLockHolder()) {
      throw Code.OVERLOADED.because(
          "too many of this connection's requests wait for its own transaction");
    }
  }

  private CompletableFuture<?> closeStream(int id) {
    if (refusedStreams.remove(id) && !streams.containsKey(id)) {
      return completedFuture(null);
    }
    SocketStream stream = find(streams, "stream", id);
    streams.remove(id);
    touched.add(stream);
    for (Iterator<Cursor> open = cursors.values().iterator(); open.hasNext(); ) {
      Cursor cursor = open.next();
      if (cursor.stream() == id) {
        cursor.close();
        open.remove();
      }
    }
    return stream.close().thenRun(() -> onClosed(stream));
  }

  private void onClosed(SocketStream stream) {
    if (unclosed.remove(stream)) {
      belongings.remove(STREAM_BYTES);
    }
  }

  private static <T> T find(Map<Integer, T> open, String kind, int id) {
    T found = open.get(id);
    if (found == null) {
      throw Code.BAD_REQUEST.because(kind + " " + id + " is not open");
    }
    return found;
  }

  private static void checkFree(Map<Integer, ?> open, String kind, int id) {
    if (open.containsKey(id)) {
      throw Code.BAD_REQUEST.because(kind + " " + id + " is already open");
    }
  }

  static SqlError error(Failure failure) {
    return SqlError.newBuilder()
        .setMessage(failure.getMessage())
        .setCode(failure.code().forClients().name())
        .build();
  }
}
