package dev.flotilla.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.flotilla.runtime.Libc;
import dev.flotilla.runtime.SqlThread;
import java.io.BufferedReader;
import java.io.FileReader;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Ends the process when native code crashes. The JVM would write a long report first, with every
 * other thread running on. So its report goes into a pipe, of which only the first lines are read:
 * they name the thread, and so the database whose SQL crashed.
 */
public final class Crashes {
  /** The descriptor that {@code -XX:ErrorFile} names in {@code node-jvm.options}. */
  private static final int REPORT = 200;

  private static final Pattern THREAD = Pattern.compile("pid=\\d+, tid=(\\d+)");

  /** As if the JVM had aborted. */
  private static final int EXIT_STATUS = 134;

  private static final MethodHandle PIPE =
      Libc.function("pipe", FunctionDescriptor.of(JAVA_INT, ValueLayout.ADDRESS));
  private static final MethodHandle DUP2 =
      Libc.function("dup2", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));

  /** The JVM's own way out waits for the threads that are in native code. */
  private static final MethodHandle EXIT =
      Libc.function("_exit", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private static final MethodHandle SIGACTION =
      Libc.function(
          "sigaction",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, ValueLayout.ADDRESS, ValueLayout.ADDRESS));
  private static final MethodHandle FCNTL =
      Libc.function(
          "fcntl",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
          Linker.Option.firstVariadicArg(2));

  private static final int SIGABRT = 6;
  private static final int SIGSEGV = 11;
  private static final int F_SETPIPE_SZ = 1031;

  /** More than a {@code struct sigaction} takes on any machine. */
  private static final int SIGACTION_BYTES = 256;

  /** Room for a whole report, so that the JVM can finish it and exit if the reader is stuck. */
  private static final int PIPE_BYTES = 1 << 20;

  private static volatile Consumer<SqlThread.Subject> blame = _ -> {};

  private Crashes() {}

  /** Call it once, before the process has opened many files. */
  public static void watch() throws IOException {
    String path = "/proc/self/fd/" + REPORT;
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment ends = arena.allocate(JAVA_INT, 2);
      if (Libc.call(PIPE, ends) != 0 || Libc.call(DUP2, ends.get(JAVA_INT, 0), REPORT) < 0) {
        throw new IOException("cannot make a pipe at " + path);
      }
      if (Libc.call(FCNTL, REPORT, F_SETPIPE_SZ, PIPE_BYTES) >= 0) {
        reportAbortsToo(arena);
      }
    }
    BufferedReader report = new BufferedReader(new FileReader(path, ISO_8859_1));
    Thread.ofPlatform().name("crashes").daemon().start(() -> await(report));
  }

  /**
   * The C library aborts when it finds its stack or heap damaged, and the JVM has no handler for
   * that. The one that it has for a bad address reports any signal that it does not expect.
   */
  private static void reportAbortsToo(Arena arena) throws IOException {
    MemorySegment action = arena.allocate(SIGACTION_BYTES, Long.BYTES);
    if (Libc.call(SIGACTION, SIGSEGV, MemorySegment.NULL, action) != 0
        || Libc.call(SIGACTION, SIGABRT, action, MemorySegment.NULL) != 0) {
      throw new IOException("cannot handle SIGABRT");
    }
  }

  /** The action is the last thing that the process does, and can count on no other thread. */
  static void onSqlCrash(Consumer<SqlThread.Subject> action) {
    blame = action;
  }

  private static void await(BufferedReader report) {
    Matcher thread =
        report.lines().map(THREAD::matcher).filter(Matcher::find).findFirst().orElseThrow();
    try {
      SqlThread.stopAll();
      SqlThread.Subject database = SqlThread.subjectOf(Integer.parseInt(thread.group(1)));
      if (database != null) {
        blame.accept(database);
      }
    } finally {
      Libc.call(EXIT, EXIT_STATUS);
    }
  }
}
