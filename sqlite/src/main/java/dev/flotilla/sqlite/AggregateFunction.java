package dev.flotilla.sqlite;

import static dev.flotilla.sqlite.ffi.Memory.NULL;

import dev.flotilla.sqlite.error.ResultCode;
import dev.flotilla.sqlite.error.SqliteException;
import java.lang.invoke.MethodHandles;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** A function that gives one value for a group of rows. It cannot be used over a window. */
public final class AggregateFunction extends SqlFunction {
  /** The work on one group. */
  public interface Group {
    void add(FunctionArguments arguments);

    /** SQLite calls this for a statement that has failed too. */
    void finish(FunctionResult result);

    /** The heap that it holds, which counts as the connection's memory. */
    default long bytes() {
      return 0;
    }
  }

  private static final Upcalls UPCALLS = new Upcalls(MethodHandles.lookup());
  private static final long STEP = UPCALLS.pointer("step");
  private static final long FINISH = UPCALLS.pointer("finish");

  /** The groups under way, by the address of the memory that SQLite keeps for each. */
  private static final Map<Long, Group> OPEN = new ConcurrentHashMap<>();

  private final int argumentCount;
  private final Supplier<Group> groups;

  public AggregateFunction(String name, int argumentCount, Supplier<Group> groups) {
    super(name);
    this.argumentCount = argumentCount;
    this.groups = groups;
  }

  @Override
  void defineOn(Connection connection) {
    connection.defineAggregate(name, argumentCount, number, STEP, FINISH);
  }

  static void step(long context, int count, long values) {
    Connection connection = CallingThread.caller();
    try {
      long address = connection.api().aggregateContext.call(context, 1);
      if (address == NULL) {
        throw new SqliteException(ResultCode.NOMEM, "out of memory", null);
      }
      Group group = OPEN.computeIfAbsent(address, _ -> newGroup(connection, context));
      long before = group.bytes();
      group.add(new FunctionArguments(connection, count, values));
      long growth = group.bytes() - before;
      if (growth > 0) {
        connection.supervisor().allocated(growth);
        connection.beforeAllocating(growth);
      }
    } catch (RuntimeException | Error e) {
      new FunctionResult(connection.api(), context).setError(report(connection, e));
    }
  }

  static void finish(long context) {
    Connection connection = CallingThread.caller();
    FunctionResult result = new FunctionResult(connection.api(), context);
    try {
      Group started = OPEN.remove(connection.api().aggregateContext.call(context, 0));
      Group group = started != null ? started : newGroup(connection, context);
      connection.supervisor().allocated(-group.bytes());
      group.finish(result);
    } catch (RuntimeException | Error e) {
      result.setError(report(connection, e));
    }
  }

  private static Group newGroup(Connection connection, long context) {
    long number = connection.api().userData.callLeaf(context, 0);
    return ((AggregateFunction) withNumber(number)).groups.get();
  }
}
