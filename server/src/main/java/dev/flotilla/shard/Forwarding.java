package dev.flotilla.shard;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Redirect;
import dev.flotilla.runtime.Redirect.Advice;
import dev.flotilla.wire.catalog.Route;

/** The failures that tell a caller whether, and where, to look further for a database. */
public final class Forwarding {
  private Forwarding() {}

  /** The answer of a source that has frozen the database. */
  public static Failure to(Route destination) {
    return Code.MOVED.because(
        "the database has moved to another shard",
        new Redirect.ToDatabase(destination.getShard(), destination.getSequence()));
  }

  /** Where a {@code MOVED} failure sends the caller of {@code route}. */
  public static Route follow(Route route, Failure moved) {
    Redirect.ToDatabase to = (Redirect.ToDatabase) moved.redirect();
    return route.toBuilder().setShard(to.shard()).setSequence(to.sequence()).build();
  }

  /** The answer of a shard that no longer knows which of the two it was. The catalog does. */
  public static Failure deletedOrMoved() {
    return Code.NOT_FOUND.because("the database does not exist", Advice.ASK_CATALOG);
  }

  /** A refusal of a request that did reach its database, and must not be sent to it again. */
  public static Failure notAgain(String message) {
    return Code.UNAVAILABLE.because(message, Advice.DO_NOT_RESEND);
  }

  /** A refusal of a restore whose content must be looked for again. Its target is where it was. */
  public static Failure contentMoved() {
    return Code.UNAVAILABLE.because(
        "the content to restore keeps moving", Advice.FIND_CONTENT_AGAIN);
  }

  public static boolean hasContentMoved(Failure failure) {
    return failure.redirect() == Advice.FIND_CONTENT_AGAIN;
  }

  /** The answer of a shard that was founded anew, or restored, without the database. */
  public static Failure lost() {
    return Code.UNAVAILABLE.because(
        "the database's shard has lost its data; delete it to use its name again", Advice.LOST);
  }

  public static boolean isLost(Failure failure) {
    return failure.redirect() == Advice.LOST;
  }

  /** Whether a route could not be tried, so that the request may be sent once more. */
  public static boolean isOutOfReach(Failure failure) {
    return failure.code() == Code.UNAVAILABLE
        && (failure.redirect() == Advice.NONE || isLost(failure));
  }

  /** Whether the database may answer at another route than the one that gave this failure. */
  public static boolean mayBeElsewhere(Failure failure) {
    return switch (failure.code()) {
      case MOVED -> true;
      case UNAVAILABLE -> isOutOfReach(failure);
      case NOT_FOUND -> failure.redirect() == Advice.ASK_CATALOG;
      default -> false;
    };
  }
}
