package dev.flotilla.hrana;

import static dev.flotilla.hrana.JsonInput.ABSENT;
import static dev.flotilla.runtime.WireWriter.begin;
import static dev.flotilla.runtime.WireWriter.end;
import static dev.flotilla.runtime.WireWriter.header;
import static dev.flotilla.runtime.WireWriter.number;

import dev.flotilla.hrana.JsonInput.Word;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireWriter;
import dev.flotilla.wire.hrana.CloseSql;
import dev.flotilla.wire.hrana.Condition;
import dev.flotilla.wire.hrana.Conditions;
import dev.flotilla.wire.hrana.Execute;
import dev.flotilla.wire.hrana.NamedArg;
import dev.flotilla.wire.hrana.RunBatch;
import dev.flotilla.wire.hrana.SqlText;
import dev.flotilla.wire.hrana.Step;
import dev.flotilla.wire.hrana.StepList;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StoreSql;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.Value;
import java.nio.ByteBuffer;
import java.util.Base64;

/**
 * Spells JSON requests as protobuf. The bytes are those that the library would write, whatever the
 * order of the client's fields, so that an idempotency key knows a repeat by them.
 */
final class JsonRequests {
  static final Word TYPE = new Word("type");
  static final Word SQL = new Word("sql");
  static final Word SQL_ID = new Word("sql_id");

  private static final Word STMT = new Word("stmt");
  private static final Word ARGS = new Word("args");
  private static final Word NAMED_ARGS = new Word("named_args");
  private static final Word WANT_ROWS = new Word("want_rows");
  private static final Word NAME = new Word("name");
  private static final Word VALUE = new Word("value");
  private static final Word BASE64 = new Word("base64");
  private static final Word STEPS = new Word("steps");
  private static final Word STEP = new Word("step");
  private static final Word CONDITION = new Word("condition");
  private static final Word COND = new Word("cond");
  private static final Word CONDS = new Word("conds");

  private static final Word EXECUTE = new Word("execute");
  private static final Word CLOSE = new Word("close");
  private static final Word BATCH = new Word("batch");
  private static final Word SEQUENCE = new Word("sequence");
  private static final Word DESCRIBE = new Word("describe");
  private static final Word STORE_SQL = new Word("store_sql");
  private static final Word CLOSE_SQL = new Word("close_sql");
  private static final Word GET_AUTOCOMMIT = new Word("get_autocommit");

  private static final Word OK = new Word("ok");
  private static final Word ERROR = new Word("error");
  private static final Word NOT = new Word("not");
  private static final Word AND = new Word("and");
  private static final Word OR = new Word("or");
  private static final Word IS_AUTOCOMMIT = new Word("is_autocommit");

  private static final Word INTEGER = new Word("integer");
  private static final Word FLOAT = new Word("float");
  private static final Word TEXT = new Word("text");
  private static final Word BLOB = new Word("blob");
  private static final Word NULL = new Word("null");

  private final JsonInput in;

  JsonRequests(JsonInput in) {
    this.in = in;
  }

  /** Adds the fields of a {@link StreamRequest}. */
  void request(int request, Buffer out) {
    int type = in.required(request, TYPE);
    if (in.is(type, EXECUTE)) {
      executeOf(request, out);
    } else if (in.is(type, CLOSE)) {
      header(out, StreamRequest.CLOSE_FIELD_NUMBER, 0);
    } else if (in.is(type, BATCH)) {
      batchOf(request, out);
    } else if (in.is(type, SEQUENCE)) {
      sqlText(request, out, StreamRequest.SEQUENCE_FIELD_NUMBER);
    } else if (in.is(type, DESCRIBE)) {
      sqlText(request, out, StreamRequest.DESCRIBE_FIELD_NUMBER);
    } else if (in.is(type, STORE_SQL)) {
      StoreSql.Builder store = StoreSql.newBuilder().setSqlId(sqlIdOf(request));
      store.setSql(in.string(in.required(request, SQL)));
      WireWriter.message(out, StreamRequest.STORE_SQL_FIELD_NUMBER, store.build());
    } else if (in.is(type, CLOSE_SQL)) {
      CloseSql close = CloseSql.newBuilder().setSqlId(sqlIdOf(request)).build();
      WireWriter.message(out, StreamRequest.CLOSE_SQL_FIELD_NUMBER, close);
    } else if (in.is(type, GET_AUTOCOMMIT)) {
      header(out, StreamRequest.GET_AUTOCOMMIT_FIELD_NUMBER, 0);
    } else {
      throw in.unknownType(type);
    }
  }

  /** Adds the fields of a {@link StreamRequest} that runs the object's {@code stmt}. */
  void executeOf(int object, Buffer out) {
    int execute = begin(out, StreamRequest.EXECUTE_FIELD_NUMBER);
    statement(in.required(object, STMT), out, Execute.STMT_FIELD_NUMBER);
    end(out, execute);
  }

  /** Adds the fields of a {@link StreamRequest} that runs the object's {@code batch}. */
  void batchOf(int object, Buffer out) {
    int steps = in.required(in.required(object, BATCH), STEPS);
    int run = begin(out, StreamRequest.BATCH_FIELD_NUMBER);
    int list = begin(out, RunBatch.BATCH_FIELD_NUMBER);
    for (int step = in.first(steps); step != ABSENT; step = in.next(steps, step)) {
      int start = begin(out, StepList.STEPS_FIELD_NUMBER);
      int condition = in.field(step, CONDITION);
      if (condition != ABSENT) {
        condition(condition, out, Step.CONDITION_FIELD_NUMBER);
      }
      statement(in.required(step, STMT), out, Step.STMT_FIELD_NUMBER);
      end(out, start);
    }
    end(out, list);
    end(out, run);
  }

  int sqlIdOf(int request) {
    return in.int32(in.required(request, SQL_ID));
  }

  private void sqlText(int request, Buffer out, int field) {
    int start = begin(out, field);
    sql(request, out, SqlText.SQL_FIELD_NUMBER, SqlText.SQL_ID_FIELD_NUMBER);
    end(out, start);
  }

  private void sql(int object, Buffer out, int textField, int idField) {
    int text = in.field(object, SQL);
    if (text != ABSENT) {
      string(text, out, textField);
    }
    int id = in.field(object, SQL_ID);
    if (id != ABSENT) {
      number(out, idField, in.int32(id));
    }
  }

  private void statement(int statement, Buffer out, int field) {
    int start = begin(out, field);
    sql(statement, out, Stmt.SQL_FIELD_NUMBER, Stmt.SQL_ID_FIELD_NUMBER);
    int args = in.field(statement, ARGS);
    for (int arg = in.first(args); arg != ABSENT; arg = in.next(args, arg)) {
      value(arg, out, Stmt.ARGS_FIELD_NUMBER);
    }
    int named = in.field(statement, NAMED_ARGS);
    for (int arg = in.first(named); arg != ABSENT; arg = in.next(named, arg)) {
      int argument = begin(out, Stmt.NAMED_ARGS_FIELD_NUMBER);
      Buffer name = in.utf8(in.required(arg, NAME));
      if (name.size() > 0) {
        WireWriter.bytes(out, NamedArg.NAME_FIELD_NUMBER, name.array(), 0, name.size());
      }
      value(in.required(arg, VALUE), out, NamedArg.VALUE_FIELD_NUMBER);
      end(out, argument);
    }
    int wantRows = in.field(statement, WANT_ROWS);
    if (wantRows != ABSENT) {
      number(out, Stmt.WANT_ROWS_FIELD_NUMBER, in.bool(wantRows) ? 1 : 0);
    }
    end(out, start);
  }

  private void condition(int condition, Buffer out, int field) {
    int start = begin(out, field);
    int type = in.required(condition, TYPE);
    if (in.is(type, OK)) {
      number(out, Condition.STEP_OK_FIELD_NUMBER, in.uint32(in.required(condition, STEP)));
    } else if (in.is(type, ERROR)) {
      number(out, Condition.STEP_ERROR_FIELD_NUMBER, in.uint32(in.required(condition, STEP)));
    } else if (in.is(type, NOT)) {
      condition(in.required(condition, COND), out, Condition.NOT_FIELD_NUMBER);
    } else if (in.is(type, AND)) {
      conditions(in.required(condition, CONDS), out, Condition.AND_FIELD_NUMBER);
    } else if (in.is(type, OR)) {
      conditions(in.required(condition, CONDS), out, Condition.OR_FIELD_NUMBER);
    } else if (in.is(type, IS_AUTOCOMMIT)) {
      header(out, Condition.IS_AUTOCOMMIT_FIELD_NUMBER, 0);
    } else {
      throw in.unknownType(type);
    }
    end(out, start);
  }

  private void conditions(int array, Buffer out, int field) {
    int start = begin(out, field);
    for (int each = in.first(array); each != ABSENT; each = in.next(array, each)) {
      condition(each, out, Conditions.CONDS_FIELD_NUMBER);
    }
    end(out, start);
  }

  private void value(int value, Buffer out, int field) {
    int start = begin(out, field);
    int type = in.required(value, TYPE);
    if (in.is(type, INTEGER)) {
      WireWriter.signed(out, Value.INTEGER_FIELD_NUMBER, in.int64(in.required(value, VALUE)));
    } else if (in.is(type, TEXT)) {
      text(in.required(value, VALUE), out);
    } else if (in.is(type, FLOAT)) {
      real(in.required(value, VALUE), out);
    } else if (in.is(type, BLOB)) {
      blob(in.required(value, BASE64), out);
    } else if (in.is(type, NULL)) {
      header(out, Value.NULL_FIELD_NUMBER, 0);
    } else {
      throw in.unknownType(type);
    }
    end(out, start);
  }

  private void text(int text, Buffer out) {
    if (in.isNumber(text)) {
      throw in.invalid(text, "a text's value must be a string");
    }
    string(text, out, Value.TEXT_FIELD_NUMBER);
  }

  private void real(int number, Buffer out) {
    if (!in.isNumber(number)) {
      throw in.invalid(number, "a float's value must be a number; infinity is 1e999");
    }
    WireWriter.real(out, Value.FLOAT_FIELD_NUMBER, in.real(number));
  }

  void blob(int base64, Buffer out) {
    try {
      ByteBuffer blob = Base64.getDecoder().decode(in.view(base64));
      int from = blob.arrayOffset();
      WireWriter.bytes(out, Value.BLOB_FIELD_NUMBER, blob.array(), from, from + blob.limit());
    } catch (IllegalArgumentException e) {
      throw in.invalid(base64, "the blob is not base64: " + e.getMessage());
    }
  }

  void string(int string, Buffer out, int field) {
    int start = begin(out, field);
    in.copyString(string, out);
    end(out, start);
  }
}
