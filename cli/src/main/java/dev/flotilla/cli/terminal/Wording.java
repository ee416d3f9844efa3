package dev.flotilla.cli.terminal;

import dev.flotilla.client.Reply;

/** The phrases that several commands print. */
public final class Wording {
  public static final String EXAMPLES = "%nExamples:%n";
  public static final String OUTCOME_UNKNOWN =
      "\nThe outcome is unknown: it may have been applied.";

  private Wording() {}

  /** A failed call's message, and what it means for trying again. */
  public static String explain(Reply<?> reply) {
    if (reply.unknown()) {
      return reply.message() + OUTCOME_UNKNOWN;
    }
    boolean busy = reply.status() == 429 || reply.status() == 503;
    return reply.message() + (busy ? "\nNothing was applied, so it is safe to try again." : "");
  }
}
