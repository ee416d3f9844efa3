package dev.flotilla.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.flotilla.wire.move.Baton;
import java.util.Base64;

/** The starts of batons that mean something to an edge. The rest of a baton is its host's. */
public final class BatonMarks {
  /**
   * The stream is in a transaction or has a setting or has changed rows, and its last request ended
   * by asking whether it is in autocommit.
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

  /**
   * The stream has only read, and no host knows of it. Only an edge that keeps its batons gets this
   * one, and it goes on with none.
   */
  public static final String UNUSED = "unused";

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
   * never drops a setting in silence, and keeps the last rowid and the counts of changes.
   */
  public static String afterRollback(String baton) {
    if (has(baton, TIED)) {
      return AUTOCOMMIT + TIED + DEAD;
    }
    // The refused request may have written, and so have spent the old name.
    ByteString name =
        ByteString.copyFrom(Hashing.sha256().hashString(baton, UTF_8).asBytes(), 0, NAME_BYTES);
    Baton.Builder next = Baton.newBuilder().setSecret(name);
    Baton last = parse(baton);
    if (last.hasBequest() || (baton.startsWith(AUTOCOMMIT) && last.hasState())) {
      next.setDatabase(last.getDatabase());
      next.setState(last.hasBequest() ? last.getBequest() : last.getState());
      return AUTOCOMMIT + (has(baton, KEYS_OFF) ? KEYS_OFF : "") + encode(next.build());
    }
    return has(baton, KEYS_OFF) ? NEW_WITH_KEYS_OFF + encode(next.build()) : "";
  }

  public static String encode(Baton hostPart) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(hostPart.toByteArray());
  }

  /** Its host's part, which is empty if it is forged. */
  public static Baton parse(String baton) {
    try {
      return Baton.parseFrom(Base64.getUrlDecoder().decode(hostPart(baton)));
    } catch (IllegalArgumentException | InvalidProtocolBufferException forged) {
      return Baton.getDefaultInstance();
    }
  }
}
