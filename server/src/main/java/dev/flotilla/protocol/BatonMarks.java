package dev.flotilla.protocol;

/** The starts of batons that mean something to an edge. The rest of a baton is its host's. */
public final class BatonMarks {
  /** The stream is in a transaction, and its last request ended by asking about that. */
  public static final String TRACKED = "t.";

  /** Such a transaction has been lost. Its last baton follows. */
  public static final String LOST = TRACKED + "lost.";

  /** A transaction's stream has {@code foreign_keys} off. */
  public static final String KEYS_OFF = "k.";

  /** A transaction's stream has temporary tables or another setting. */
  public static final String TIED = "s.";

  /** A new stream with {@code foreign_keys} off. Another baton's host part follows, as its name. */
  public static final String NEW_WITH_KEYS_OFF = "n.";

  /** No stream has it. A client would take no baton as leave to go on in a new stream. */
  public static final String DEAD = "expired";

  /** The stream has the write lock. It comes after any other mark. */
  public static final String WRITING = "w.";

  private BatonMarks() {}

  public static boolean has(String baton, String mark) {
    return ("." + baton).contains("." + mark);
  }

  public static String hostPart(String baton) {
    return baton.substring(baton.lastIndexOf('.') + 1);
  }

  /** What goes on once a lost transaction is rolled back. It never drops a setting in silence. */
  public static String afterRollback(String baton) {
    if (has(baton, TIED)) {
      return DEAD;
    }
    return has(baton, KEYS_OFF) ? NEW_WITH_KEYS_OFF + hostPart(baton) : "";
  }
}
