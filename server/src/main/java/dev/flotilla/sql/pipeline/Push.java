package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_AUTH;
import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_CONSTRAINT;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.flotilla.runtime.WireReader;
import dev.flotilla.sql.alter.OwnStatements;
import dev.flotilla.sql.connection.PipelineTerms;
import dev.flotilla.sql.connection.Runner;
import dev.flotilla.sql.pipeline.PushedChange.Kind;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.sandbox.TransactionTally.Effect;
import dev.flotilla.sql.schema.ReplicaSchema;
import dev.flotilla.wire.hrana.Stmt;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;

/**
 * A batch in which {@code @tursodatabase/sync} sends a replica's changes, a statement for each row.
 * The statements run as they are, once, and whole or not at all.
 *
 * <p>Its steps ask only that the transaction be open, so it is we who end that at a failure.
 */
public final class Push {
  /** Where a push notes how far its replica's changes have been applied. */
  public static final String RECEIPTS = "turso_sync_last_change_id";

  /** A push's second step. */
  public static final String CREATE_RECEIPTS =
      "CREATE TABLE IF NOT EXISTS "
          + RECEIPTS
          + " (client_id TEXT PRIMARY KEY, pull_gen INTEGER, change_id INTEGER)";

  /** The one step of the batch that comes before each push, even if there is nothing to send. */
  public static final String SELECT_RECEIPT =
      "SELECT pull_gen, change_id FROM " + RECEIPTS + " WHERE client_id = ?";

  private static final byte[] CREATE_RECEIPTS_BYTES = CREATE_RECEIPTS.getBytes(US_ASCII);
  private static final byte[] SELECT_RECEIPT_BYTES = SELECT_RECEIPT.getBytes(US_ASCII);

  private final Runner runner;
  private final OwnStatements sql;
  private final FailedRows failed = new FailedRows();
  private final PushedKeys keys;
  private final ShiftedColumns shifted;
  private final Optional<PushReceipt> receipt;

  private PushedChange change = PushedChange.NONE;
  private long changesBefore;
  private Effect effectBefore = Effect.NONE;
  private int stepsRun;

  private Push(Runner runner, PipelineTerms terms, Optional<PushReceipt> receipt) {
    this.receipt = receipt;
    this.runner = runner;
    this.sql = new OwnStatements(runner, terms);
    this.keys = new PushedKeys(sql);
    this.shifted = new ShiftedColumns(sql);
  }

  /** Call it before the first step. The stream must end with its pipeline. */
  static Push begin(Runner runner, PipelineTerms terms, Optional<PushReceipt> receipt) {
    checkAccepted(terms);
    Push push = new Push(runner, terms, receipt);
    // A pull turns an unsent upsert into a delete and an insert, and that delete must not cascade.
    push.sql.run("PRAGMA foreign_keys = OFF");
    return push;
  }

  /** No refusal may say "no such table", which the client takes for an empty table of receipts. */
  static void checkAccepted(PipelineTerms terms) {
    if (terms.tableRules() != null) {
      throw SQLITE_AUTH.because("a token for tables cannot push; use one for the whole database");
    }
    terms.checkAcceptsPushes();
  }

  static boolean selectsReceipt(WireReader step) {
    return hasSql(step, SELECT_RECEIPT_BYTES);
  }

  static boolean createsReceipts(WireReader step) {
    return hasSql(step, CREATE_RECEIPTS_BYTES);
  }

  private static boolean hasSql(WireReader step, byte[] sql) {
    return step.next(BatchSteps.STMT_FIELD)
        && step.enter(step).next(Stmt.SQL_FIELD_NUMBER)
        && Arrays.equals(step.array(), step.from(), step.until(), sql, 0, sql.length);
  }

  /** False if the step is not to run, and counts as done. */
  boolean beforeStep(WireReader step) {
    change = PushedChange.in(step);
    if (change.kind() == Kind.COMMIT) {
      failed.check();
      // A replica cannot take back an insert that has been refused, but only delete its row.
      runner.transaction().tally().pardonIfPagesAreFreed();
    }
    Optional<SqlFailure> misnamed = keys.refusalOf(change);
    misnamed.ifPresent(it -> failed.addTable(change.table(), it));
    shifted.refusalOf(change).ifPresent(it -> failed.addTable(change.table(), it));
    effectBefore = runner.transaction().tally().total();
    changesBefore = runner.numbers().getTotalChanges();
    return misnamed.isEmpty() && !change.table().equals(ReplicaSchema.NOTES);
  }

  void afterStep() {
    failed.onApplied(change);
    if (++stepsRun == PushReceipt.OPENING_STEPS || change.table().equals(RECEIPTS)) {
      runner.transaction().tally().pardonSince(effectBefore);
    }
    if (stepsRun == PushReceipt.OPENING_STEPS) {
      receipt.ifPresent(this::applyOnlyOnce);
    }
  }

  /**
   * The client asks for its receipt before it sends a push, and an earlier try may commit after
   * that.
   */
  private void applyOnlyOnce(PushReceipt sent) {
    if (sent.isReached(sql)) {
      // The other steps are then skipped, which the client takes for success.
      runner.transaction().rollBack();
    } else if (sent.repeatsChanges(sql)) {
      throw SQLITE_CONSTRAINT.because(
          "an earlier push has just applied some of these changes; push again");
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
   * Whether the step drops what another client has dropped, or writes a row that a later step may
   * yet replace. The client leaves out IF EXISTS.
   */
  boolean isDoneDespite(SqlFailure failure) {
    if (change.changesRow()) {
      return runner.transaction().isOpen()
          && runner.numbers().getTotalChanges() == changesBefore
          && failed.add(change, failure);
    }
    return Set.of(Kind.DROP, Kind.DROP_COLUMN, Kind.DROP_TABLE).contains(change.kind())
        && failure.getMessage().startsWith("no such ");
  }

  /** Gives the error for the whole batch, since the client ignores those of some steps. */
  SqlFailure giveUp(SqlFailure cause) {
    runner.transaction().rollBack();
    return cause.during("applying a push, of which nothing was kept");
  }
}
