package dev.flotilla.hrana;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import dev.flotilla.wire.hrana.Condition;
import dev.flotilla.wire.hrana.Execute;
import dev.flotilla.wire.hrana.Nothing;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.RunBatch;
import dev.flotilla.wire.hrana.Step;
import dev.flotilla.wire.hrana.StepList;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.hrana.Value;
import java.io.UncheckedIOException;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;

/** Pieces of the model for the codecs' tests. */
final class Samples {
  static final Value BROKEN_TEXT = Value.newBuilder().setText(ByteString.fromHex("61ff62")).build();

  private Samples() {}

  static Arbitrary<Value> values() {
    Arbitrary<String> text =
        Arbitraries.integers()
            .between(0, Character.MAX_CODE_POINT)
            .filter(point -> Character.getType(point) != Character.SURROGATE)
            .map(Character::toString)
            .list()
            .ofMaxSize(20)
            .map(points -> String.join("", points));
    Arbitrary<Double> reals =
        Arbitraries.oneOf(
            Arbitraries.longs().map(Double::longBitsToDouble).filter(real -> !real.isNaN()),
            Arbitraries.of(-0.0, 7.0, Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY));
    return Arbitraries.oneOf(
        Arbitraries.just(Value.newBuilder().setNull(Nothing.getDefaultInstance()).build()),
        Arbitraries.longs().map(integer -> Value.newBuilder().setInteger(integer).build()),
        reals.map(real -> Value.newBuilder().setFloat(real).build()),
        text.map(string -> Value.newBuilder().setText(ByteString.copyFromUtf8(string)).build()),
        Arbitraries.bytes()
            .array(byte[].class)
            .map(bytes -> Value.newBuilder().setBlob(ByteString.copyFrom(bytes)).build()));
  }

  static StreamRequest execute(List<Value> arguments) {
    return StreamRequest.newBuilder()
        .setExecute(Execute.newBuilder().setStmt(Stmt.newBuilder().addAllArgs(arguments)))
        .build();
  }

  static StreamResult executed(List<Value> row) {
    StreamResult.Builder result = StreamResult.newBuilder();
    result.getOkBuilder().getExecuteBuilder().getResultBuilder().addRowsBuilder().addAllValues(row);
    return result.build();
  }

  /** A pipeline with one step, whose condition is negated {@code times} times. */
  static PipelineRequest negated(int times) {
    Condition condition = Condition.newBuilder().setStepOk(0).build();
    for (int i = 0; i < times; i++) {
      condition = Condition.newBuilder().setNot(condition).build();
    }
    StepList batch =
        StepList.newBuilder()
            .addSteps(Step.newBuilder().setCondition(condition).setStmt(Stmt.getDefaultInstance()))
            .build();
    return PipelineRequest.newBuilder()
        .addRequests(StreamRequest.newBuilder().setBatch(RunBatch.newBuilder().setBatch(batch)))
        .build();
  }

  static <T extends Message> T parse(String textFormat, Class<T> type) {
    try {
      return TextFormat.parse(textFormat, type);
    } catch (TextFormat.ParseException e) {
      throw new UncheckedIOException(e);
    }
  }
}
