package dev.flotilla.sim;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import com.google.common.collect.ImmutableList;
import org.slf4j.LoggerFactory;

/** Sets what a program that runs worlds prints. Logged errors fail a run either way. */
public final class Logs {
  private static final Logger ROOT = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);

  private Logs() {}

  public static void hide() {
    ROOT.setLevel(Level.ERROR);
    for (var appender : ImmutableList.copyOf(ROOT.iteratorForAppenders())) {
      if (!(appender instanceof Bugs.LoggedErrors)) {
        ROOT.detachAppender(appender);
      }
    }
  }

  /** Prints Flotilla's logs, each line with its virtual time and its node. */
  public static void show(Level level) {
    hide();
    ROOT.getLoggerContext().getLogger("dev.flotilla").setLevel(level);
    AppenderBase<ILoggingEvent> console =
        new AppenderBase<>() {
          @Override
          protected void append(ILoggingEvent event) {
            System.out.println(World.describeLatest() + ": " + event.getFormattedMessage());
          }
        };
    console.setContext(ROOT.getLoggerContext());
    console.start();
    ROOT.addAppender(console);
  }
}
