package dev.flotilla.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.Console;
import java.util.Optional;

/** Asks before something that cannot be undone. */
final class Prompt {
  private Prompt() {}

  static Optional<Console> terminal() {
    return Optional.ofNullable(System.console()).filter(Console::isTerminal);
  }

  /** Throws unless a person at a terminal types {@code word}. */
  static void confirm(String warning, String word) {
    checkArgument(terminal().isPresent(), "%s Pass --yes to go ahead.", warning);
    String typed = terminal().orElseThrow().readLine("%s%nType %s to go ahead: ", warning, word);
    checkArgument(typed != null && typed.strip().equals(word), "nothing was changed");
  }
}
