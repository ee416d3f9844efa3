package dev.flotilla.hrana;

import static dev.flotilla.hrana.JsonOutput.NULL;
import static dev.flotilla.hrana.JsonOutput.raw;

import dev.flotilla.runtime.WireReader;
import dev.flotilla.wire.hrana.Autocommit;
import dev.flotilla.wire.hrana.BatchRan;
import dev.flotilla.wire.hrana.BatchResult;
import dev.flotilla.wire.hrana.Col;
import dev.flotilla.wire.hrana.CursorEntry;
import dev.flotilla.wire.hrana.DescribeResult;
import dev.flotilla.wire.hrana.Described;
import dev.flotilla.wire.hrana.Executed;
import dev.flotilla.wire.hrana.Param;
import dev.flotilla.wire.hrana.Row;
import dev.flotilla.wire.hrana.SqlError;
import dev.flotilla.wire.hrana.StepBegin;
import dev.flotilla.wire.hrana.StepEnd;
import dev.flotilla.wire.hrana.StepError;
import dev.flotilla.wire.hrana.StmtResult;
import dev.flotilla.wire.hrana.StreamResponse;
import dev.flotilla.wire.hrana.Value;

/**
 * Spells encoded responses and cursor entries as JSON. Each method takes a reader that stands at
 * the field which holds its message.
 */
final class JsonResults {
  private static final byte[] EXECUTED = raw("{'type':'execute','result':");
  private static final byte[] BATCH = raw("{'type':'batch','result':");
  private static final byte[] STEP_RESULTS = raw("{'step_results':[");
  private static final byte[] STEP_ERRORS = raw("],'step_errors':[");
  private static final byte[] DESCRIBED = raw("{'type':'describe','result':{'params':[");
  private static final byte[] IS_EXPLAIN = raw(",'is_explain':");
  private static final byte[] IS_READONLY = raw(",'is_readonly':");
  private static final byte[] AUTOCOMMIT = raw("{'type':'get_autocommit','is_autocommit':");
  private static final byte[] CLOSED = raw("{'type':'close'");
  private static final byte[] SEQUENCE = raw("{'type':'sequence'");
  private static final byte[] SQL_STORED = raw("{'type':'store_sql'");
  private static final byte[] SQL_CLOSED = raw("{'type':'close_sql'");

  private static final byte[] STEP_BEGIN = raw("{'type':'step_begin','step':");
  private static final byte[] STEP_ROW = raw("{'type':'row','row':");
  private static final byte[] STEP_END = raw("{'type':'step_end'");
  private static final byte[] STEP_ERROR = raw("{'type':'step_error','step':");
  private static final byte[] FAILED = raw("{'type':'error'");

  private static final byte[] ERROR = raw(",'error':");
  private static final byte[] MESSAGE = raw("{'message':");
  private static final byte[] CODE = raw(",'code':");
  private static final byte[] COLS = raw("'cols':[");
  private static final byte[] NAME = raw("{'name':");
  private static final byte[] DECLTYPE = raw(",'decltype':");
  private static final byte[] ROWS = raw(",'rows':[");
  private static final byte[] AFFECTED = raw(",'affected_row_count':");
  private static final byte[] LAST_ROWID = raw(",'last_insert_rowid':");
  private static final byte[] ROWS_READ = raw(",'rows_read':");
  private static final byte[] ROWS_WRITTEN = raw(",'rows_written':");
  private static final byte[] DURATION = raw(",'query_duration_ms':");

  private static final byte[] NULL_VALUE = raw("{'type':'null'");
  private static final byte[] INTEGER = raw("{'type':'integer','value':'");
  private static final byte[] FLOAT = raw("{'type':'float','value':");
  private static final byte[] TEXT = raw("{'type':'text','value':");
  private static final byte[] BLOB = raw("{'type':'blob','base64':");

  private final JsonOutput out;

  // One for each depth, outermost first.
  private final WireReader response = new WireReader();
  private final WireReader body = new WireReader();
  private final Steps steps = new Steps();
  private final WireReader result = new WireReader();
  private final WireReader item = new WireReader();
  private final WireReader value = new WireReader();

  JsonResults(JsonOutput out) {
    this.out = out;
  }

  /** JSON lists a batch's skipped steps too, and only the request says how many there were. */
  void response(WireReader at, int stepCount) {
    response.enter(at).next();
    body.enter(response);
    switch (response.field()) {
      case StreamResponse.EXECUTE_FIELD_NUMBER -> {
        out.put(EXECUTED);
        statement(body.require(Executed.RESULT_FIELD_NUMBER));
      }
      case StreamResponse.BATCH_FIELD_NUMBER -> {
        out.put(BATCH);
        batch(body.require(BatchRan.RESULT_FIELD_NUMBER), stepCount);
      }
      case StreamResponse.DESCRIBE_FIELD_NUMBER ->
          description(body.require(Described.RESULT_FIELD_NUMBER));
      case StreamResponse.GET_AUTOCOMMIT_FIELD_NUMBER ->
          out.put(AUTOCOMMIT).bool(body.number(Autocommit.IS_AUTOCOMMIT_FIELD_NUMBER) != 0);
      case StreamResponse.CLOSE_FIELD_NUMBER -> out.put(CLOSED);
      case StreamResponse.SEQUENCE_FIELD_NUMBER -> out.put(SEQUENCE);
      case StreamResponse.STORE_SQL_FIELD_NUMBER -> out.put(SQL_STORED);
      case StreamResponse.CLOSE_SQL_FIELD_NUMBER -> out.put(SQL_CLOSED);
      default -> throw new IllegalStateException("a response has no kind");
    }
    out.put('}');
  }

  void entry(WireReader at) {
    body.enter(at).next();
    result.enter(body);
    switch (body.field()) {
      case CursorEntry.STEP_BEGIN_FIELD_NUMBER -> {
        out.put(STEP_BEGIN).integer(result.number(StepBegin.STEP_FIELD_NUMBER)).put(',');
        columns(StepBegin.COLS_FIELD_NUMBER);
      }
      case CursorEntry.ROW_FIELD_NUMBER -> {
        out.put(STEP_ROW);
        row(body);
      }
      case CursorEntry.STEP_END_FIELD_NUMBER -> {
        out.put(STEP_END);
        changes(StepEnd.AFFECTED_ROW_COUNT_FIELD_NUMBER, StepEnd.LAST_INSERT_ROWID_FIELD_NUMBER);
      }
      case CursorEntry.STEP_ERROR_FIELD_NUMBER -> {
        out.put(STEP_ERROR).integer(result.number(StepError.STEP_FIELD_NUMBER));
        errorField(result.require(StepError.ERROR_FIELD_NUMBER));
      }
      case CursorEntry.ERROR_FIELD_NUMBER -> {
        out.put(FAILED);
        errorField(body);
      }
      default -> throw new IllegalStateException("a cursor entry has no kind");
    }
    out.put('}');
  }

  void errorField(WireReader at) {
    out.put(ERROR);
    error(at);
  }

  /** Lets go of the last answer. */
  void close() {
    response.close();
    body.close();
    steps.close();
    result.close();
    item.close();
    value.close();
  }

  private void error(WireReader at) {
    out.put(MESSAGE);
    if (item.enter(at).next(SqlError.MESSAGE_FIELD_NUMBER)) {
      out.string(item);
    } else {
      out.string("");
    }
    out.put(CODE).stringOrNull(item, SqlError.CODE_FIELD_NUMBER).put('}');
  }

  void batch(WireReader at, int stepCount) {
    out.put(STEP_RESULTS);
    steps.open(at, BatchResult.STEP_RESULTS_FIELD_NUMBER);
    for (int step = 0; step < stepCount; step++) {
      out.element(step);
      if (steps.step() == step) {
        statement(steps.take());
      } else {
        out.put(NULL);
      }
    }
    out.put(STEP_ERRORS);
    steps.open(at, BatchResult.STEP_ERRORS_FIELD_NUMBER);
    for (int step = 0; step < stepCount; step++) {
      out.element(step);
      if (steps.step() == step) {
        error(steps.take());
      } else {
        out.put(NULL);
      }
    }
    out.put(']').put('}');
  }

  private void description(WireReader at) {
    out.put(DESCRIBED);
    result.enter(at);
    for (int index = 0; result.next(DescribeResult.PARAMS_FIELD_NUMBER); index++) {
      out.element(index).put(NAME);
      out.stringOrNull(item.enter(result), Param.NAME_FIELD_NUMBER).put('}');
    }
    out.put(']').put(',');
    columns(DescribeResult.COLS_FIELD_NUMBER);
    out.put(IS_EXPLAIN).bool(result.number(DescribeResult.IS_EXPLAIN_FIELD_NUMBER) != 0);
    out.put(IS_READONLY).bool(result.number(DescribeResult.IS_READONLY_FIELD_NUMBER) != 0);
    out.put('}');
  }

  void statement(WireReader at) {
    result.enter(at);
    out.put('{');
    columns(StmtResult.COLS_FIELD_NUMBER);
    out.put(ROWS);
    int rowsEnd = rows(result.rewind());
    out.put(']');
    // The counts come after the rows, so no search for one need pass those again.
    result.open(at.array(), Math.max(at.from(), rowsEnd), at.until());
    changes(StmtResult.AFFECTED_ROW_COUNT_FIELD_NUMBER, StmtResult.LAST_INSERT_ROWID_FIELD_NUMBER);
    out.put(ROWS_READ).integer(result.number(StmtResult.ROWS_READ_FIELD_NUMBER));
    out.put(ROWS_WRITTEN).integer(result.number(StmtResult.ROWS_WRITTEN_FIELD_NUMBER));
    long duration = result.number(StmtResult.QUERY_DURATION_MS_FIELD_NUMBER);
    out.put(DURATION).real(Double.longBitsToDouble(duration)).put('}');
  }

  /**
   * Takes a reader that is open on a {@code StmtResult}, and writes no brackets around its rows.
   * Gives the offset at which the last row ends, or 0 if there is none.
   */
  int rows(WireReader fields) {
    int end = 0;
    for (int index = 0; fields.next(StmtResult.ROWS_FIELD_NUMBER); index++) {
      out.element(index);
      row(fields);
      end = fields.until();
    }
    return end;
  }

  private void changes(int affectedField, int rowidField) {
    out.put(AFFECTED).integer(result.number(affectedField)).put(LAST_ROWID);
    if (result.rewind().next(rowidField)) {
      out.put('"').integer(result.signed()).put('"');
    } else {
      out.put(NULL);
    }
  }

  private void columns(int field) {
    out.put(COLS);
    result.rewind();
    for (int index = 0; result.next(field); index++) {
      out.element(index).put(NAME).stringOrNull(item.enter(result), Col.NAME_FIELD_NUMBER);
      out.put(DECLTYPE).stringOrNull(item, Col.DECLTYPE_FIELD_NUMBER).put('}');
    }
    out.put(']');
  }

  private void row(WireReader at) {
    out.put('[');
    item.enter(at);
    for (int index = 0; item.next(Row.VALUES_FIELD_NUMBER); index++) {
      out.element(index);
      value.enter(item).next();
      switch (value.field()) {
        case Value.INTEGER_FIELD_NUMBER -> out.put(INTEGER).integer(value.signed()).put('"');
        case Value.FLOAT_FIELD_NUMBER -> out.put(FLOAT).real(value.real());
        case Value.TEXT_FIELD_NUMBER -> out.put(TEXT).string(value);
        case Value.BLOB_FIELD_NUMBER -> out.put(BLOB).base64(value);
        case Value.NULL_FIELD_NUMBER -> out.put(NULL_VALUE);
        default -> throw new IllegalStateException("a value has no kind");
      }
      out.put('}');
    }
    out.put(']');
  }
}
