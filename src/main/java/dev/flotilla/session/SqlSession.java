package dev.flotilla.session;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNullElse;

import dev.flotilla.session.SpareConnections.Kind;
import dev.flotilla.session.SpareConnections.Spare;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.move.StreamState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A stream's life: its connection opens with the first statement, and may outlive the stream. */
final class SqlSession implements Session {
  private static final long OWN_HEAP_BYTES = 1024;

  private final Sessions.Shared shared;
  private final Backing backing;
  private final StoredSql storedSql;
  private Sandbox sandbox;
  private @Nullable Engine engine;
  private @Nullable Pipeline unfinished;
  private boolean closed;

  /** From another node, until a statement needs the connection. */
  private @Nullable StreamState carried;

  /** Still set after a run threw, when the state of the connection is anyone's guess. */
  private boolean running;

  SqlSession(Sessions.Shared shared, Backing backing) {
    this.shared = shared;
    this.backing = backing;
    this.sandbox = new Sandbox(shared, backing);
    this.storedSql = new StoredSql(shared.limits().requestBytes());
  }

  @Override
  public Run start(List<StreamRequest> requests, boolean readOnly, long deadlineNanos) {
    checkState(!closed && unfinished == null, "the session is closed, or has an unfinished run");
    Terms terms = new Terms(readOnly, deadlineNanos, shared);
    unfinished = new Pipeline(this, requests, terms);
    return unfinished;
  }

  @SuppressWarnings("ReferenceEquality") // A run is its identity.
  void wake(Pipeline run) {
    checkState(run == unfinished && !running, "the run has finished, failed or been dropped");
    running = true;
  }

  void rest(boolean finished) {
    if (finished) {
      unfinished = null;
      if (engine != null) {
        engine.rest();
      }
    }
    sandbox.trim();
    running = false;
  }

  Engine engine(Terms terms) {
    if (engine == null) {
      OlderSqliteException.check(backing, shared.library().versionNumber());
    }
    if (engine == null && !shared.spares().isEmpty()) {
      Kind.of(backing).map(shared.spares()::take).ifPresent(this::adopt);
    }
    if (engine == null) {
      try {
        sandbox.enforce(terms, null);
        engine = new Engine(shared, sandbox);
      } finally {
        sandbox.relax();
      }
    }
    if (carried != null) {
      engine.unpack(carried);
      carried = null;
    }
    return engine;
  }

  private void adopt(Spare spare) {
    sandbox = spare.sandbox();
    engine = spare.engine();
    sandbox.moveTo(backing);
  }

  /** For any thread, while a run is under way. */
  void abandon() {
    Engine open = engine;
    if (open != null) {
      open.abandon();
    }
  }

  StoredSql storedSql() {
    return storedSql;
  }

  @Override
  public @Nullable StreamState pack() {
    StreamState state =
        carried != null || engine == null
            ? requireNonNullElse(carried, StreamState.getDefaultInstance())
            : engine.pack();
    return state == null
        ? null
        : state.toBuilder().clearStoredSql().putAllStoredSql(storedSql.texts()).build();
  }

  @Override
  public void unpack(StreamState state) {
    state.getStoredSqlMap().forEach(storedSql::store);
    carried = state;
  }

  void endStream() {
    carried = null;
    storedSql.clear();
    if (engine != null && engine.inTransaction()) {
      engine.rollBack();
    }
  }

  @Override
  public boolean inTransaction() {
    return engine != null && engine.inTransaction();
  }

  @Override
  public boolean recycle() {
    if (running || closed) {
      close();
      return false;
    }
    dropRun();
    endStream();
    rest(/* finished= */ true);
    return engine == null || engine.forgetStream();
  }

  private void dropRun() {
    if (unfinished != null) {
      unfinished.leaveRequest();
      unfinished = null;
    }
  }

  @Override
  public long memoryBytes() {
    long cacheBytes = engine == null ? 0 : engine.heapBytes();
    return OWN_HEAP_BYTES + sandbox.memoryBytes() + storedSql.bytes() + cacheBytes;
  }

  @Override
  public void retire() {
    Kind kind = engine == null ? null : Kind.of(backing).orElse(null);
    if (engine == null || kind == null) {
      close();
      return;
    }
    engine.dropCachedPages();
    closed = true;
    Spare spare = new Spare(sandbox, engine);
    // Another thread may adopt them at once, so this session must not reach them again.
    engine = null;
    sandbox = new Sandbox(shared, backing);
    shared.spares().give(kind, spare);
  }

  @Override
  public void close() {
    closed = true;
    dropRun();
    storedSql.clear();
    if (engine != null) {
      engine.close();
      engine = null;
    }
    sandbox.trim();
  }
}
