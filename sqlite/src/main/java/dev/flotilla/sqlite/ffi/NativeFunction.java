package dev.flotilla.sqlite.ffi;

import static java.lang.foreign.ValueLayout.JAVA_DOUBLE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.Collections;

/**
 * A C function. On x86-64 and AArch64 each of the first six integer or pointer arguments has a
 * 64-bit register, and a function ignores the registers that it has no use for. So a few constant
 * method handles, which the JIT inlines, serve every function of any library. The caller narrows
 * the result of a function that returns {@code int}.
 */
public record NativeFunction(MemorySegment address) {
  private static final Linker LINKER = Linker.nativeLinker();
  private static final MethodHandle WORDS = LINKER.downcallHandle(words(6));
  private static final MethodHandle NINE_WORDS = LINKER.downcallHandle(words(9));
  private static final MethodHandle LEAF =
      LINKER.downcallHandle(words(3), Linker.Option.critical(false));
  private static final MethodHandle VARIADIC =
      LINKER.downcallHandle(words(5), Linker.Option.firstVariadicArg(1));
  private static final MethodHandle TAKES_DOUBLE =
      LINKER.downcallHandle(words(2).appendArgumentLayouts(JAVA_DOUBLE));
  private static final MethodHandle GIVES_DOUBLE =
      LINKER.downcallHandle(words(2).changeReturnLayout(JAVA_DOUBLE));

  public static NativeFunction find(SymbolLookup library, String name) {
    return new NativeFunction(library.findOrThrow(name));
  }

  public static NativeFunction libc(String name) {
    return find(LINKER.defaultLookup(), name);
  }

  private static FunctionDescriptor words(int count) {
    return FunctionDescriptor.of(
        JAVA_LONG, Collections.nCopies(count, JAVA_LONG).toArray(MemoryLayout[]::new));
  }

  public long call(long a) {
    return call(a, 0, 0, 0, 0, 0);
  }

  public long call(long a, long b) {
    return call(a, b, 0, 0, 0, 0);
  }

  public long call(long a, long b, long c) {
    return call(a, b, c, 0, 0, 0);
  }

  public long call(long a, long b, long c, long d) {
    return call(a, b, c, d, 0, 0);
  }

  public long call(long a, long b, long c, long d, long e, long f) {
    try {
      return (long) WORDS.invokeExact(address, a, b, c, d, e, f);
    } catch (Throwable thrown) {
      throw failed(thrown);
    }
  }

  public long call(long a, long b, long c, long d, long e, long f, long g, long h) {
    return call(a, b, c, d, e, f, g, h, 0);
  }

  public long call(long a, long b, long c, long d, long e, long f, long g, long h, long i) {
    try {
      return (long) NINE_WORDS.invokeExact(address, a, b, c, d, e, f, g, h, i);
    } catch (Throwable thrown) {
      throw failed(thrown);
    }
  }

  /** A cheaper call, for a brief function that never calls back into Java, even to allocate. */
  public long callLeaf(long a, long b) {
    return callLeaf(a, b, 0);
  }

  public long callLeaf(long a, long b, long c) {
    try {
      return (long) LEAF.invokeExact(address, a, b, c);
    } catch (Throwable thrown) {
      throw failed(thrown);
    }
  }

  public long callVariadic(long a, long b, long c, long d) {
    return callVariadic(a, b, c, d, 0);
  }

  public long callVariadic(long a, long b, long c, long d, long e) {
    try {
      return (long) VARIADIC.invokeExact(address, a, b, c, d, e);
    } catch (Throwable thrown) {
      throw failed(thrown);
    }
  }

  public long callWithDouble(long a, long b, double c) {
    try {
      return (long) TAKES_DOUBLE.invokeExact(address, a, b, c);
    } catch (Throwable thrown) {
      throw failed(thrown);
    }
  }

  public double callForDouble(long a, long b) {
    try {
      return (double) GIVES_DOUBLE.invokeExact(address, a, b);
    } catch (Throwable thrown) {
      throw failed(thrown);
    }
  }

  private static IllegalStateException failed(Throwable thrown) {
    return new IllegalStateException("a native call failed", thrown);
  }
}
