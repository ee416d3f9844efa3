package dev.flotilla.sim;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxy;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import java.util.List;
import org.slf4j.LoggerFactory;

/** Brings to light the exceptions that a simulated node has only logged as errors. */
final class Bugs extends UnsynchronizedAppenderBase<ILoggingEvent> {
  /** Ends a collection. */
  interface Scope extends AutoCloseable {
    @Override
    void close();
  }

  private static final ThreadLocal<List<Throwable>> FOUND = new ThreadLocal<>();

  static {
    Logger root = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
    Bugs appender = new Bugs();
    appender.setContext(root.getLoggerContext());
    appender.start();
    root.addAppender(appender);
  }

  private Bugs() {}

  /** Adds this thread's bugs to {@code found} until the scope is closed. */
  static Scope collectInto(List<Throwable> found) {
    List<Throwable> outer = FOUND.get();
    FOUND.set(found);
    return () -> FOUND.set(outer);
  }

  @Override
  protected void append(ILoggingEvent event) {
    if (FOUND.get() != null
        && event.getLevel() == Level.ERROR
        && event.getThrowableProxy() instanceof ThrowableProxy proxy) {
      FOUND.get().add(proxy.getThrowable());
    }
  }
}
