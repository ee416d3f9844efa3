package dev.flotilla.sql.pipeline;

import static com.google.common.base.Preconditions.checkState;

import dev.flotilla.runtime.Buffer;
import dev.flotilla.sql.alter.IndexUpgrade;
import dev.flotilla.sql.connection.Backing;
import dev.flotilla.sql.connection.PipelineTerms;
import dev.flotilla.sql.connection.PooledConnection;
import dev.flotilla.sql.connection.Runner;
import dev.flotilla.sql.connection.SessionResources;
import dev.flotilla.sql.resource.Allowance;
import dev.flotilla.sql.resource.NeedsWorker;
import dev.flotilla.sql.resource.StatementCounts;
import dev.flotilla.sql.resource.StoredSql;
import dev.flotilla.sql.text.TextWork;
import dev.flotilla.wire.move.StreamState;
import dev.flotilla.wire.shard.Grant;
import dev.flotilla.wire.shard.WriteKey;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A stream's life. Everything in it is used again, so that a warm read allocates nothing. */
final class SqlSession implements Session {
  private static final Logger LOG = LoggerFactory.getLogger(SqlSession.class);
  private static final long OWN_HEAP_BYTES = 1024;
  private static final long WRITE_KEY_BYTES = 160;

  private static final StreamState KEYS_OFF =
      StreamState.newBuilder().setForeignKeysOff(true).build();

  private enum State {
    IDLE,
    UNFINISHED,
    GAVE_UP,
    /** Still so after an exception, when the state of the connection is anyone's guess. */
    RUNNING
  }

  private final SessionResources shared;
  private final Backing backing;
  private final StoredSql storedSql;
  private final PipelineTerms terms;
  private final Pipeline pipeline;
  private final TurnBounds bounds;
  private final BooleanSupplier maySetAutoVacuum;
  private State state = State.IDLE;

  /** What was unpacked, until a statement needs the connection. */
  private @Nullable StreamState carried;

  // Changed under the session's lock, so that abandoning never reaches another stream's connection.
  private @Nullable PooledConnection connection;
  private boolean abandoned;

  SqlSession(SessionResources shared, Backing backing) {
    this.shared = shared;
    this.backing = backing;
    this.storedSql = new StoredSql(shared.limits().requestBytes());
    this.terms = new PipelineTerms(shared, backing);
    this.pipeline = new Pipeline(this, storedSql, terms);
    this.bounds =
        new TurnBounds(terms, new Allowance(shared.memory(), backing::tenant), shared.textWork());
    this.maySetAutoVacuum = () -> pipeline.streamMayMention("auto_vacuum");
  }

  @Override
  public void start(Buffer requests, Buffer answer, Grant grant, long deadlineNanos) {
    checkState(state == State.IDLE, "the last pipeline has not finished");
    state = State.UNFINISHED;
    if (grant.getForeignKeysOff() && connection == null && carried == null) {
      carried = KEYS_OFF;
    }
    terms.start(answer, grant, deadlineNanos);
    pipeline.start(requests);
  }

  @Override
  public Progress advance(boolean brief) {
    checkState(state == State.UNFINISHED, "no pipeline can go on");
    state = State.RUNNING;
    terms.setBrief(brief);
    boolean finished;
    TextWork work = TextWork.current();
    TextWork.Bounds outer = work.keepTo(bounds);
    try {
      finished = pipeline.advance();
    } catch (NeedsWorker _) {
      checkState(brief, "only a brief turn may give up");
      state = State.GAVE_UP;
      return Progress.NEEDS_WORKER;
    } finally {
      var _ = work.keepTo(outer);
      bounds.endTurn();
    }
    if (connection != null && !pipeline.closedStream()) {
      connection.rest(finished);
    }
    state = finished ? State.IDLE : State.UNFINISHED;
    return finished ? Progress.FINISHED : Progress.NEEDS_LOCK;
  }

  /** The runner of the stream's connection, which this borrows if need be. */
  Runner runner() {
    PooledConnection open = connection;
    if (open == null) {
      open = PooledConnection.borrow(shared, backing, terms, maySetAutoVacuum);
      synchronized (this) {
        connection = open;
      }
      if (carried != null) {
        open.runner().unpack(carried);
        carried = null;
      }
    }
    return open.runner();
  }

  /** Must come before a request's statements. False if it waits for the write lock. */
  boolean upgradeIndexes() {
    if (!runner().upkeep().isUpgradeDue() && !terms.isUpgradeDeferred()) {
      return true;
    }
    return new IndexUpgrade(runner(), terms).run();
  }

  boolean hasForeignKeys() {
    return connection != null
        ? connection.runner().hasForeignKeys()
        : carried == null || !carried.getForeignKeysOff();
  }

  /**
   * Whether the stream has foreign keys on, although its token's streams begin with them off. That
   * ties it, since edges take a packed stream with the keys on for one that a new stream can
   * replace.
   */
  private boolean hasTurnedKeysOn() {
    return terms.beginsWithKeysOff() && hasForeignKeys();
  }

  void endStream() {
    carried = null;
    storedSql.clear();
    if (connection != null && connection.runner().transaction().isOpen()) {
      connection.runner().transaction().rollBack();
    }
  }

  @Override
  public boolean closedStream() {
    return pipeline.closedStream();
  }

  @Override
  public boolean inTransaction() {
    return connection != null && connection.runner().transaction().isOpen();
  }

  @Override
  public List<WriteKey> writeKeys() {
    return connection == null ? List.of() : connection.runner().transaction().writeKeys();
  }

  @Override
  public StatementCounts runs() {
    return terms.runs();
  }

  @Override
  public void reportSlow() {
    terms.reportSlow();
  }

  @Override
  public long rowsRead() {
    return terms.rowsRead();
  }

  @Override
  public long memoryBytes() {
    return OWN_HEAP_BYTES
        + storedSql.heapBytes()
        + WRITE_KEY_BYTES * writeKeys().size()
        + (connection == null ? 0 : connection.memoryBytes());
  }

  @Override
  public long undrawnBytes() {
    return connection == null
        ? 0
        : WRITE_KEY_BYTES * writeKeys().size() + connection.memoryBytes() - connection.drawnBytes();
  }

  @Override
  public long storedSqlBytes() {
    return storedSql.heapBytes();
  }

  @Override
  public @Nullable StreamState pack() {
    StreamState.Builder packed = StreamState.newBuilder();
    if (connection != null
        && (hasTurnedKeysOn() || pipeline.tiesStream() || !connection.runner().pack(packed))) {
      return null;
    }
    if (carried != null) {
      packed.mergeFrom(carried).clearStoredSql();
    }
    return packed.putAllStoredSql(storedSql.texts()).build();
  }

  @Override
  public StreamState numbers() {
    return connection == null ? StreamState.getDefaultInstance() : connection.runner().numbers();
  }

  @Override
  public boolean isSpent() {
    return connection != null && connection.isSpent();
  }

  @Override
  public boolean isTied() {
    return connection != null
        && (connection.runner().isTied() || hasTurnedKeysOn() || pipeline.tiesStream());
  }

  @Override
  public void unpack(StreamState packed) {
    checkState(connection == null, "the session has a stream");
    storedSql.restore(packed.getStoredSqlMap());
    carried = packed;
  }

  @Override
  public void reset() {
    end(/* reuse= */ state != State.RUNNING);
  }

  @Override
  public void close() {
    end(/* reuse= */ false);
  }

  private void end(boolean reuse) {
    PooledConnection open;
    boolean sound;
    synchronized (this) {
      open = connection;
      sound = reuse && !abandoned;
      connection = null;
      abandoned = false;
    }
    boolean runsAgain = state != State.IDLE;
    state = State.IDLE;
    terms.endDeferral();
    carried = null;
    storedSql.clear();
    pipeline.drop();
    pipeline.onStreamEnded();
    if (open != null) {
      try {
        open.giveBack(sound, runsAgain);
      } catch (RuntimeException e) {
        LOG.error("A SQLite connection failed as its stream ended, and is not used again", e);
      }
    }
  }

  @Override
  public void interrupt(String reason) {
    terms.interrupt(reason);
  }

  @Override
  public synchronized void abandon() {
    interrupt();
    abandoned = true;
    if (connection != null) {
      connection.abandon();
    }
  }

  @Override
  public void release() {
    terms.release();
  }
}
