package dev.flotilla.hrana;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import dev.flotilla.wire.hrana.BatchResult;
import dev.flotilla.wire.hrana.Row;
import dev.flotilla.wire.hrana.StmtResult;
import dev.flotilla.wire.hrana.StreamResponse;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.hrana.Value;

/**
 * SQLite can store text that is not UTF-8, and a protobuf client would refuse the whole answer for
 * it. Bad bytes become U+FFFD, as they do in JSON. A result with none is not copied.
 */
public final class ValidText {
  private ValidText() {}

  public static StreamResult in(StreamResult result) {
    return result.hasOk() ? result.toBuilder().setOk(in(result.getOk())).build() : result;
  }

  static StreamResponse in(StreamResponse response) {
    StreamResponse.Builder valid = response.toBuilder();
    if (response.hasExecute()) {
      valid.getExecuteBuilder().setResult(in(response.getExecute().getResult()));
    } else if (response.hasBatch()) {
      BatchResult.Builder steps = valid.getBatchBuilder().getResultBuilder();
      response
          .getBatch()
          .getResult()
          .getStepResultsMap()
          .forEach((step, result) -> steps.putStepResults(step, in(result)));
    }
    return valid.build();
  }

  /** The result is only for writing: its rows may be encoded already, to keep the heap small. */
  private static StmtResult in(StmtResult result) {
    if (result.getMoreRows().isEmpty()
        && result.getRowsList().stream().allMatch(ValidText::isValid)) {
      return result;
    }
    UnknownFieldSet.Field.Builder rows = UnknownFieldSet.Field.newBuilder();
    for (Row row : ResultRows.of(result)) {
      rows.addLengthDelimited((isValid(row) ? row : in(row)).toByteString());
    }
    return result.toBuilder()
        .clearRows()
        .clearMoreRows()
        .setUnknownFields(
            UnknownFieldSet.newBuilder()
                .addField(StmtResult.ROWS_FIELD_NUMBER, rows.build())
                .build())
        .build();
  }

  private static Row in(Row row) {
    Row.Builder valid = Row.newBuilder();
    for (Value value : row.getValuesList()) {
      valid.addValues(
          value.hasText()
              ? value.toBuilder()
                  .setText(ByteString.copyFromUtf8(value.getText().toStringUtf8()))
                  .build()
              : value);
    }
    return valid.build();
  }

  private static boolean isValid(Row row) {
    return row.getValuesList().stream().allMatch(value -> value.getText().isValidUtf8());
  }
}
