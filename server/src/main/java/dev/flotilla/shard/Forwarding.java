package dev.flotilla.shard;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Route;

/** The failures that tell a caller whether, and where, to look further for a database. */
public final class Forwarding {
  private static final String MAY_HAVE_MOVED = "moved?";
  private static final String NOT_AGAIN = "not again";
  private static final String CONTENT_MOVED = "content moved";

  private Forwarding() {}

  /** The answer of a source that has frozen the database. */
  public static Failure to(Route destination) {
    String hint = destination.getShard() + "/" + destination.getSequence();
    return new Failure(Code.MOVED, "the database has moved to another shard", hint);
  }

  /** Where a {@code MOVED} failure sends the caller of {@code route}. */
  public static Route follow(Route route, Failure moved) {
    String hint = moved.hint();
    int slash = hint.indexOf('/');
    return route.toBuilder()
        .setShard(Integer.parseInt(hint.substring(0, slash)))
        .setSequence(Long.parseLong(hint.substring(slash + 1)))
        .build();
  }

  /** The answer of a shard that no longer knows which of the two it was. The catalog does. */
  public static Failure deletedOrMoved() {
    return new Failure(Code.NOT_FOUND, "the database does not exist", MAY_HAVE_MOVED);
  }

  /** A refusal of a request that did reach its database, and must not be sent to it again. */
  public static Failure notAgain(String message) {
    return new Failure(Code.UNAVAILABLE, message, NOT_AGAIN);
  }

  /** A refusal of a restore whose content must be looked for again. Its target is where it was. */
  public static Failure contentMoved() {
    return new Failure(Code.UNAVAILABLE, "the content to restore keeps moving", CONTENT_MOVED);
  }

  public static boolean hasContentMoved(Failure failure) {
    return failure.code() == Code.UNAVAILABLE && failure.hint().equals(CONTENT_MOVED);
  }

  /** Whether a route could not be tried, so that the request may be sent once more. */
  public static boolean isOutOfReach(Failure failure) {
    return failure.code() == Code.UNAVAILABLE
        && !failure.hint().equals(NOT_AGAIN)
        && !hasContentMoved(failure);
  }

  /** Whether the database may answer at another route than the one that gave this failure. */
  public static boolean mayBeElsewhere(Failure failure) {
    return switch (failure.code()) {
      case MOVED -> true;
      case UNAVAILABLE -> isOutOfReach(failure);
      case NOT_FOUND -> failure.hint().equals(MAY_HAVE_MOVED);
      default -> false;
    };
  }
}
