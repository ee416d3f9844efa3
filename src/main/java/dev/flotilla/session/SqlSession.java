package dev.flotilla.session;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNullElse;

import dev.flotilla.session.SpareConnections.Kind;
import dev.flotilla.session.SpareConnections.Spare;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.move.StreamState;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A stream's life: its connection opens with the first statement, and may outlive the stream. */
final class SqlSession implements Session {
  private static final long OWN_HEAP_BYTES = 1024;

  private final Sessions.Shared shared;
  private final Backing backing;
  private final StoredSql storedSql;
  private Sandbox sandbox;
  private @Nullable Runner runner;
  private @Nullable Kind kind;
  private @Nullable Pipeline unfinished;
  private boolean closed;
  private boolean indexesMayBeStale;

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
    Terms terms = new Terms(readOnly, deadlineNanos, shared, backing);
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
      if (runner != null) {
        runner.rest();
      }
    }
    sandbox.trim();
    running = false;
  }

  Runner runner(Terms terms) {
    if (runner == null) {
      indexesMayBeStale = OlderSqliteException.check(backing, shared.library().versionNumber());
    }
    if (runner == null && !shared.spares().isEmpty()) {
      kind = Kind.of(backing, kind).orElse(null);
      Optional.ofNullable(kind).map(shared.spares()::take).ifPresent(this::adopt);
    }
    if (runner == null) {
      try {
        sandbox.enforce(terms, null);
        runner = new Runner(shared, sandbox);
      } finally {
        sandbox.relax();
      }
    }
    if (carried != null) {
      runner.unpack(carried);
      carried = null;
    }
    return runner;
  }

  /** Must come before a request's statements. False if it waits for the write lock. */
  boolean upgradeIndexes(Terms terms) {
    Runner open = runner(terms);
    indexesMayBeStale = indexesMayBeStale && !new IndexUpgrade(open, terms).run();
    return !indexesMayBeStale;
  }

  private void adopt(Spare spare) {
    sandbox = spare.sandbox();
    runner = spare.runner();
    sandbox.moveTo(backing);
  }

  /** For any thread, while a run is under way. */
  void abandon() {
    Runner open = runner;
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
        carried != null || runner == null
            ? requireNonNullElse(carried, StreamState.getDefaultInstance())
            : runner.pack();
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
    if (runner != null && runner.inTransaction()) {
      runner.rollBack();
    }
  }

  @Override
  public boolean inTransaction() {
    return runner != null && runner.inTransaction();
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
    return runner == null || runner.forgetStream();
  }

  private void dropRun() {
    if (unfinished != null) {
      unfinished.leaveRequest();
      unfinished = null;
    }
  }

  @Override
  public long memoryBytes() {
    long cacheBytes = runner == null ? 0 : runner.heapBytes();
    return OWN_HEAP_BYTES + sandbox.memoryBytes() + storedSql.bytes() + cacheBytes;
  }

  @Override
  public void retire() {
    kind = runner == null ? null : Kind.of(backing, kind).orElse(null);
    if (runner == null || kind == null) {
      close();
      return;
    }
    runner.dropCachedPages();
    closed = true;
    Spare spare = new Spare(sandbox, runner);
    // Another thread may adopt them at once, so this session must not reach them again.
    runner = null;
    sandbox = new Sandbox(shared, backing);
    shared.spares().give(kind, spare);
  }

  @Override
  public void close() {
    closed = true;
    dropRun();
    storedSql.clear();
    if (runner != null) {
      runner.close();
      runner = null;
    }
    sandbox.trim();
  }
}
