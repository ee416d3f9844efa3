package dev.flotilla.sqlite.function;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import dev.flotilla.sqlite.FunctionArguments;
import dev.flotilla.sqlite.SqlFunction;
import dev.flotilla.sqlite.Statement;
import dev.flotilla.sqlite.error.SqliteException;

/** The arguments of one call. Reading one counts as work, so a long run of calls can be stopped. */
record Operands(String function, FunctionArguments arguments) {
  /** Far past the end of any value, and small enough that two of them can be added. */
  private static final int MAX_INTEGER = 1 << 29;

  /** An argument is copied, decoded, and often made into a result, which is encoded again. */
  static final int HEAP_PER_BYTE = 8;

  int count() {
    return arguments.count();
  }

  long size(int position) {
    return arguments.view(position).byteSize();
  }

  byte[] bytes(int position) {
    arguments.beforeWork(size(position));
    arguments.beforeHolding(HEAP_PER_BYTE * size(position));
    return arguments.view(position).toArray(JAVA_BYTE);
  }

  String text(int position) {
    return new String(bytes(position), UTF_8);
  }

  String textOr(int position, String absent) {
    return position < count() ? text(position) : absent;
  }

  /** A position, a length or a count. It may be a whole real, as JavaScript's clients send it. */
  int integer(int position) {
    Statement.Type type = arguments.type(position);
    double value = arguments.getDouble(position);
    if (type == Statement.Type.TEXT || type == Statement.Type.BLOB || value != Math.rint(value)) {
      throw error("argument " + (position + 1) + " must be an integer");
    }
    return Ints.constrainToRange((int) value, -MAX_INTEGER, MAX_INTEGER);
  }

  int integerOr(int position, int absent) {
    return position < count() ? integer(position) : absent;
  }

  /** Call it before work that cannot be stopped, and whose steps are the product of two lengths. */
  void beforeComparing(long length, long otherLength, long maxProduct) {
    if (length * otherLength > maxProduct) {
      throw error(
          "it would take too long: the limit on the product of the two lengths is " + maxProduct);
    }
    arguments.beforeWork(length * otherLength);
  }

  SqliteException error(String reason) {
    return SqlFunction.error(function + "(): " + reason);
  }
}
