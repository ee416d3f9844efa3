package dev.flotilla.sim;

import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxy;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import com.google.common.base.VerifyException;
import dev.flotilla.runtime.Failure;
import java.io.UncheckedIOException;
import java.lang.Thread.UncaughtExceptionHandler;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import net.bytebuddy.ByteBuddy;
import net.bytebuddy.agent.ByteBuddyAgent;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.dynamic.loading.ClassReloadingStrategy;
import org.slf4j.LoggerFactory;

/**
 * Brings to light the exceptions that would not stop a node: those that it only logs as errors, and
 * those that a {@link CompletableFuture} catches from a callback and that nobody may ever look at.
 *
 * <p>The JDK has no hook for the second kind, so two of its methods are instrumented. They cannot
 * see this class, and reach it as the thread's handler of uncaught exceptions.
 */
final class Bugs implements UncaughtExceptionHandler, Consumer<Throwable>, AutoCloseable {
  static {
    Logger root = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
    LoggedErrors appender = new LoggedErrors();
    appender.setContext(root.getLoggerContext());
    appender.start();
    root.addAppender(appender);

    ByteBuddyAgent.install();
    intercept(CompletableFuture.class, "encodeThrowable");
    // Where whenComplete puts a callback's exception if the future had already failed.
    intercept(Throwable.class, "addSuppressed");
  }

  private final UncaughtExceptionHandler outer;
  private final List<Throwable> found;

  private Bugs(List<Throwable> found) {
    this.outer = Thread.currentThread().getUncaughtExceptionHandler();
    this.found = found;
  }

  /** Adds this thread's bugs to {@code found} until it is closed. */
  static Bugs collectInto(List<Throwable> found) {
    Bugs bugs = new Bugs(found);
    Thread.currentThread().setUncaughtExceptionHandler(bugs);
    return bugs;
  }

  /** Takes what a future caught. Exceptions of Flotilla's own types are how it reports failure. */
  @Override
  public void accept(Throwable thrown) {
    switch (thrown) {
      case CompletionException _, CancellationException _, UncheckedIOException _ -> {}
      case Error _, VerifyException _ -> found.add(thrown);
      case RuntimeException _ when thrown.getClass().getName().startsWith("java.") ->
          found.add(thrown);
      default -> {}
    }
  }

  @Override
  public void uncaughtException(Thread thread, Throwable thrown) {
    outer.uncaughtException(thread, thrown);
  }

  @Override
  public void close() {
    Thread.currentThread().setUncaughtExceptionHandler(outer);
  }

  private static void intercept(Class<?> type, String method) {
    new ByteBuddy()
        .redefine(type)
        .visit(Advice.to(Interceptor.class).on(named(method).and(takesArguments(Throwable.class))))
        .make()
        .load(type.getClassLoader(), ClassReloadingStrategy.fromInstalledAgent());
  }

  private static final class Interceptor {
    @Advice.OnMethodEnter
    @SuppressWarnings("unchecked") // Only Bugs is both a handler and a consumer.
    static void onCaught(@Advice.Argument(0) Throwable thrown) {
      if (Thread.currentThread().getUncaughtExceptionHandler() instanceof Consumer<?> bugs) {
        ((Consumer<Throwable>) bugs).accept(thrown);
      }
    }
  }

  static final class LoggedErrors extends UnsynchronizedAppenderBase<ILoggingEvent> {
    @Override
    protected void append(ILoggingEvent event) {
      if (Thread.currentThread().getUncaughtExceptionHandler() instanceof Bugs bugs
          && event.getLevel() == Level.ERROR
          && event.getThrowableProxy() instanceof ThrowableProxy proxy
          && !(proxy.getThrowable() instanceof Failure)) {
        bugs.found.add(proxy.getThrowable());
      }
    }
  }
}
