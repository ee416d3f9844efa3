package dev.flotilla.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.Console;

/** Asks before something that cannot be undone. */
final class Prompt {
  private Prompt() {}

  static boolean isInteractive() {
    Console console = System.console();
    return console != null && console.isTerminal();
  }

  /** Throws unless a person at a terminal types {@code word}. */
  static void confirm(String warning, String word) {
    checkArgument(isInteractive(), "%s Pass --yes to go ahead.", warning);
    String typed = System.console().readLine("%s%nType %s to go ahead: ", warning, word);
    checkArgument(typed != null && typed.strip().equals(word), "nothing was changed");
  }
}
