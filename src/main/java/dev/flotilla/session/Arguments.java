package dev.flotilla.session;

import static dev.flotilla.session.SqlFailure.Code.ARGS_INVALID;

import dev.flotilla.sqlite.Statement;
import dev.flotilla.wire.hrana.NamedArg;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.Value;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Hrana's rules for arguments. Each parameter needs one, and each must have a parameter. A named
 * one may leave out its prefix, and wins over a positional one.
 */
final class Arguments {
  private Arguments() {}

  static void bind(Prepared prepared, Stmt stmt) {
    Statement statement = prepared.statement();
    int count = statement.parameterCount();
    if (stmt.getArgsCount() > count) {
      throw invalid(
          "the statement has %d parameters, but %d arguments were given"
              .formatted(count, stmt.getArgsCount()));
    }
    Value @Nullable [] named = stmt.getNamedArgsCount() == 0 ? null : match(statement, stmt);
    for (int index = 0; index < count; index++) {
      if (named != null && named[index] != null) {
        bind(statement, index + 1, named[index]);
      } else if (index < stmt.getArgsCount()) {
        bind(statement, index + 1, stmt.getArgs(index));
      } else if (!prepared.isExplain()) {
        String name = statement.parameterName(index + 1);
        throw invalid("no value was given for parameter " + (name == null ? index + 1 : name));
      }
    }
  }

  /** The named arguments in the order of the parameters, with gaps. */
  private static Value[] match(Statement statement, Stmt stmt) {
    Map<String, Value> byName = new LinkedHashMap<>();
    for (NamedArg argument : stmt.getNamedArgsList()) {
      byName.put(argument.getName(), argument.getValue());
    }
    Set<String> used = new HashSet<>();
    Value[] values = new Value[statement.parameterCount()];
    for (int index = 0; index < values.length; index++) {
      String name = statement.parameterName(index + 1);
      if (name != null) {
        String key = byName.containsKey(name) ? name : name.substring(1);
        values[index] = byName.get(key);
        used.add(key);
      }
    }
    for (String name : byName.keySet()) {
      if (!used.contains(name)) {
        throw invalid("the statement has no parameter named " + name);
      }
    }
    return values;
  }

  private static void bind(Statement statement, int parameter, Value value) {
    switch (value.getValueCase()) {
      case NULL -> statement.bindNull(parameter);
      case INTEGER -> statement.bindLong(parameter, value.getInteger());
      case FLOAT -> statement.bindDouble(parameter, value.getFloat());
      case TEXT -> statement.bindText(parameter, value.getText().asReadOnlyByteBuffer());
      case BLOB -> statement.bindBlob(parameter, value.getBlob().asReadOnlyByteBuffer());
      case VALUE_NOT_SET -> throw invalid("the value for parameter " + parameter + " has no type");
    }
  }

  private static SqlFailure invalid(String reason) {
    return ARGS_INVALID.because("Arguments do not match SQL parameters: " + reason);
  }
}
