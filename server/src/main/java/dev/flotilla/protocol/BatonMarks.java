package dev.flotilla.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.flotilla.wire.move.Baton;
import java.util.Base64;

/** The starts of batons that mean something to an edge. The rest of a baton is its host's. */
public final class BatonMarks {
  /**
   * The stream is in a transaction or has a setting, and its last request ended by asking whether
   * it is in autocommit.
   */
  public static final String TRACKED = "t.";

  /** Such a stream is in no transaction. */
  public static final String AUTOCOMMIT = TRACKED + "a.";

  /**
   * Such a transaction has been lost. Its last baton follows, perhaps after a keyed request's hash.
   */
  public static final String LOST = TRACKED + "lost.";

  /** The stream has {@code foreign_keys} off. */
  public static final String KEYS_OFF = "k.";

  /** The stream has temporary tables or another setting. */
  public static final String TIED = "s.";

  /** A new stream with {@code foreign_keys} off. Its name follows. */
  public static final String NEW_WITH_KEYS_OFF = AUTOCOMMIT + KEYS_OFF + "n.";

  /** No stream has it. A client would take no baton as leave to go on in a new stream. */
  public static final String DEAD = "expired";

  /** The stream has the write lock. It comes after any other mark. */
  public static final String WRITING = "w.";

  private static final int NAME_BYTES = 18;

  private BatonMarks() {}

  public static boolean has(String baton, String mark) {
    return ("." + baton).contains("." + mark);
  }

  public static String hostPart(String baton) {
    return baton.substring(baton.lastIndexOf('.') + 1);
  }

  /**
   * What goes on once a lost transaction is rolled back, or a request outside one is refused. It
   * never drops a setting in silence.
   */
  public static String afterRollback(String baton) {
    if (has(baton, TIED)) {
      return AUTOCOMMIT + TIED + DEAD;
    }
    return has(baton, KEYS_OFF) ? NEW_WITH_KEYS_OFF + nameAfter(baton) : "";
  }

  /** The refused request may have written, and so have spent the old name. */
  private static String nameAfter(String baton) {
    ByteString name =
        ByteString.copyFrom(Hashing.sha256().hashString(baton, UTF_8).asBytes(), 0, NAME_BYTES);
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(Baton.newBuilder().setSecret(name).build().toByteArray());
  }
}
