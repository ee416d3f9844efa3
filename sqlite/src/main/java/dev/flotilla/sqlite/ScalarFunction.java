package dev.flotilla.sqlite;

import java.lang.invoke.MethodHandles;

/** A function that gives one value for each call. */
public final class ScalarFunction extends SqlFunction {
  public static final int ANY_ARGUMENTS = -1;

  private static final int DETERMINISTIC = 0x800;
  private static final int DIRECT_ONLY = 0x80000;
  private static final long CALL = new Upcalls(MethodHandles.lookup()).pointer("call");

  /** The function's work. */
  public interface Body {
    /** The value is NULL unless this sets another. */
    void evaluate(FunctionArguments arguments, FunctionResult result);
  }

  private final int argumentCount;
  private final int flags;
  private final Body body;

  /** A function whose value depends only on its arguments, so that an index may rest on it. */
  public ScalarFunction(String name, int argumentCount, Body body) {
    this(name, argumentCount, DETERMINISTIC, body);
  }

  /** A function that takes no argument, and gives a new value at each call. */
  public static ScalarFunction generator(String name, Body body) {
    return new ScalarFunction(name, 0, 0, body);
  }

  /** A function that only a statement's own text may call, so that no schema comes to need it. */
  public static ScalarFunction directOnly(String name, int argumentCount, Body body) {
    return new ScalarFunction(name, argumentCount, DIRECT_ONLY, body);
  }

  private ScalarFunction(String name, int argumentCount, int flags, Body body) {
    super(name);
    this.flags = flags;
    this.argumentCount = argumentCount;
    this.body = body;
  }

  @Override
  void defineOn(Connection connection) {
    connection.defineFunction(name, argumentCount, flags, number, CALL);
  }

  static void call(long context, int count, long values) {
    Connection connection = CallingThread.caller();
    FunctionResult result = new FunctionResult(connection.api(), context);
    FunctionArguments arguments = new FunctionArguments(connection, count, values);
    try {
      var function = (ScalarFunction) withNumber(connection.api().userData.callLeaf(context, 0));
      function.body.evaluate(arguments, result);
    } catch (RuntimeException | Error e) {
      result.setError(report(connection, e));
    } finally {
      arguments.release();
    }
  }
}
