package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_CONSTRAINT;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Suppliers;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.sql.alter.OwnStatements;
import dev.flotilla.sql.connection.PipelineTerms;
import dev.flotilla.sql.connection.Runner;
import dev.flotilla.sql.pipeline.PushedChange.Kind;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.sandbox.TransactionTally.Effect;
import dev.flotilla.wire.hrana.Step;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.move.StreamState;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A batch in which {@code @tursodatabase/sync} sends a replica's changes, a statement for each row.
 *
 * <p>Its steps ask only that the transaction be open, so it is we who end that at a failure. Its
 * rows include some of those that the replica's triggers and foreign keys wrote, and not all. So
 * these act here too, and a push is refused where that may give another result than the app's SQL.
 */
public final class Push {
  /** Where a push notes how far its replica's changes have been applied. */
  public static final String MARKS = "turso_sync_last_change_id";

  /** A push's second step. */
  public static final String CREATE_MARKS =
      "CREATE TABLE IF NOT EXISTS "
          + MARKS
          + " (client_id TEXT PRIMARY KEY, pull_gen INTEGER, change_id INTEGER)";

  private static final byte[] SECOND_STEP = CREATE_MARKS.getBytes(US_ASCII);

  private final Runner runner;
  private final PipelineTerms terms;
  private final OwnStatements sql;
  private final DoubledWrites doubled;
  private final ReplacedRows replaced;
  private final ShiftedColumns shifted = new ShiftedColumns();
  private final Map<String, PushedTable> tables = new HashMap<>();
  private final FailedRows failed = new FailedRows();
  private final PushedRowids rowids;
  private final Optional<PushMark> mark;
  private final PushedSteps steps;

  /** The tables whose rows could not be read. They must be dropped before the commit. */
  private final Set<String> unfilled = new LinkedHashSet<>();

  private PushedChange change = PushedChange.NONE;
  private Set<String> triggers = Set.of();
  private Set<String> writtenTables = Set.of();
  private boolean hasRun;
  private long changesBefore;
  private Effect effectBefore = Effect.NONE;
  private int stepsRun;
  private Optional<AppliedChanges> applied = Optional.empty();

  /** Whether the replica's guards have kept it from changing a key so far. */
  private Supplier<Boolean> keepsKeys = () -> false;

  Push(Runner runner, PipelineTerms terms, Optional<PushMark> mark, PushedSteps steps) {
    this.steps = steps;
    this.mark = mark;
    this.runner = runner;
    this.terms = terms;
    this.sql = new OwnStatements(runner, terms);
    this.doubled = new DoubledWrites(runner::definitions);
    this.replaced = new ReplacedRows(sql, () -> keepsKeys.get());
    this.rowids = new PushedRowids(sql);
  }

  static boolean isSecondStep(WireReader step) {
    return step.next(BatchSteps.STMT_FIELD)
        && step.enter(step).next(Stmt.SQL_FIELD_NUMBER)
        && Arrays.equals(
            step.array(), step.from(), step.until(), SECOND_STEP, 0, SECOND_STEP.length);
  }

  /** Gives what to run for the step, or null if it counts as done. */
  @Nullable WireReader beforeStep(int index, WireReader step) {
    Stmt sent = PushedChange.statementIn(step);
    boolean followsDeletes = change.isNoteOf(PushCodes.END_OF_DELETES);
    change = PushedChange.of(sent);
    if (steps.mayOverwrite(index)) {
      rowids.allowOverwrite(change);
    }
    if (followsDeletes && !change.isNote() && change.kind() == Kind.INSERT) {
      replaced.onEndOfDeletes(table());
    }
    if (steps.isLeftOut(index)) {
      return null;
    }
    if (steps.onlyMakesRoom(index) && replaced.mayKeepRow(table())) {
      rowids.allowOverwrite(change);
      return null;
    }
    if (change.kind() == Kind.COMMIT) {
      failed.check();
      if (!unfilled.isEmpty()) {
        throw SQLITE_CONSTRAINT.because(
            "the replica cannot send the rows of a table that it has renamed: " + unfilled);
      }
      doubled.check();
      replaced.beforeCommit();
      applied.ifPresent(it -> it.add(steps.newChanges()));
      // A replica cannot take back an insert that has been refused, but only delete its row.
      runner.tally().pardonIfPagesAreFreed();
    }
    if (change.kind() == Kind.DROP_COLUMN) {
      shifted.beforeDrop(change.columns().getFirst(), table());
    }
    if (change.changesRow()) {
      rowids.check(change, table());
      if (change.findsByRowid() && !change.key().equals(table().key())) {
        // The client does not know the key of a table that it has since dropped or renamed.
        unfilled.add(change.table());
      }
      shifted.add(change, table());
    } else {
      tables.clear();
      keepsKeys = () -> false;
      replaced.onSchemaChange();
    }
    if (change.kind() == Kind.DELETE) {
      replaced.beforeDelete(change, table());
    }
    hasRun = false;
    effectBefore = runner.tally().total();
    changesBefore = runner.numbers().getTotalChanges();
    return change.changesRow()
        ? NarrowedUpsert.of(change, sent, table(), sql)
            .map(it -> new WireReader().open(Buffer.of(Step.newBuilder().setStmt(it).build())))
            .orElseGet(step::rewind)
        : step.rewind();
  }

  /** The step's statement has been compiled. */
  void onStarted() {
    if (change.changesRow()) {
      triggers = runner.started().traits().writingTriggers();
      writtenTables = runner.started().traits().writtenTables().names();
    }
  }

  void afterStep() {
    hasRun = true;
    StreamState counts = runner.numbers();
    long ownRows = change.changesRow() ? counts.getChanges() : 0;
    boolean hadSideEffect = counts.getTotalChanges() - changesBefore > ownRows;
    if (change.kind() == Kind.DROP_TABLE) {
      unfilled.remove(change.table());
    }
    if (hadSideEffect) {
      replaced.onSideEffect(change);
    }
    doubled.add(change, hadSideEffect ? triggers : Set.of());
    if (change.changesRow()) {
      afterRow(ownRows > 0, hadSideEffect);
    }
    // A replica checks no foreign keys by default, so a child may come before its parent.
    if (change.kind() == Kind.BEGIN && terms.tableRules() == null) {
      sql.run("PRAGMA defer_foreign_keys = ON");
    }
    if (++stepsRun == PushMark.OPENING_STEPS || change.table().equals(MARKS)) {
      runner.tally().pardonSince(effectBefore);
    }
    if (stepsRun == PushMark.OPENING_STEPS) {
      mark.ifPresent(this::applyOnlyOnce);
    }
  }

  private void afterRow(boolean wasFound, boolean hadSideEffect) {
    // The client looks for the row under its new key, where there is none, or another.
    if ((wasFound ? change.setsOnlyKey() : change.setsKey()) && !keepsKeys.get()) {
      throw SQLITE_CONSTRAINT.because(
          "a row of %s has got a new primary key, and the replica does not send its old one"
              .formatted(change.table()));
    }
    failed.onApplied(change);
    if (change.kind() == Kind.INSERT) {
      replaced.afterInsert(change, table());
    } else if (change.kind() == Kind.DELETE && hadSideEffect) {
      failed.onCascade(writtenTables);
    } else if (change.kind() == Kind.UPDATE && !wasFound) {
      failed.onMissed(change);
    }
  }

  private PushedTable table() {
    return tables.computeIfAbsent(change.table(), name -> PushedTable.read(name, sql));
  }

  /**
   * The client asks for its mark before it sends a push, and an earlier try may commit after that.
   */
  private void applyOnlyOnce(PushMark sent) {
    if (sent.databaseTag() != 0
        && sent.databaseTag() != PushCodes.databaseTag(terms.databaseId())) {
      throw SQLITE_CONSTRAINT.because(
          "the replica has changes that were made for another database; open a new replica");
    } else if (sent.isReached(sql)) {
      // The other steps are then skipped, which the client takes for success.
      runner.rollBack();
    } else if (sent.repeatsChanges(sql)) {
      throw SQLITE_CONSTRAINT.because(
          "an earlier push has just applied some of these changes; push again");
    } else if (terms.tableRules() == null) {
      AppliedChanges earlier = new AppliedChanges(sent, sql);
      applied = Optional.of(earlier);
      steps.leaveOutRepeats(earlier);
      keepsKeys = Suppliers.memoize(earlier::leftSchemaAlone);
    }
  }

  /**
   * Whether the client expects this of the step: it has found that a column is there, or is not.
   */
  boolean goesOnAfter(SqlFailure failure) {
    return switch (change.kind()) {
      case ADD_COLUMN -> failure.getMessage().startsWith("duplicate column name");
      case QUERY -> failure.isAboutData();
      default -> false;
    };
  }

  /**
   * Whether the step fills a table that is to be dropped, drops what another client has dropped, or
   * writes a row that a later step may yet replace. The client leaves out IF EXISTS.
   */
  boolean isDoneDespite(SqlFailure failure) {
    if (change.lacksColumns()) {
      unfilled.add(change.table());
      return true;
    }
    if (change.changesRow()) {
      return !hasRun
          && runner.inTransaction()
          && runner.numbers().getTotalChanges() == changesBefore
          && failed.add(change, failure);
    }
    return Set.of(Kind.DROP, Kind.DROP_COLUMN, Kind.DROP_TABLE).contains(change.kind())
        && failure.getMessage().startsWith("no such ");
  }

  /** Gives the error for the whole batch, since the client ignores those of some steps. */
  SqlFailure giveUp(SqlFailure cause) {
    runner.rollBack();
    SqlFailure refusal = cause;
    try {
      mark.filter(_ -> rowids.hasRefusedOverwrite()).ifPresent(it -> it.noteTry(sql));
    } catch (SqlFailure failure) {
      refusal = failure;
    }
    return refusal.during("applying a push, of which nothing was kept");
  }
}
