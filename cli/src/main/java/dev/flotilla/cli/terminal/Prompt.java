package dev.flotilla.cli.terminal;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.Console;
import java.util.Optional;
import picocli.CommandLine.Option;

/** Asks before something that cannot be undone, unless its option says not to. */
public final class Prompt {
  @Option(
      names = {"-y", "--yes"},
      description = "Don't ask first.")
  private boolean yes;

  public static Optional<Console> terminal() {
    return Optional.ofNullable(System.console()).filter(Console::isTerminal);
  }

  /** Throws unless the option is given, or a person at a terminal types {@code word}. */
  public void confirm(String warning, String word) {
    if (yes) {
      return;
    }
    checkArgument(terminal().isPresent(), "%s Pass --yes to go ahead.", warning);
    String typed = terminal().orElseThrow().readLine("%s%nType %s to go ahead: ", warning, word);
    checkArgument(typed != null && typed.strip().equals(word), "nothing was changed");
  }
}
