package dev.flotilla.hrana;

import com.google.protobuf.ByteString;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.hrana.SqlError;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.shard.Answer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** A {@code StreamResult} where it lies, in an answer that nobody may change meanwhile. */
public record EncodedResult(byte[] answer, int from, int until) {
  /** The results of an encoded {@link Answer}. */
  public static List<EncodedResult> allIn(Buffer answer) {
    List<EncodedResult> results = new ArrayList<>();
    for (WireReader at = new WireReader().open(answer); at.next(Answer.RESULTS_FIELD_NUMBER); ) {
      results.add(new EncodedResult(at.array(), at.from(), at.until()));
    }
    return results;
  }

  /** The baton of an encoded {@link Answer}, which is empty once its stream is closed. */
  public static String batonIn(Buffer answer) {
    WireReader at = new WireReader().open(answer);
    return at.next(Answer.BATON_FIELD_NUMBER) ? at.string() : "";
  }

  public int sizeBytes() {
    return until - from;
  }

  /** The same, for keeping. Its array may have held other results, or rows that were taken back. */
  public EncodedResult compact() {
    return sizeBytes() >= answer.length / 3 * 2
        ? this
        : new EncodedResult(Arrays.copyOfRange(answer, from, until), 0, sizeBytes());
  }

  Optional<SqlError> error() {
    WireReader at = open(new WireReader());
    return at.next(StreamResult.ERROR_FIELD_NUMBER)
        ? Optional.of(
            Records.parse(
                SqlError.parser(), ByteString.copyFrom(answer, at.from(), at.until() - at.from())))
        : Optional.empty();
  }

  WireReader open(WireReader reader) {
    return reader.open(answer, from, until);
  }
}
