package dev.flotilla.hrana;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.flotilla.wire.hrana.BatchResult;
import dev.flotilla.wire.hrana.Col;
import dev.flotilla.wire.hrana.CursorEntry;
import dev.flotilla.wire.hrana.DescribeResult;
import dev.flotilla.wire.hrana.Param;
import dev.flotilla.wire.hrana.Row;
import dev.flotilla.wire.hrana.SqlError;
import dev.flotilla.wire.hrana.StepEnd;
import dev.flotilla.wire.hrana.StmtResult;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResponse;
import dev.flotilla.wire.hrana.Value;
import java.io.IOException;
import java.util.Base64;
import java.util.List;

/** Writes responses, cursor entries and values as JSON. */
final class JsonResults {
  private final JsonGenerator out;

  JsonResults(JsonGenerator out) {
    this.out = out;
  }

  /** JSON lists a batch's skipped steps too, and only the request says how many there were. */
  void response(StreamRequest request, StreamResponse response) throws IOException {
    switch (response.getResponseCase()) {
      case CLOSE -> begin("close");
      case EXECUTE -> {
        begin("execute");
        out.writeFieldName("result");
        statement(response.getExecute().getResult());
      }
      case BATCH -> {
        begin("batch");
        batch(response.getBatch().getResult(), request.getBatch().getBatch().getStepsCount());
      }
      case SEQUENCE -> begin("sequence");
      case DESCRIBE -> {
        begin("describe");
        description(response.getDescribe().getResult());
      }
      case STORE_SQL -> begin("store_sql");
      case CLOSE_SQL -> begin("close_sql");
      case GET_AUTOCOMMIT -> {
        begin("get_autocommit");
        out.writeBooleanField("is_autocommit", response.getGetAutocommit().getIsAutocommit());
      }
      case RESPONSE_NOT_SET -> throw new IllegalStateException("a response has no kind");
    }
    out.writeEndObject();
  }

  void entry(CursorEntry entry) throws IOException {
    switch (entry.getEntryCase()) {
      case STEP_BEGIN -> {
        begin("step_begin");
        out.writeNumberField("step", entry.getStepBegin().getStep());
        columns(entry.getStepBegin().getColsList());
      }
      case ROW -> {
        begin("row");
        out.writeFieldName("row");
        row(entry.getRow());
      }
      case STEP_END -> {
        StepEnd end = entry.getStepEnd();
        begin("step_end");
        changes(end.getAffectedRowCount(), end.hasLastInsertRowid(), end.getLastInsertRowid());
      }
      case STEP_ERROR -> {
        begin("step_error");
        out.writeNumberField("step", entry.getStepError().getStep());
        errorField(entry.getStepError().getError());
      }
      case ERROR -> {
        begin("error");
        errorField(entry.getError());
      }
      case ENTRY_NOT_SET -> throw new IllegalStateException("a cursor entry has no kind");
    }
    out.writeEndObject();
  }

  /** Opens an object of the given type. */
  void begin(String type) throws IOException {
    out.writeStartObject();
    out.writeStringField("type", type);
  }

  void errorField(SqlError error) throws IOException {
    out.writeFieldName("error");
    error(error);
  }

  private void error(SqlError error) throws IOException {
    out.writeStartObject();
    out.writeStringField("message", error.getMessage());
    out.writeStringField("code", error.hasCode() ? error.getCode() : null);
    out.writeEndObject();
  }

  private void statement(StmtResult result) throws IOException {
    out.writeStartObject();
    columns(result.getColsList());
    out.writeArrayFieldStart("rows");
    for (Row row : ResultRows.of(result)) {
      row(row);
    }
    out.writeEndArray();
    changes(result.getAffectedRowCount(), result.hasLastInsertRowid(), result.getLastInsertRowid());
    out.writeNumberField("rows_read", result.getRowsRead());
    out.writeNumberField("rows_written", result.getRowsWritten());
    out.writeNumberField("query_duration_ms", result.getQueryDurationMs());
    out.writeEndObject();
  }

  private void batch(BatchResult result, int steps) throws IOException {
    out.writeObjectFieldStart("result");
    out.writeArrayFieldStart("step_results");
    for (int step = 0; step < steps; step++) {
      if (result.containsStepResults(step)) {
        statement(result.getStepResultsOrThrow(step));
      } else {
        out.writeNull();
      }
    }
    out.writeEndArray();
    out.writeArrayFieldStart("step_errors");
    for (int step = 0; step < steps; step++) {
      if (result.containsStepErrors(step)) {
        error(result.getStepErrorsOrThrow(step));
      } else {
        out.writeNull();
      }
    }
    out.writeEndArray();
    out.writeEndObject();
  }

  private void description(DescribeResult result) throws IOException {
    out.writeObjectFieldStart("result");
    out.writeArrayFieldStart("params");
    for (Param parameter : result.getParamsList()) {
      out.writeStartObject();
      out.writeStringField("name", parameter.hasName() ? parameter.getName() : null);
      out.writeEndObject();
    }
    out.writeEndArray();
    columns(result.getColsList());
    out.writeBooleanField("is_explain", result.getIsExplain());
    out.writeBooleanField("is_readonly", result.getIsReadonly());
    out.writeEndObject();
  }

  private void changes(long affectedRows, boolean hasRowid, long rowid) throws IOException {
    out.writeNumberField("affected_row_count", affectedRows);
    out.writeStringField("last_insert_rowid", hasRowid ? Long.toString(rowid) : null);
  }

  private void columns(List<Col> columns) throws IOException {
    out.writeArrayFieldStart("cols");
    for (Col column : columns) {
      out.writeStartObject();
      out.writeStringField("name", column.hasName() ? column.getName() : null);
      out.writeStringField("decltype", column.hasDecltype() ? column.getDecltype() : null);
      out.writeEndObject();
    }
    out.writeEndArray();
  }

  private void row(Row row) throws IOException {
    out.writeStartArray();
    for (Value value : row.getValuesList()) {
      value(value);
    }
    out.writeEndArray();
  }

  private void value(Value value) throws IOException {
    switch (value.getValueCase()) {
      case NULL, VALUE_NOT_SET -> begin("null");
      case INTEGER -> {
        begin("integer");
        out.writeStringField("value", Long.toString(value.getInteger()));
      }
      case FLOAT -> {
        begin("float");
        out.writeFieldName("value");
        real(value.getFloat());
      }
      case TEXT -> {
        begin("text");
        out.writeStringField("value", value.getText().toStringUtf8());
      }
      case BLOB -> {
        begin("blob");
        // Unpadded, as libSQL's server writes it and as some of its clients demand.
        byte[] base64 = Base64.getEncoder().withoutPadding().encode(value.getBlob().toByteArray());
        out.writeFieldName("base64");
        out.writeRawUTF8String(base64, 0, base64.length);
      }
    }
    out.writeEndObject();
  }

  /** JSON has no infinity, but a number past the largest double is read as one. */
  private void real(double number) throws IOException {
    if (Double.isInfinite(number)) {
      out.writeNumber(number > 0 ? "1e999" : "-1e999");
    } else {
      out.writeNumber(number);
    }
  }
}
