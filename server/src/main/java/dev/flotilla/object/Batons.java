package dev.flotilla.object;

import static dev.flotilla.protocol.BatonFlags.parse;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.object.port.Turn;
import dev.flotilla.protocol.BatonFlags;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.protocol.TableScope;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.wire.move.Baton;
import dev.flotilla.wire.move.StreamState;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes one object's batons. Each has a random secret, which finds its stream once. If the stream
 * is only a few numbers the baton has those too, and so outlives the leader and the idle limit.
 */
final class Batons {
  private static final int SECRET_BYTES = 18;

  private static final int STREAM_BYTES = 10;

  private final NodeContext context;
  private final String databaseId;
  private final long issuer;

  /** A baton that was issued here after this, and whose stream is not idle, has been used. */
  private long forgottenNanos;

  Batons(NodeContext context, String databaseId) {
    this.context = context;
    this.databaseId = databaseId;
    this.issuer = context.random().nextLong();
    this.forgottenNanos = context.loop().nanoTime() - 1;
  }

  /** {@code last} is the turn of the request that leaves the stream. */
  void issue(Stream stream, @Nullable Turn last) {
    byte[] secret = new byte[SECRET_BYTES];
    context.random().nextBytes(secret);
    stream.issuedNanos = context.loop().nanoTime();
    Baton.Builder baton = Baton.newBuilder().setSecret(ByteString.copyFrom(secret));
    baton.setContext(stream.context).setAnswers(stream.answers).setScope(stream.scope);
    if (last != null && stream.connection == null) {
      baton.setStream(last.stream()).setTurn(last.number() + 1);
    }
    if (stream.fitsInBaton()) {
      baton.setDatabase(databaseId.hashCode()).setIssuer(issuer).setIssuedNanos(stream.issuedNanos);
      baton.setState(stream.state);
    } else if (stream.connection == null) {
      baton.setBesideStoredSql(stream.state.toBuilder().clearStoredSql());
    }
    if (stream.bequest != null) {
      baton.setDatabase(databaseId.hashCode()).setBequest(stream.bequest);
    }
    stream.baton = stream.flags.baton(baton.build());
  }

  /** The stream is gone, though its baton has not been used. */
  void onForgotten(Stream stream) {
    if (stream.fitsInBaton() && stream.issuedNanos - forgottenNanos > 0) {
      forgottenNanos = stream.issuedNanos;
    }
  }

  /** The state in a baton that no idle stream has, unless it is known to have been used. */
  @Nullable StreamState revive(String text) {
    Baton baton = parse(text);
    boolean used = baton.getIssuer() == issuer && baton.getIssuedNanos() - forgottenNanos > 0;
    return used ? null : stateIn(text);
  }

  /** Whether a call's token may go on with the stream that its baton has found. */
  static boolean isInScope(QueryCall call) {
    return !call.grant.hasTableRules() || parse(call.baton).getScope() == TableScope.of(call.grant);
  }

  /** The state that a baton carries, whether or not it has been used. */
  @Nullable StreamState stateIn(String text) {
    return stateIn(text, databaseId);
  }

  /** The same, for any thread. */
  static @Nullable StreamState stateIn(String text, String databaseId) {
    if (text.isEmpty()) {
      return null;
    }
    BatonFlags flags = BatonFlags.in(text);
    if (flags.isNew()) {
      return StreamState.newBuilder().setForeignKeysOff(flags.hasKeysOff()).build();
    }
    Baton baton = parse(text);
    return baton.hasState() && baton.getDatabase() == databaseId.hashCode()
        ? baton.getState().toBuilder().clearStoredSql().build()
        : null;
  }

  /** The same but for stored SQL, which a baton does not carry. */
  @Nullable StreamState numbersIn(String text) {
    Baton baton = parse(text);
    return baton.hasBesideStoredSql()
        ? baton.getBesideStoredSql().toBuilder().clearStoredSql().build()
        : stateIn(text);
  }

  /** See {@link Baton}. */
  static long contextOf(String text) {
    return contentOf(text).getContext();
  }

  /** The same of stored SQL. */
  static long contextOf(Map<Integer, String> storedSql) {
    return storedSql.entrySet().stream()
            .mapToLong(it -> hash(it.getKey() + " " + it.getValue()))
            .sum()
        | 1;
  }

  /** See {@link Baton}. */
  static long answersOf(String text) {
    return contentOf(text).getAnswers();
  }

  private static Baton contentOf(String text) {
    return text.isEmpty() || BatonFlags.in(text).isNew() ? Baton.getDefaultInstance() : parse(text);
  }

  static long hash(String text) {
    return Hashing.farmHashFingerprint64().hashUnencodedChars(text).asLong();
  }

  /** The same of a transaction that has gone on with {@code requests}, or that they began. */
  static long contextAfter(String text, Buffer requests) {
    long hash =
        Hashing.farmHashFingerprint64().hashBytes(requests.array(), 0, requests.size()).asLong();
    return (Long.rotateLeft(contextOf(text), 1) * 31 + hash) | 1;
  }

  static Turn turnOf(String text) {
    Baton baton = parse(text);
    ByteString name = baton.getStream().isEmpty() ? baton.getSecret() : baton.getStream();
    return new Turn(name.substring(0, Math.min(name.size(), STREAM_BYTES)), baton.getTurn());
  }
}
