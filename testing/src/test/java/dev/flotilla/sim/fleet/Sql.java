package dev.flotilla.sim.fleet;

import dev.flotilla.sim.fleet.workload.Write;
import dev.flotilla.wire.hrana.Condition;
import dev.flotilla.wire.hrana.Nothing;
import dev.flotilla.wire.hrana.RunBatch;
import dev.flotilla.wire.hrana.Step;
import dev.flotilla.wire.hrana.StepList;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.Value;
import java.util.List;

/**
 * The workload's statements. Each row carries padding of a random size, so that pages split, free
 * and overflow, and a constraint ties the padding to its row, so that an integrity check reads it.
 */
public final class Sql {
  public static final Stmt BEGIN = of("BEGIN");
  public static final Stmt BEGIN_IMMEDIATE = of("BEGIN IMMEDIATE");
  public static final Stmt COMMIT = of("COMMIT");
  public static final Stmt ROLLBACK = of("ROLLBACK");
  public static final Stmt NOTHING = of("SELECT 1");
  public static final Stmt READ = of("SELECT number FROM log ORDER BY position");
  public static final Stmt INTEGRITY_CHECK = of("PRAGMA integrity_check");
  public static final Stmt PAGE_COUNT = of("PRAGMA page_count");
  public static final Stmt FREE_PAGES = of("PRAGMA freelist_count");
  public static final Stmt CREATE =
      of(
          """
          CREATE TABLE IF NOT EXISTS log (position INTEGER PRIMARY KEY, number, size, padding,
            CHECK (padding = printf('%.*c', size, char(97 + size % 26))))\
          """);

  public static final StreamRequest CLOSE =
      StreamRequest.newBuilder().setClose(Nothing.getDefaultInstance()).build();

  private Sql() {}

  public static Stmt append(Write write, int size) {
    return of(
        "INSERT INTO log VALUES (NULL, ?1, ?2, printf('%.*c', ?2, char(97 + ?2 % 26)))",
        write.number, size);
  }

  /** Changes exactly one row of a table that is not empty. */
  public static Stmt resize(int row, int size) {
    return of(
        """
        UPDATE log SET size = ?2, padding = printf('%.*c', ?2, char(97 + ?2 % 26))
        WHERE position = 1 + ?1 % (SELECT max(position) FROM log)\
        """,
        row, size);
  }

  /** A batch that stops at its first error. */
  public static StreamRequest chain(List<Stmt> statements) {
    StepList.Builder steps = StepList.newBuilder();
    for (Stmt statement : statements) {
      Step.Builder step = Step.newBuilder().setStmt(statement);
      if (steps.getStepsCount() > 0) {
        step.setCondition(Condition.newBuilder().setStepOk(steps.getStepsCount() - 1));
      }
      steps.addSteps(step);
    }
    return StreamRequest.newBuilder().setBatch(RunBatch.newBuilder().setBatch(steps)).build();
  }

  private static Stmt of(String sql, long... arguments) {
    Stmt.Builder statement = Stmt.newBuilder().setSql(sql).setWantRows(true);
    for (long argument : arguments) {
      statement.addArgs(Value.newBuilder().setInteger(argument));
    }
    return statement.build();
  }
}
