package dev.flotilla.sim.fleet.workload;

import static dev.flotilla.sim.fleet.judge.Check.EXPECTED_ERRORS;

import dev.flotilla.edge.query.Queries;
import dev.flotilla.hrana.Typed;
import dev.flotilla.sim.fleet.Reply;
import dev.flotilla.sim.fleet.Scenario;
import dev.flotilla.sim.fleet.Sql;
import dev.flotilla.wire.hrana.BatchResult;
import dev.flotilla.wire.hrana.SqlError;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.hrana.Value;
import java.util.List;

/**
 * What became of a chain of statements.
 *
 * @param life the database that answered, or null if the call failed
 */
public record Ran(List<Stmt> statements, Reply<Queries.Result> reply, Life life) {
  /** A request's time, by a clock that runs fast. */
  private static final long LEAST_TIME_OUT_NANOS = Scenario.LIMITS.requestMillis() * 950_000;

  /** Whether {@code statement} is known to have succeeded. */
  boolean did(Stmt statement) {
    return reply.ok() && batch().containsStepResults(statements.indexOf(statement));
  }

  public boolean didAll() {
    return did(statements.getLast());
  }

  /** The error that ended the chain, or one with no code and no message. */
  SqlError error() {
    return reply.ok()
        ? batch().getStepErrorsMap().values().stream()
            .findFirst()
            .orElse(SqlError.getDefaultInstance())
        : SqlError.getDefaultInstance();
  }

  boolean wasInterrupted() {
    return error().getCode().equals("SQLITE_INTERRUPT");
  }

  public boolean wasBlocked() {
    return error().getCode().equals("BLOCKED");
  }

  /** This error is a read too: it says that nothing has been written. */
  boolean foundNoTable() {
    return error().getMessage().contains("no such table");
  }

  String baton() {
    return Typed.answer(reply.value().answer()).getBaton();
  }

  /** The first column of the rows that {@code statement} gave. */
  public List<Value> column(Stmt statement) {
    return batch().getStepResultsOrThrow(statements.indexOf(statement)).getRowsList().stream()
        .map(row -> row.getValues(0))
        .toList();
  }

  /** The writes that {@link Sql#READ} found. */
  List<Write> log() {
    return foundNoTable()
        ? List.of()
        : column(Sql.READ).stream().map(it -> life.name.tenant.write(it.getInteger())).toList();
  }

  @Override
  public String toString() {
    return reply + " " + error().getMessage();
  }

  /** A request whose time runs out at the lock, or while its connection opens, ran no step. */
  private BatchResult batch() {
    StreamResult result = Typed.answer(reply.value().answer()).getResults(0);
    if (result.getError().getCode().matches("SQLITE_INTERRUPT|SQLITE_BUSY")) {
      EXPECTED_ERRORS.require(
          reply.answeredAt() - reply.sentAt() >= LEAST_TIME_OUT_NANOS,
          "%s still had time: %s",
          reply,
          result.getError());
      return BatchResult.newBuilder().putStepErrors(0, result.getError()).build();
    }
    EXPECTED_ERRORS.require(result.hasOk(), "%s: %s", reply, result.getError());
    return result.getOk().getBatch().getResult();
  }
}
