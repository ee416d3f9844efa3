package dev.flotilla.hrana;

import static dev.flotilla.hrana.JsonInput.ABSENT;
import static dev.flotilla.hrana.JsonInput.ROOT;
import static dev.flotilla.hrana.JsonOutput.raw;

import com.google.protobuf.ByteString;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.hrana.BatchResult;
import dev.flotilla.wire.hrana.NamedArg;
import dev.flotilla.wire.hrana.SqlError;
import dev.flotilla.wire.hrana.StmtResult;
import dev.flotilla.wire.hrana.Value;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The call of a stored operation, in plain JSON values as {@link StatementList} has them. Its
 * answer is that of a pipeline which starts with one batch.
 */
public final class OperationJson {
  /** Each takes far more heap than its text. */
  private static final int MAX_ARGUMENTS = 1_000;

  private static final byte[] ROWS_AFFECTED = raw(",'rows_affected':");

  /**
   * How a batch has ended.
   *
   * @param succeeded how many of its steps did
   * @param error that of the next step, or of the whole batch
   */
  public record Outcome(int succeeded, Optional<SqlError> error) {}

  private OperationJson() {}

  /** An object's fields by name. An empty body has none. */
  public static SortedMap<String, Value> readArguments(Buffer body) {
    SortedMap<String, Value> arguments = new TreeMap<>();
    if (body.size() == 0) {
      return arguments;
    }
    try (JsonInput in = new JsonInput().open(body)) {
      if (in.kind(ROOT) != JsonTape.Kind.OBJECT) {
        throw in.invalid(ROOT, "the arguments must be an object");
      }
      JsonRequests values = new JsonRequests(in);
      Buffer argument = new Buffer();
      for (int name = in.firstName(ROOT); name != ABSENT; name = in.next(ROOT, name + 1)) {
        StatementList.readValue(
            in, values, name + 1, argument.clear(), NamedArg.VALUE_FIELD_NUMBER);
        Value value = Records.parse(NamedArg.parser(), argument.toByteString()).getValue();
        if (arguments.put(in.string(name), value) != null) {
          throw in.invalid(name + 1, "is given twice");
        }
        if (arguments.size() > MAX_ARGUMENTS) {
          throw in.invalid(ROOT, "has over " + MAX_ARGUMENTS + " arguments");
        }
      }
    }
    return arguments;
  }

  /** Each step must have been conditional on the one before. */
  public static Outcome outcomeOf(Buffer answer) {
    Optional<SqlError> whole = EncodedResult.allIn(answer).getFirst().error();
    if (whole.isPresent()) {
      return new Outcome(0, whole);
    }
    WireReader batch = VersionOne.firstResult(answer);
    int succeeded = new WireReader().enter(batch).count(BatchResult.STEP_RESULTS_FIELD_NUMBER);
    Steps errors = new Steps();
    errors.open(batch, BatchResult.STEP_ERRORS_FIELD_NUMBER);
    if (errors.step() == Steps.NO_MORE) {
      return new Outcome(succeeded, Optional.empty());
    }
    WireReader error = errors.take();
    ByteString bytes =
        ByteString.copyFrom(error.array(), error.from(), error.until() - error.from());
    return new Outcome(succeeded, Optional.of(Records.parse(SqlError.parser(), bytes)));
  }

  /** Writes the rows of a step that has succeeded. */
  public static void writeRows(Buffer answer, int step, Output output) {
    Steps results = new Steps();
    results.open(VersionOne.firstResult(answer), BatchResult.STEP_RESULTS_FIELD_NUMBER);
    WireReader taken = results.take();
    for (int i = 0; i < step; i++) {
      taken = results.take();
    }
    WireReader result = new WireReader().enter(taken);
    JsonOutput out = new JsonOutput();
    out.open(output);
    StatementList.writeColumnsAndRows(result, out);
    out.put(ROWS_AFFECTED).integer(result.number(StmtResult.AFFECTED_ROW_COUNT_FIELD_NUMBER));
    out.put('}');
  }
}
