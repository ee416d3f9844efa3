package dev.flotilla.protocol;

/** The starts of batons that mean something to an edge. The rest of a baton is its host's. */
public final class BatonMarks {
  /** The stream is in a transaction, and its last request ended by asking about that. */
  public static final String TRACKED = "t.";

  /** Such a transaction has been lost. Its last baton follows. */
  public static final String LOST = TRACKED + "lost.";

  /** The stream has the write lock. It comes after any other mark. */
  public static final String WRITING = "w.";

  private BatonMarks() {}
}
