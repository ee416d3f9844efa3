package dev.flotilla.runtime;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** The C library, for what the JDK cannot ask of Linux. */
public final class Libc {
  private static final MethodHandle GET_THREAD_ID =
      function("gettid", FunctionDescriptor.of(ValueLayout.JAVA_INT));

  private Libc() {}

  /** The kernel's id for the calling thread. */
  public static int threadId() {
    return call(GET_THREAD_ID);
  }

  public static MethodHandle function(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
  }

  /** Calls a function that returns an {@code int}. It boxes, so it is not for hot paths. */
  public static int call(MethodHandle function, Object... arguments) {
    return (int) callForLong(function, arguments);
  }

  public static long callForLong(MethodHandle function, Object... arguments) {
    try {
      return ((Number) function.invokeWithArguments(arguments)).longValue();
    } catch (Throwable thrown) {
      throw new IllegalStateException(thrown);
    }
  }
}
