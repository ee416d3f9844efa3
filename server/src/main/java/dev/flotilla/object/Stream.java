package dev.flotilla.object;

import dev.flotilla.limits.Tenant;
import dev.flotilla.object.session.ReadWriteSession;
import dev.flotilla.protocol.AnswerDigest;
import dev.flotilla.protocol.BatonFlags;
import dev.flotilla.protocol.BatonFlags.Tracking;
import dev.flotilla.runtime.Loop;
import dev.flotilla.sql.resource.StoredSql;
import dev.flotilla.wire.move.StreamState;
import dev.flotilla.wire.shard.Attempt;
import org.jspecify.annotations.Nullable;

/**
 * What a client's stream has between two of its requests. Most streams are a few numbers, and hold
 * no connection.
 */
final class Stream {
  private static final long OWN_BYTES = 512;

  final Tenant tenant;
  final StreamState state;

  /** For a transaction, temporary tables or settings. The state then means nothing. */
  final @Nullable ReadWriteSession connection;

  final boolean inTransaction;
  final boolean holdsLock;
  final long memoryBytes;

  /** The part of that which is on the heap. */
  final long storedSqlBytes;

  /** A version that it reads, and that no answer has waited for yet. The next one must. */
  long unshownVersion;

  BatonFlags flags = BatonFlags.NONE;

  /** See {@link dev.flotilla.wire.move.Baton}. */
  long context;

  /** The {@link AnswerDigest} of its open transaction, or 0. */
  long answers;

  /** The {@link dev.flotilla.protocol.TableScope} of its last request, which its baton carries. */
  long scope;

  /**
   * The counters and the {@code foreign_keys} value that the baton carries, so that the stream can
   * continue if its transaction is lost.
   */
  @Nullable StreamState bequest;

  // While it is idle.
  String baton = "";
  long issuedNanos;

  /** The stream's baton has been elsewhere, and may have been used there. */
  boolean adopted;

  long leftByEdge;
  long leftByAttempt;

  /** Set if it has the write lock, and only the edge that it was left with has its baton. */
  @Nullable EdgeWatch edgeWatch;

  Runnable expire = () -> {};
  Loop.Timer expiry = () -> {};

  Stream(Tenant tenant, StreamState state) {
    this.tenant = tenant;
    this.state = state;
    this.connection = null;
    this.inTransaction = false;
    this.holdsLock = false;
    this.storedSqlBytes =
        state.getSerializedSize() + (long) StoredSql.TEXT_BYTES * state.getStoredSqlCount();
    this.memoryBytes = OWN_BYTES + storedSqlBytes;
  }

  Stream(ReadWriteSession connection) {
    this.tenant = connection.tenant();
    this.state = StreamState.getDefaultInstance();
    this.connection = connection;
    this.inTransaction = connection.session.inTransaction();
    this.holdsLock = connection.isWriting();
    this.storedSqlBytes = connection.session.storedSqlBytes();
    this.memoryBytes = OWN_BYTES + connection.session.memoryBytes();
  }

  /**
   * Sets its flags and its bequest. {@code isAsked} says that its last request ended by asking
   * whether it is in autocommit.
   */
  void markFor(boolean isAsked) {
    if (!isAsked && !inTransaction) {
      return;
    }
    StreamState numbers =
        connection == null
            ? state.toBuilder().clearStoredSql().build()
            : connection.session.numbers();
    boolean hasKeysOff = numbers.getForeignKeysOff();
    boolean hasStoredSql = connection == null ? !fitsInBaton() : storedSqlBytes > 0;
    boolean hasNumbers = !numbers.equals(StreamState.getDefaultInstance());
    // A new stream lacks the stored SQL, so only a setting is worth one.
    boolean isWorthKeeping = hasKeysOff || (!hasStoredSql && hasNumbers);
    if (connection != null && inTransaction) {
      Tracking tracking = isAsked ? Tracking.IN_TRANSACTION : Tracking.NONE;
      flags =
          new BatonFlags(
              tracking, hasKeysOff, connection.session.isTied(), holdsLock, /* isNew= */ false);
    } else if (connection != null || isWorthKeeping) {
      boolean isTied = connection != null;
      flags = BatonFlags.inAutocommit(hasKeysOff && !isTied, isTied, /* isNew= */ false);
    }
    if (isAsked && hasNumbers && !fitsInBaton()) {
      bequest = numbers;
    }
  }

  boolean wasLeftBy(Attempt attempt) {
    return leftByEdge == attempt.getEdge() && leftByAttempt == attempt.getNumber();
  }

  long heapBytes() {
    return OWN_BYTES + storedSqlBytes;
  }

  long heldVersion() {
    return connection == null ? ReadWriteSession.NO_SNAPSHOT : connection.heldVersion();
  }

  /** Whether it can go on under another leader, but only if it is sent there. */
  boolean needsSending() {
    return connection == null && !fitsInBaton();
  }

  /** Whether it would lose nothing with its leader that its baton could not bring back. */
  boolean fitsInBaton() {
    return connection == null && state.getStoredSqlCount() == 0;
  }
}
