package dev.flotilla.sqlite.function;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import dev.flotilla.sqlite.FunctionResult;
import dev.flotilla.sqlite.ScalarFunction;
import dev.flotilla.sqlite.SqlFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Collects functions. Where a method takes {@code names}, they are synonyms, parted by spaces. */
final class FunctionList {
  /** The work of a scalar function. It gives a string, a number, a boolean, bytes or null. */
  interface Formula {
    @Nullable Object apply(Operands operands);
  }

  private final ImmutableList.Builder<SqlFunction> functions = ImmutableList.builder();

  void add(String names, Function<String, SqlFunction> named) {
    Splitter.on(' ').splitToStream(names).map(named).forEach(functions::add);
  }

  /** A scalar function whose value is NULL if any argument is. */
  void scalar(String names, int arguments, Formula formula) {
    scalarOfNulls(
        names,
        arguments,
        operands -> operands.arguments().hasNull() ? null : formula.apply(operands));
  }

  /** Like {@link #scalar}, with a last argument that may be left out. */
  void scalarWithOption(String names, int requiredArguments, Formula formula) {
    scalar(names, requiredArguments, formula);
    scalar(names, requiredArguments + 1, formula);
  }

  /** A scalar function that sees its NULL arguments too. */
  void scalarOfNulls(String names, int arguments, Formula formula) {
    add(
        names,
        name ->
            new ScalarFunction(
                name,
                arguments,
                (given, result) -> set(result, formula.apply(new Operands(name, given)))));
  }

  ImmutableList<SqlFunction> build() {
    return functions.build();
  }

  private static void set(FunctionResult result, @Nullable Object value) {
    switch (value) {
      case null -> {}
      case String text -> result.setText(text);
      case byte[] bytes -> result.setBlob(bytes);
      case Boolean truth -> result.setLong(truth ? 1 : 0);
      case Double real -> result.setDouble(real);
      case Number integer -> result.setLong(integer.longValue());
      default -> throw new IllegalArgumentException("SQL has no value of " + value.getClass());
    }
  }
}
