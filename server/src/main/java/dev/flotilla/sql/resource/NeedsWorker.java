package dev.flotilla.sql.resource;

/** Ends a brief turn, because what comes next could sleep or take long. No client ever sees it. */
public final class NeedsWorker extends RuntimeException {
  @SuppressWarnings("StaticAssignmentOfThrowable") // It has no stack trace, and no state.
  public static final NeedsWorker INSTANCE = new NeedsWorker();

  private NeedsWorker() {
    super(null, null, false, false);
  }
}
