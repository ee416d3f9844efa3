package dev.flotilla.sql.connection;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_BUSY;
import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_INTERRUPT;

import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.sql.resource.Allowance;
import dev.flotilla.sql.resource.NeedsWorker;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.resource.StatementCounts;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.sql.text.StatementShape;
import dev.flotilla.wire.shard.Grant;
import dev.flotilla.wire.shard.TableRules;
import dev.flotilla.wire.shard.WriteKey;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** What one pipeline may do and for how long, and what it has used. */
public final class PipelineTerms implements AnswerWriter.Terms {
  /** Reading this many pages takes about as long as SQLite runs between its own checks. */
  private static final int PAGES_PER_CHECK = 8;

  /** Noting a slow statement costs about a hundredth of this. */
  private static final long SLOW_NANOS = 2_000_000;

  private final long requestMillis;
  private final LongSupplier nanoClock;

  /** This limit bounds their memory. A pipeline that has come so far is seldom run again. */
  private static final int MAX_SLOW_RUNS = 20;

  private record SlowRun(String sql, long nanos, long rowsRead) {}

  private final List<SlowRun> slowRuns = new ArrayList<>();
  private final Backing backing;
  private final AnswerWriter answer;
  private final Allowance.Debt committedPages;
  private final StatementCounts runs = new StatementCounts();

  private Grant grant = Grant.getDefaultInstance();
  private BooleanSupplier mayHaveLostStream = () -> false;
  private boolean brief;
  private boolean upkeep;
  private @Nullable List<String> unlistedIndexes;
  private long deadlineNanos;
  private long checkedNanos;
  private int pagesRead;
  private volatile @Nullable String interruption;
  private long rowsRead;

  public PipelineTerms(SessionResources shared, Backing backing) {
    this.backing = backing;
    this.requestMillis = shared.limits().requestMillis();
    this.nanoClock = shared.nanoClock();
    this.answer = new AnswerWriter(shared.limits().answerBytes(), shared.answers(), this);
    this.committedPages = new Allowance.Debt(shared.stagedPages());
  }

  public void start(Buffer out, Grant granted, long deadline) {
    grant = granted;
    deadlineNanos = deadline;
    runs.clear();
    slowRuns.clear();
    pagesRead = 0;
    rowsRead = 0;
    if (interruption != null) {
      interruption = null;
    }
    answer.start(out);
    committedPages.open();
  }

  /** For any thread. */
  public void release() {
    answer.release();
    committedPages.close();
  }

  /** {@code doubt} says whether the client may take this stream for an earlier one of its own. */
  public void setMayHaveLostStream(BooleanSupplier doubt) {
    mayHaveLostStream = doubt;
  }

  boolean mayHaveLostStream() {
    return mayHaveLostStream.getAsBoolean();
  }

  public void setBrief(boolean briefTurn) {
    brief = briefTurn;
  }

  boolean isBrief() {
    return brief;
  }

  /** Call it before anything that could sleep, or run for long with no check. */
  @Override
  public void beforeLongWork() {
    if (brief) {
      throw NeedsWorker.INSTANCE;
    }
  }

  /** See {@link Backing#isAwaited}. */
  boolean isAwaited() {
    return backing.isAwaited();
  }

  @Nullable WriteKey writeKey() {
    return backing.writeKey();
  }

  @Override
  public Tenant tenant() {
    return backing.tenant();
  }

  public void checkAcceptsPushes() {
    backing.checkAcceptsPushes();
  }

  public boolean acceptsPushes() {
    return backing.acceptsPushes();
  }

  public long account() {
    return backing.account();
  }

  public boolean isReadOnly() {
    return grant.getReadOnly();
  }

  /** Whether the token's streams begin with foreign keys off. */
  public boolean beginsWithKeysOff() {
    return grant.getForeignKeysOff();
  }

  /** Whether the client's driver may close or leave the stream after this pipeline, unasked. */
  public boolean mayCloseUnseen() {
    return grant.getMayCloseUnseen();
  }

  @Override
  public boolean refusesInfinity() {
    return grant.getRefusesInfinity();
  }

  /** Null unless the statements are those of a token for tables. */
  public @Nullable TableRules tableRules() {
    return grant.hasTableRules() && !upkeep ? grant.getTableRules() : null;
  }

  /** Whether the statements are ours for now. They may always write, and count for nothing. */
  @Override
  public boolean isUpkeep() {
    return upkeep;
  }

  public void setUpkeep(boolean upkeep) {
    this.upkeep = upkeep;
  }

  /** Whether the stream has run a statement ahead of an {@code IndexUpgrade} that is still due. */
  public boolean isUpgradeDeferred() {
    return unlistedIndexes != null;
  }

  /** The indexes that such an upgrade could neither rebuild nor note in the {@code IndexLists}. */
  public List<String> unlistedIndexes() {
    return unlistedIndexes == null ? List.of() : unlistedIndexes;
  }

  public void deferUpgrade(List<String> indexes) {
    unlistedIndexes = indexes;
  }

  public void endDeferral() {
    unlistedIndexes = null;
  }

  public AnswerWriter answer() {
    return answer;
  }

  /** A commit's pages stay on the heap until they have been replicated. */
  Allowance.Debt committedPages() {
    return committedPages;
  }

  public long nowNanos() {
    return nanoClock.getAsLong();
  }

  /** For any thread. */
  public void interrupt(String reason) {
    interruption = reason;
  }

  public long requestNanos() {
    return TimeUnit.MILLISECONDS.toNanos(backing.requestMillis(requestMillis));
  }

  /** For work after which the request goes on, even if it runs out of time. */
  public boolean inHalfTheTimeLeft(BooleanSupplier work) {
    long deadline = deadlineNanos;
    deadlineNanos -= (deadline - nowNanos()) / 2;
    try {
      return work.getAsBoolean();
    } finally {
      deadlineNanos = deadline;
    }
  }

  public boolean isOutOfTime() {
    return nowNanos() - deadlineNanos >= 0;
  }

  /** Throws if the pipeline has to stop. It may also wait, to give others the core. */
  public void checkProgress() {
    backing.onProgress();
    check(nowNanos());
  }

  public void checkBeforeStatement() {
    backing.onProgress();
    checkedNanos = nowNanos();
    check(checkedNanos);
  }

  /** When the current statement started, or last went on after a wait. */
  long checkedNanos() {
    return checkedNanos;
  }

  long nanosLeftAtStart() {
    return deadlineNanos - checkedNanos;
  }

  /** Also refuses work that may take this long, and that nothing can stop, unless there is time. */
  void checkProgressBefore(long nanos) {
    backing.onProgress();
    long nowNanos = nowNanos();
    check(nowNanos);
    if (deadlineNanos - nowNanos < nanos) {
      throw SQLITE_INTERRUPT.because(
          ("interrupted: too little time is left for this statement's work on long values; the"
                  + " limit on a request's running time is %s ms")
              .formatted(backing.requestMillis(requestMillis)));
    }
  }

  void checkBeforeRead() {
    if (++pagesRead % PAGES_PER_CHECK == 0) {
      checkProgress();
    }
  }

  private void check(long nanos) {
    checkInterrupt();
    if (nanos - deadlineNanos >= 0) {
      throw backing.wasKeptWaiting()
          ? lockedOut()
          : SQLITE_INTERRUPT.because(
              "interrupted: out of time; the limit on a request's running time is %s ms"
                  .formatted(backing.requestMillis(requestMillis)));
    }
  }

  SqlFailure lockedOut() {
    long ahead = backing.transactionsAhead();
    return SQLITE_BUSY.because(
        ahead > 1
            ? ("database is locked: this request ran out of time while %s interactive transactions"
                    + " had the write lock before it. Each keeps the lock over its client's round"
                    + " trips, and they come faster than that; send each as one batch")
                .formatted(ahead)
            : "database is locked: another stream held the write lock until this request ran out of"
                + " time");
  }

  private void checkInterrupt() {
    String reason = interruption;
    if (reason != null) {
      throw SQLITE_INTERRUPT.because(reason);
    }
  }

  @Override
  public void awaitRation(long answerBytes) {
    while (!backing.takeRation(answerBytes)) {
      if (isOutOfTime()) {
        throw SQLITE_INTERRUPT.because(
            ("interrupted: out of time behind the account's other large answers; the limit on a"
                    + " request's running time is %s ms")
                .formatted(backing.requestMillis(requestMillis)));
      }
      checkInterrupt();
    }
  }

  /** For a statement that has ended, well or badly. */
  void onRan(Prepared statement, boolean failed, long nanos, long rows, long rowsWritten) {
    // Asking for insights runs an EXPLAIN of each statement, which must not add to them.
    if (!upkeep && !statement.isExplain()) {
      StatementShape shape = statement.shape();
      runs.add(shape.text(), shape.hash(), failed, nanos, rows, rowsWritten);
    }
    if (nanos >= SLOW_NANOS && !upkeep) {
      slowRuns.add(
          new SlowRun(SqlTokens.withoutLiterals(statement.statement().sql()), nanos, rows));
      if (slowRuns.size() == MAX_SLOW_RUNS) {
        reportSlow();
      }
    }
  }

  public void reportSlow() {
    while (!slowRuns.isEmpty()) {
      SlowRun run = slowRuns.removeFirst();
      backing.onSlow(run.sql, run.nanos, run.rowsRead);
    }
  }

  /** For a statement that has failed before it could run. */
  void onRejected(StatementShape shape) {
    if (!upkeep && !shape.text().startsWith("EXPLAIN ")) {
      runs.add(shape.text(), shape.hash(), /* failed= */ true, 0, 0, 0);
    }
  }

  public StatementCounts runs() {
    return runs;
  }

  void addRowsRead(long rows) {
    rowsRead += upkeep ? 0 : rows;
  }

  public long rowsRead() {
    return rowsRead;
  }
}
