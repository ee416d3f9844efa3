package dev.flotilla.sqlite;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.collect.MoreCollectors;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.util.Arrays;

/**
 * Turns a class's methods into C function pointers. An exception that escaped into C would end the
 * process, so each pointer catches everything, leaves it with the calling connection, and returns
 * the value that tells SQLite of a failure.
 */
record Upcalls(MethodHandles.Lookup owner) {
  /** A pointer to a method that returns nothing, or zero when it fails. */
  long pointer(String name) {
    MethodHandle target = find(name);
    return link(target, MethodHandles.zero(target.type().returnType()));
  }

  /** The same for a method of one object. */
  long pointer(Object receiver, String name) {
    MethodHandle target = find(name).bindTo(receiver);
    return link(target, MethodHandles.zero(target.type().returnType()));
  }

  /** A pointer to a method that returns an {@code int}. */
  long pointer(String name, int onFailure) {
    return link(find(name), MethodHandles.constant(int.class, onFailure));
  }

  private MethodHandle find(String name) {
    Method method =
        Arrays.stream(owner.lookupClass().getDeclaredMethods())
            .filter(candidate -> candidate.getName().equals(name))
            .collect(MoreCollectors.onlyElement());
    try {
      return owner.unreflect(method);
    } catch (IllegalAccessException e) {
      throw new LinkageError(name, e);
    }
  }

  private static long link(MethodHandle target, MethodHandle onFailure) {
    MethodHandle remember = new Upcalls(MethodHandles.lookup()).find("remember");
    MethodHandle guarded =
        MethodHandles.catchException(
            target, Throwable.class, MethodHandles.filterReturnValue(remember, onFailure));
    return Linker.nativeLinker()
        .upcallStub(guarded, descriptor(target.type()), Arena.global())
        .address();
  }

  static void remember(Throwable thrown) {
    Connection connection = CallingThread.current().connection;
    if (connection != null) {
      connection.callbackFailed(thrown);
    }
  }

  private static FunctionDescriptor descriptor(MethodType type) {
    MemoryLayout[] parameters =
        type.parameterList().stream().map(Upcalls::layout).toArray(MemoryLayout[]::new);
    return type.returnType() == void.class
        ? FunctionDescriptor.ofVoid(parameters)
        : FunctionDescriptor.of(layout(type.returnType()), parameters);
  }

  private static MemoryLayout layout(Class<?> type) {
    return type == int.class ? JAVA_INT : JAVA_LONG;
  }
}
