package dev.flotilla.hrana;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.flotilla.wire.hrana.Condition;
import dev.flotilla.wire.hrana.Conditions;
import dev.flotilla.wire.hrana.NamedArg;
import dev.flotilla.wire.hrana.Nothing;
import dev.flotilla.wire.hrana.Step;
import dev.flotilla.wire.hrana.StepList;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.Value;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;

/** Reads statements, batches and values from JSON. Fields may come in any order. */
final class JsonStatements {
  private static final Value NULL =
      Value.newBuilder().setNull(Nothing.getDefaultInstance()).build();

  private JsonStatements() {}

  static Stmt statement(JsonInput in) throws IOException {
    Stmt.Builder statement = Stmt.newBuilder();
    for (String field = in.firstField(); field != null; field = in.nextField()) {
      switch (field) {
        case "sql" -> statement.setSql(in.string());
        case "sql_id" -> statement.setSqlId(in.int32());
        case "args" -> statement.addAllArgs(in.array(JsonStatements::value));
        case "named_args" -> statement.addAllNamedArgs(in.array(JsonStatements::namedArgument));
        case "want_rows" -> statement.setWantRows(in.bool());
        default -> in.skip();
      }
    }
    return statement.build();
  }

  static StepList batch(JsonInput in) throws IOException {
    List<Step> steps = null;
    for (String field = in.firstField(); field != null; field = in.nextField()) {
      switch (field) {
        case "steps" -> steps = in.array(JsonStatements::step);
        default -> in.skip();
      }
    }
    return StepList.newBuilder().addAllSteps(in.required(steps, "steps")).build();
  }

  private static Step step(JsonInput in) throws IOException {
    Step.Builder step = Step.newBuilder();
    Stmt statement = null;
    for (String field = in.firstField(); field != null; field = in.nextField()) {
      switch (field) {
        case "condition" -> step.setCondition(condition(in));
        case "stmt" -> statement = statement(in);
        default -> in.skip();
      }
    }
    return step.setStmt(in.required(statement, "stmt")).build();
  }

  private static Condition condition(JsonInput in) throws IOException {
    String type = null;
    Integer step = null;
    Condition operand = null;
    Conditions operands = null;
    for (String field = in.firstField(); field != null; field = in.nextField()) {
      switch (field) {
        case "type" -> type = in.string();
        case "step" -> step = in.uint32();
        case "cond" -> operand = condition(in);
        case "conds" ->
            operands =
                Conditions.newBuilder().addAllConds(in.array(JsonStatements::condition)).build();
        default -> in.skip();
      }
    }
    Condition.Builder condition = Condition.newBuilder();
    type = in.required(type, "type");
    switch (type) {
      case "ok" -> condition.setStepOk(in.required(step, "step"));
      case "error" -> condition.setStepError(in.required(step, "step"));
      case "not" -> condition.setNot(in.required(operand, "cond"));
      case "and" -> condition.setAnd(in.required(operands, "conds"));
      case "or" -> condition.setOr(in.required(operands, "conds"));
      case "is_autocommit" -> condition.setIsAutocommit(Nothing.getDefaultInstance());
      default -> throw in.unknownType(type);
    }
    return condition.build();
  }

  private static NamedArg namedArgument(JsonInput in) throws IOException {
    String name = null;
    Value value = null;
    for (String field = in.firstField(); field != null; field = in.nextField()) {
      switch (field) {
        case "name" -> name = in.string();
        case "value" -> value = value(in);
        default -> in.skip();
      }
    }
    return NamedArg.newBuilder()
        .setName(in.required(name, "name"))
        .setValue(in.required(value, "value"))
        .build();
  }

  private static Value value(JsonInput in) throws IOException {
    String type = null;
    String scalar = null;
    boolean isNumber = false;
    ByteString longText = null;
    ByteBuffer base64 = null;
    for (String field = in.firstField(); field != null; field = in.nextField()) {
      switch (field) {
        case "type" -> type = in.string();
        case "value" -> {
          isNumber = in.isNumber();
          ByteBuffer utf8 = in.longString();
          longText = utf8 == null ? null : UnsafeByteOperations.unsafeWrap(utf8);
          scalar = longText == null ? in.scalar() : null;
        }
        case "base64" -> base64 = in.utf8();
        default -> in.skip();
      }
    }
    type = in.required(type, "type");
    if (longText != null) {
      if (type.equals("text")) {
        return Value.newBuilder().setText(longText).build();
      }
      scalar = longText.toStringUtf8();
    }
    return switch (type) {
      case "null" -> NULL;
      case "integer" -> integer(in, in.required(scalar, "value"));
      case "float" -> real(in, in.required(scalar, "value"), isNumber);
      case "text" -> text(in, in.required(scalar, "value"), isNumber);
      case "blob" -> blob(in, in.required(base64, "base64"));
      default -> throw in.unknownType(type);
    };
  }

  private static Value integer(JsonInput in, String digits) {
    Long integer = Longs.tryParse(digits);
    if (integer == null) {
      throw in.invalid(JsonInput.quote(digits) + " is not a 64-bit integer");
    }
    return Value.newBuilder().setInteger(integer).build();
  }

  private static Value real(JsonInput in, String number, boolean isNumber) {
    if (!isNumber) {
      throw in.invalid("a float's value must be a number; infinity is 1e999");
    }
    return Value.newBuilder().setFloat(Double.parseDouble(number)).build();
  }

  private static Value text(JsonInput in, String text, boolean isNumber) {
    if (isNumber) {
      throw in.invalid("a text's value must be a string");
    }
    return Value.newBuilder().setText(ByteString.copyFromUtf8(text)).build();
  }

  private static Value blob(JsonInput in, ByteBuffer base64) {
    try {
      ByteBuffer bytes = Base64.getDecoder().decode(base64);
      return Value.newBuilder().setBlob(UnsafeByteOperations.unsafeWrap(bytes)).build();
    } catch (IllegalArgumentException e) {
      throw in.invalid("the blob is not base64: " + e.getMessage());
    }
  }
}
