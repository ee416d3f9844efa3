package dev.flotilla.sql.connection;

import static dev.flotilla.sql.resource.SqlFailure.Code.ARGS_INVALID;

import dev.flotilla.runtime.WireReader;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sqlite.Statement;
import dev.flotilla.wire.hrana.NamedArg;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.Value;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Hrana's rules for arguments. Each parameter needs one, and each must have a parameter. A named
 * one may leave out its prefix, and wins over a positional one. A parameter that would get none
 * takes one whose name differs only in its prefix, since Turso's driver for Python gives each a
 * colon.
 */
final class Arguments {
  private final WireReader positional = new WireReader();

  /** Binds the arguments of the message that {@code stmt} has open. */
  void bind(Prepared prepared, WireReader stmt, int positionalCount, boolean hasNamed) {
    Statement statement = prepared.statement();
    int count = prepared.parameterCount();
    if (positionalCount > count) {
      throw invalid(
          "the statement has %s parameters, but %s arguments were given"
              .formatted(count, positionalCount));
    }
    WireReader @Nullable [] named =
        hasNamed ? match(statement, stmt.rewind(), positionalCount) : null;
    stmt.rewind();
    for (int index = 0; index < count; index++) {
      boolean given = index < positionalCount && stmt.next(Stmt.ARGS_FIELD_NUMBER);
      if (named != null && named[index] != null) {
        bind(statement, index + 1, named[index].rewind());
      } else if (given) {
        bind(statement, index + 1, positional.enter(stmt));
      } else if (!prepared.isExplain()) {
        throw missing(statement, index + 1);
      }
    }
  }

  /** For a statement of a script, which can have no arguments. */
  static void bindNone(Prepared prepared) {
    if (prepared.parameterCount() > 0 && !prepared.isExplain()) {
      throw missing(prepared.statement(), 1);
    }
  }

  void close() {
    positional.close();
  }

  /** The named arguments' values in the order of the parameters, with gaps. */
  private static WireReader[] match(Statement statement, WireReader stmt, int positionalCount) {
    Map<String, WireReader> byName = new LinkedHashMap<>();
    for (WireReader argument = new WireReader(); stmt.next(Stmt.NAMED_ARGS_FIELD_NUMBER); ) {
      String name = argument.enter(stmt).next(NamedArg.NAME_FIELD_NUMBER) ? argument.string() : "";
      WireReader value = new WireReader();
      byName.put(
          name,
          argument.rewind().next(NamedArg.VALUE_FIELD_NUMBER) ? value.enter(argument) : value);
    }
    Set<String> used = new HashSet<>();
    WireReader[] values = new WireReader[statement.parameterCount()];
    for (int index = 0; index < values.length; index++) {
      String name = statement.parameterName(index + 1);
      if (name != null) {
        String key = byName.containsKey(name) ? name : name.substring(1);
        if (!byName.containsKey(key) && index >= positionalCount) {
          key = withOnlyPrefix(key, byName.keySet());
        }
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

  /** The bare name itself, unless exactly one of the given names is that with a prefix. */
  private static String withOnlyPrefix(String bare, Set<String> given) {
    List<String> names =
        Stream.of(":", "@", "$").map(it -> it + bare).filter(given::contains).toList();
    return names.size() == 1 ? names.getFirst() : bare;
  }

  private static void bind(Statement statement, int parameter, WireReader value) {
    switch (value.next() ? value.field() : 0) {
      case Value.NULL_FIELD_NUMBER -> statement.bindNull(parameter);
      case Value.INTEGER_FIELD_NUMBER -> statement.bindLong(parameter, value.signed());
      case Value.FLOAT_FIELD_NUMBER -> statement.bindDouble(parameter, value.real());
      case Value.TEXT_FIELD_NUMBER ->
          statement.bindText(parameter, value.array(), value.from(), value.until());
      case Value.BLOB_FIELD_NUMBER ->
          statement.bindBlob(parameter, value.array(), value.from(), value.until());
      default -> throw invalid("the value for parameter " + parameter + " has no type");
    }
  }

  private static SqlFailure missing(Statement statement, int parameter) {
    String name = statement.parameterName(parameter);
    return invalid("no value was given for parameter " + (name == null ? parameter : name));
  }

  private static SqlFailure invalid(String reason) {
    return ARGS_INVALID.because("Arguments do not match SQL parameters: " + reason);
  }
}
