package dev.flotilla.object;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Ascii;
import dev.flotilla.fleet.Limits;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.limits.Tenant;
import dev.flotilla.object.port.Turn;
import dev.flotilla.object.session.OpenDatabase;
import dev.flotilla.object.session.ReadWriteSession;
import dev.flotilla.protocol.BatonFlags;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.protocol.TableScope;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.move.IdleStream;
import dev.flotilla.wire.move.StreamState;
import dev.flotilla.wire.shard.Attempt;
import dev.flotilla.wire.shard.Receipt;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One object's streams between their requests, by baton. */
final class IdleStreams {
  private final NodeContext context;
  private final Tenant tenant;
  private final StreamShares shares;
  private final String databaseId;
  private final Consumer<ReadWriteSession> close;
  private final Map<String, Stream> streams = new HashMap<>(0);

  /** Most databases never get a stream that outlasts a request. */
  private @Nullable Batons batons;

  /** {@code close} takes the connection of a stream that has expired. */
  IdleStreams(
      NodeContext context,
      OpenDatabase database,
      StreamShares shares,
      Consumer<ReadWriteSession> close) {
    this.context = context;
    this.tenant = database.tenant;
    this.shares = shares;
    this.databaseId = database.id();
    this.close = close;
  }

  void issueBaton(Stream stream, @Nullable Turn last) {
    batons().issue(stream, last);
  }

  /** Keeps a stream that has its baton, until its next request or its time-out. */
  void suspend(Stream stream) {
    Limits limits = context.limits();
    long idleMillis =
        stream.inTransaction ? limits.idleTransactionMillis() : limits.idleStreamMillis();
    stream.expire = () -> expire(stream);
    stream.expiry = context.loop().schedule(Duration.ofMillis(idleMillis), stream.expire);
    streams.put(stream.baton, stream);
    shares.add(stream);
  }

  /** Null if the baton has been used, or its stream is lost. */
  @Nullable Stream resume(String baton) {
    Stream stream = streams.get(baton);
    if (stream != null) {
      remove(stream);
      return stream;
    }
    StreamState state = batons().revive(baton);
    return state == null ? null : new Stream(tenant, state);
  }

  /** Makes a baton that carries its stream's state good for one more request. */
  void restore(String baton) {
    StreamState state = batons().stateIn(baton);
    if (state != null) {
      adopt(IdleStream.newBuilder().setBaton(baton).setState(state).build());
    }
  }

  /**
   * The baton for a repeat of a request that left {@code left}. Unless it is that very request
   * again, it may be another client's, and gets a stream of its own.
   */
  String batonForRepeat(QueryCall repeat, Receipt first, String left) {
    String own = repeat.baton;
    boolean isResent = first.getBaton() == (own.isEmpty() ? 0 : Batons.hash(own));
    StreamState after = batons().numbersIn(left);
    if (isResent && (!own.isEmpty() || after == null)) {
      return left;
    }
    StreamState before = batons().numbersIn(own);
    boolean isPlain =
        own.isEmpty()
            || before != null
            || (Batons.contextOf(own) != 0 && !BatonFlags.in(own).isTied());
    long context = Batons.contextOf(left);
    Map<Integer, String> storedSql = context == 0 ? Map.of() : storedSqlAfter(repeat);
    if (after == null
        || !isPlain
        || mayHideSetting(repeat, first, after)
        || (context != 0 && context != Batons.contextOf(storedSql))) {
      return BatonFlags.in(left).deadBaton();
    }
    StreamState.Builder state = after.toBuilder().putAllStoredSql(storedSql);
    if (after.getForeignKeysOff() == first.getForeignKeysOff()) {
      state.setForeignKeysOff(repeat.hasKeysOff());
    }
    if (before != null) {
      state.setTotalChanges(before.getTotalChanges());
    }
    Stream stream = new Stream(tenant, state.build());
    stream.context = context;
    stream.markFor(BatonFlags.in(own).isTracked() || BatonFlags.in(left).isTracked());
    stream.scope = TableScope.of(repeat.grant);
    batons().issue(stream, null);
    suspend(stream);
    return stream.baton;
  }

  /** What a request would leave stored on its stream, if it met no limit. */
  private Map<Integer, String> storedSqlAfter(QueryCall call) {
    Stream own = streams.get(call.baton);
    Map<Integer, String> texts =
        new HashMap<>(own == null ? Map.of() : own.state.getStoredSqlMap());
    for (StreamRequest request :
        Records.parse(PipelineRequest.parser(), call.requests.toByteString()).getRequestsList()) {
      if (request.hasStoreSql()) {
        texts.putIfAbsent(request.getStoreSql().getSqlId(), request.getStoreSql().getSql());
      } else if (request.hasCloseSql()) {
        texts.remove(request.getCloseSql().getSqlId());
      }
    }
    return texts;
  }

  /** A {@code PRAGMA} that changed nothing on the first stream would have changed this one. */
  private static boolean mayHideSetting(QueryCall repeat, Receipt first, StreamState after) {
    return after.getForeignKeysOff() == first.getForeignKeysOff()
        && repeat.hasKeysOff() != first.getForeignKeysOff()
        && Ascii.toLowerCase(
                new String(repeat.requests.array(), 0, repeat.requests.size(), ISO_8859_1))
            .contains("foreign_keys");
  }

  void endLeftBy(Attempt attempt) {
    streams.values().stream()
        .filter(stream -> stream.connection != null && stream.wasLeftBy(attempt))
        .findAny()
        .ifPresent(this::expire);
  }

  void endTransaction(String baton) {
    Stream stream = streams.get(baton);
    if (stream != null && stream.inTransaction) {
      expire(stream);
    }
  }

  void endTransactions() {
    streams.values().stream().filter(it -> it.inTransaction).toList().forEach(this::expire);
  }

  void endThoseWithConnections() {
    streams.values().stream().filter(it -> it.connection != null).toList().forEach(this::expire);
  }

  void adopt(IdleStream packed) {
    Stream stream = new Stream(tenant, packed.getState());
    stream.baton = packed.getBaton();
    stream.adopted = true;
    stream.issuedNanos = context.loop().nanoTime();
    if (!streams.containsKey(stream.baton)) {
      suspend(stream);
    }
  }

  /** Empty if one that is not in a transaction cannot go on elsewhere. */
  Optional<List<IdleStream>> pack() {
    return streams.values().stream().anyMatch(it -> it.connection != null && !it.inTransaction)
        ? Optional.empty()
        : Optional.of(packPortable());
  }

  /** The streams with stored SQL. Any leader makes the plainer ones anew from their batons. */
  List<IdleStream> packPortable() {
    return streams.values().stream()
        .filter(Stream::needsSending)
        .map(it -> IdleStream.newBuilder().setBaton(it.baton).setState(it.state).build())
        .toList();
  }

  @Nullable Stream find(String baton) {
    return streams.get(baton);
  }

  boolean isInTransaction(String baton) {
    Stream stream = streams.get(baton);
    return stream != null && stream.inTransaction;
  }

  boolean hasTransaction() {
    return streams.values().stream().anyMatch(stream -> stream.inTransaction);
  }

  long oldestSnapshot() {
    return streams.values().stream()
        .mapToLong(Stream::heldVersion)
        .min()
        .orElse(ReadWriteSession.NO_SNAPSHOT);
  }

  boolean isEmpty() {
    return streams.isEmpty();
  }

  void clear() {
    List.copyOf(streams.values()).forEach(this::expire);
  }

  private Batons batons() {
    if (batons == null) {
      batons = new Batons(context, databaseId);
    }
    return batons;
  }

  private void expire(Stream stream) {
    remove(stream);
    batons().onForgotten(stream);
    if (stream.connection != null) {
      close.accept(stream.connection);
    }
  }

  private void remove(Stream stream) {
    streams.remove(stream.baton);
    stream.expiry.cancel();
    if (stream.edgeWatch != null) {
      stream.edgeWatch.cancel();
    }
    shares.remove(stream);
  }
}
