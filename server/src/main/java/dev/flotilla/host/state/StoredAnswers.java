package dev.flotilla.host.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.hrana.BatchResult;
import dev.flotilla.wire.hrana.Row;
import dev.flotilla.wire.hrana.StmtResult;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.hrana.Value;
import dev.flotilla.wire.shard.Answer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;

/**
 * Reads the answer in a stored receipt. Format 1 kept some rows in a field of their own, and left
 * it to the edge to repair text that is not UTF-8.
 */
public final class StoredAnswers {
  private StoredAnswers() {}

  /** As a host writes it now. */
  public static Answer.Builder current(ByteString stored) {
    Answer.Builder answer = Records.parse(Answer.parser(), stored).toBuilder();
    for (StreamResult.Builder result : answer.getResultsBuilderList()) {
      if (result.getOk().hasExecute()) {
        upgrade(result.getOkBuilder().getExecuteBuilder().getResultBuilder());
      } else if (result.getOk().hasBatch()) {
        BatchResult.Builder batch = result.getOkBuilder().getBatchBuilder().getResultBuilder();
        Map.copyOf(batch.getStepResultsMap())
            .forEach((step, each) -> batch.putStepResults(step, upgrade(each.toBuilder()).build()));
      }
    }
    return answer;
  }

  private static StmtResult.Builder upgrade(StmtResult.Builder result) {
    try {
      for (CodedInputStream more = result.getMoreRows().newCodedInput(); !more.isAtEnd(); ) {
        result.addRows(more.readMessage(Row.parser(), ExtensionRegistryLite.getEmptyRegistry()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    for (Row.Builder row : result.getRowsBuilderList()) {
      row.getValuesBuilderList().stream()
          .filter(Value.Builder::hasText)
          .forEach(value -> value.setText(ByteString.copyFromUtf8(value.getText().toStringUtf8())));
    }
    return result.clearMoreRows();
  }
}
