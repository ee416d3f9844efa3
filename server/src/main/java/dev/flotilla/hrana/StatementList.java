package dev.flotilla.hrana;

import static dev.flotilla.hrana.JsonInput.ABSENT;
import static dev.flotilla.hrana.JsonInput.ROOT;
import static dev.flotilla.hrana.JsonOutput.raw;
import static dev.flotilla.runtime.WireWriter.begin;
import static dev.flotilla.runtime.WireWriter.end;

import dev.flotilla.hrana.JsonInput.Word;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.runtime.WireWriter;
import dev.flotilla.wire.hrana.Autocommit;
import dev.flotilla.wire.hrana.BatchResult;
import dev.flotilla.wire.hrana.Col;
import dev.flotilla.wire.hrana.Condition;
import dev.flotilla.wire.hrana.NamedArg;
import dev.flotilla.wire.hrana.Nothing;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.Row;
import dev.flotilla.wire.hrana.RunBatch;
import dev.flotilla.wire.hrana.SqlError;
import dev.flotilla.wire.hrana.Step;
import dev.flotilla.wire.hrana.StepList;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StmtResult;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.hrana.Value;
import java.util.List;
import java.util.Optional;

/**
 * libSQL's first HTTP API, from before Hrana: a list of statements with plain JSON values. They run
 * on a stream of their own until one fails, which rolls back any transaction that they began.
 */
public final class StatementList implements BodyFormat {
  private static final Word STATEMENTS = new Word("statements");
  private static final Word SQL = new Word("q");
  private static final Word PARAMS = new Word("params");
  private static final Word BASE64 = new Word("base64");

  private static final byte[] RESULTS = raw("{'results':");
  private static final byte[] COLUMNS = raw("{'columns':[");
  private static final byte[] ROWS = raw("],'rows':[");
  private static final byte[] ROWS_READ = raw(",'rows_read':");
  private static final byte[] ROWS_WRITTEN = raw(",'rows_written':");
  private static final byte[] BLOB = raw("{'base64':");
  private static final byte[] ERROR = raw("{'error':");

  private static final StreamRequest GET_AUTOCOMMIT =
      StreamRequest.newBuilder().setGetAutocommit(Nothing.getDefaultInstance()).build();

  private static final SqlError LEFT_OPEN =
      SqlError.newBuilder()
          .setCode("BAD_REQUEST")
          .setMessage("the statements left a transaction open, so it was rolled back")
          .build();

  @Override
  public String contentType() {
    return "application/json";
  }

  @Override
  public String read(Buffer body, Buffer requests) {
    try (JsonInput in = new JsonInput().open(body)) {
      int request = begin(requests, PipelineRequest.REQUESTS_FIELD_NUMBER);
      int run = begin(requests, StreamRequest.BATCH_FIELD_NUMBER);
      int steps = begin(requests, RunBatch.BATCH_FIELD_NUMBER);
      int list = in.required(ROOT, STATEMENTS);
      JsonRequests values = new JsonRequests(in);
      for (int each = in.first(list), index = 0; each != ABSENT; each = in.next(list, each)) {
        Statements.checkCount(index + 1);
        int step = begin(requests, StepList.STEPS_FIELD_NUMBER);
        if (index++ > 0) {
          Condition afterLast = Condition.newBuilder().setStepOk(index - 2).build();
          WireWriter.message(requests, Step.CONDITION_FIELD_NUMBER, afterLast);
        }
        readStatement(in, values, each, requests);
        end(requests, step);
      }
      end(requests, steps);
      end(requests, run);
      end(requests, request);
    }
    WireWriter.message(requests, PipelineRequest.REQUESTS_FIELD_NUMBER, GET_AUTOCOMMIT);
    WireWriter.message(requests, PipelineRequest.REQUESTS_FIELD_NUMBER, VersionOne.CLOSE);
    return "";
  }

  /** Statements that all succeeded must not seem saved when closing their stream undid them. */
  @Override
  public Optional<SqlError> errorIn(Buffer answer) {
    List<EncodedResult> results = EncodedResult.allIn(answer);
    Optional<SqlError> error = results.getFirst().error();
    WireReader at = new WireReader();
    if (error.isPresent()
        || at.enter(VersionOne.firstResult(answer)).next(BatchResult.STEP_ERRORS_FIELD_NUMBER)) {
      return error;
    }
    if (!results.get(1).open(at).next(StreamResult.OK_FIELD_NUMBER)) {
      return results.get(1).error();
    }
    at.enter(at).next();
    boolean closed = at.enter(at).number(Autocommit.IS_AUTOCOMMIT_FIELD_NUMBER) != 0;
    return closed ? Optional.empty() : Optional.of(LEFT_OPEN);
  }

  @Override
  public void write(Buffer requests, Buffer answer, Output output) {
    JsonOutput out = new JsonOutput();
    out.open(output);
    Steps results = new Steps();
    Steps errors = new Steps();
    results.open(VersionOne.firstResult(answer), BatchResult.STEP_RESULTS_FIELD_NUMBER);
    errors.open(VersionOne.firstResult(answer), BatchResult.STEP_ERRORS_FIELD_NUMBER);
    out.put('[');
    for (int step = 0, count = VersionOne.stepsIn(requests); step < count; step++) {
      out.element(step);
      if (results.step() == step) {
        writeResult(new WireReader().enter(results.take()), out);
      } else if (errors.step() == step) {
        WireReader error = new WireReader().enter(errors.take());
        out.put(ERROR).stringOrNull(error, SqlError.MESSAGE_FIELD_NUMBER).put('}');
      } else {
        out.put(JsonOutput.NULL);
      }
    }
    out.put(']');
  }

  private static void readStatement(JsonInput in, JsonRequests values, int statement, Buffer out) {
    int start = begin(out, Step.STMT_FIELD_NUMBER);
    boolean isObject = in.kind(statement) == JsonTape.Kind.OBJECT;
    values.string(isObject ? in.required(statement, SQL) : statement, out, Stmt.SQL_FIELD_NUMBER);
    int params = isObject ? in.field(statement, PARAMS) : ABSENT;
    if (params != ABSENT && in.kind(params) == JsonTape.Kind.OBJECT) {
      for (int name = in.firstName(params); name != ABSENT; name = in.next(params, name + 1)) {
        int argument = begin(out, Stmt.NAMED_ARGS_FIELD_NUMBER);
        values.string(name, out, NamedArg.NAME_FIELD_NUMBER);
        readValue(in, values, name + 1, out, NamedArg.VALUE_FIELD_NUMBER);
        end(out, argument);
      }
    } else {
      for (int each = in.first(params); each != ABSENT; each = in.next(params, each)) {
        readValue(in, values, each, out, Stmt.ARGS_FIELD_NUMBER);
      }
    }
    end(out, start);
  }

  static void readValue(JsonInput in, JsonRequests values, int at, Buffer out, int field) {
    int start = begin(out, field);
    switch (in.kind(at)) {
      case NULL -> WireWriter.header(out, Value.NULL_FIELD_NUMBER, 0);
      case TRUE, FALSE -> WireWriter.signed(out, Value.INTEGER_FIELD_NUMBER, in.bool(at) ? 1 : 0);
      case OBJECT -> values.blob(in.required(at, BASE64), out);
      case NUMBER -> {
        if (in.isWhole(at)) {
          WireWriter.signed(out, Value.INTEGER_FIELD_NUMBER, in.int64(at));
        } else {
          WireWriter.real(out, Value.FLOAT_FIELD_NUMBER, in.real(at));
        }
      }
      default -> values.string(at, out, Value.TEXT_FIELD_NUMBER);
    }
    end(out, start);
  }

  private static void writeResult(WireReader result, JsonOutput out) {
    writeColumnsAndRows(result, out.put(RESULTS));
    out.put(ROWS_READ).integer(result.number(StmtResult.ROWS_READ_FIELD_NUMBER));
    out.put(ROWS_WRITTEN).integer(result.number(StmtResult.ROWS_WRITTEN_FIELD_NUMBER));
    out.put('}').put('}');
  }

  /** This method leaves their object open. */
  static void writeColumnsAndRows(WireReader result, JsonOutput out) {
    WireReader item = new WireReader();
    WireReader value = new WireReader();
    out.put(COLUMNS);
    for (int index = 0; result.next(StmtResult.COLS_FIELD_NUMBER); index++) {
      out.element(index).stringOrNull(item.enter(result), Col.NAME_FIELD_NUMBER);
    }
    out.put(ROWS);
    result.rewind();
    for (int index = 0; result.next(StmtResult.ROWS_FIELD_NUMBER); index++) {
      out.element(index).put('[');
      item.enter(result);
      for (int column = 0; item.next(Row.VALUES_FIELD_NUMBER); column++) {
        value.enter(item).next();
        writeValue(value, out.element(column));
      }
      out.put(']');
    }
    out.put(']');
  }

  private static void writeValue(WireReader value, JsonOutput out) {
    switch (value.field()) {
      case Value.INTEGER_FIELD_NUMBER -> out.integer(value.signed());
      case Value.FLOAT_FIELD_NUMBER -> out.real(value.real());
      case Value.TEXT_FIELD_NUMBER -> out.string(value);
      case Value.BLOB_FIELD_NUMBER -> out.put(BLOB).base64(value).put('}');
      default -> out.put(JsonOutput.NULL);
    }
  }
}
