package dev.flotilla.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.flotilla.wire.move.Baton;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What the start of a baton tells an edge about its stream. The rest of a baton is its host's.
 *
 * <p>Each flag is written as a letter and a dot, in the order of these fields. Stored answers hold
 * batons, so that text is a stored format, and only this class knows it.
 *
 * @param hasKeysOff the stream has {@code foreign_keys} off
 * @param isTied the stream has temporary tables or another setting, which tie it to a connection
 * @param holdsLock the stream has the write lock
 * @param isNew an edge has named the stream, and it has no state but these flags
 */
public record BatonFlags(
    Tracking tracking, boolean hasKeysOff, boolean isTied, boolean holdsLock, boolean isNew) {
  /** What a client has been told, if it ends its requests by asking whether it is in autocommit. */
  public enum Tracking {
    /** The client did not ask, or its stream has nothing to lose. */
    NONE(""),
    IN_TRANSACTION(TRACKED_START),
    /** The stream is in no transaction, but has a setting or has changed rows. */
    AUTOCOMMIT(TRACKED_START + "a."),
    /** The transaction has been lost. The other flags are those of its last baton. */
    LOST(TRACKED_START + "lost.");

    private final String text;

    Tracking(String text) {
      this.text = text;
    }
  }

  /** How every baton that {@link #isTracked} starts, for a look at a body that is not parsed. */
  public static final String TRACKED_START = "t.";

  public static final BatonFlags NONE = of(Tracking.NONE);

  /**
   * The baton of a stream that has only read, and that no host knows of. Only an edge that keeps
   * its batons gets this one, and it goes on with none.
   */
  public static final String UNUSED = "unused";

  /** The last of the flags, where an edge of 0.5.0 overlooks it. */
  private static final String FAILED_COMMIT = "c.";

  private static final int NAME_BYTES = 18;
  private static final Pattern LOST_START =
      Pattern.compile("^" + Pattern.quote(Tracking.LOST.text) + "([0-9a-f]{16}\\.)?");

  /** These flags say nothing else. */
  public static BatonFlags of(Tracking tracking) {
    return new BatonFlags(
        tracking,
        /* hasKeysOff= */ false,
        /* isTied= */ false,
        /* holdsLock= */ false,
        /* isNew= */ false);
  }

  public static BatonFlags inAutocommit(boolean hasKeysOff, boolean isTied, boolean isNew) {
    return new BatonFlags(Tracking.AUTOCOMMIT, hasKeysOff, isTied, /* holdsLock= */ false, isNew);
  }

  public static BatonFlags in(String baton) {
    return baton.indexOf('.') < 0
        ? NONE
        : new BatonFlags(
            trackingIn(baton),
            has(baton, "k."),
            has(baton, "s."),
            has(baton, "w."),
            has(baton, "n."));
  }

  public boolean isTracked() {
    return tracking != Tracking.NONE;
  }

  public boolean isInAutocommit() {
    return tracking == Tracking.AUTOCOMMIT;
  }

  public boolean isLost() {
    return tracking == Tracking.LOST;
  }

  /** The baton with these flags. */
  public String baton(Baton hostPart) {
    return before(Base64.getUrlEncoder().withoutPadding().encodeToString(hostPart.toByteArray()));
  }

  /** A baton that no stream has. A client would take no baton as leave to go on in a new stream. */
  public String deadBaton() {
    return before("expired");
  }

  /**
   * The baton of a stream that its host has ended for a setting's sake. As with a tied one, the
   * news outlasts a {@code ROLLBACK}.
   */
  public static String ofEndedStream(boolean isTracked, boolean inTransaction) {
    Tracking tracking = inTransaction ? Tracking.IN_TRANSACTION : Tracking.AUTOCOMMIT;
    return new BatonFlags(
            isTracked ? tracking : Tracking.NONE,
            /* hasKeysOff= */ false,
            /* isTied= */ true,
            /* holdsLock= */ false,
            /* isNew= */ false)
        .deadBaton();
  }

  /** The baton of a transaction that has been lost. */
  public static String lost(String lastBaton) {
    return Tracking.LOST.text + lastBaton;
  }

  /** The same, with the 64-bit hash of the request that may have committed it. */
  public static String lostTo(HashCode request, String lastBaton) {
    return lost(request + "." + lastBaton);
  }

  /** Whether a repeat of the request that it names may yet find its transaction committed. */
  public static boolean namesRequest(String baton) {
    Matcher start = LOST_START.matcher(baton);
    return start.lookingAt() && start.group(1) != null;
  }

  public static boolean names(String baton, HashCode request) {
    return baton.startsWith(lostTo(request, ""));
  }

  /** What follows a lost transaction's baton once its {@code COMMIT} has failed. */
  public static String afterFailedCommit(String baton) {
    return in(baton).isLost() && !has(baton, FAILED_COMMIT)
        ? new StringBuilder(baton).insert(baton.lastIndexOf('.') + 1, FAILED_COMMIT).toString()
        : baton;
  }

  /** Its transaction has ended, and it goes on as {@link #afterRollback}, with or without one. */
  public static boolean isAfterFailedCommit(String baton) {
    return baton.startsWith(Tracking.LOST.text) && has(baton, FAILED_COMMIT);
  }

  /** Whether its transaction is lost, but may still hold the lock at its host. */
  public static boolean awaitsEnd(String baton) {
    return in(baton).isLost() && (!isAfterFailedCommit(baton) || namesRequest(baton));
  }

  /** The baton that the host last gave, whether or not its transaction has been lost since. */
  public static String original(String baton) {
    return LOST_START.matcher(baton.replace("." + FAILED_COMMIT, ".")).replaceFirst("");
  }

  /**
   * What goes on once a lost transaction is rolled back, or a request outside one is refused. It
   * never drops a setting in silence, and keeps the last rowid and the counts of changes.
   */
  public static String afterRollback(String baton) {
    if (isAfterFailedCommit(baton) && in(original(baton)).isInAutocommit()) {
      return original(baton); // Its host has rolled the transaction back, and kept the stream.
    }
    BatonFlags flags = in(baton);
    if (flags.isTied) {
      return inAutocommit(/* hasKeysOff= */ false, /* isTied= */ true, /* isNew= */ false)
          .deadBaton();
    }
    // The refused request may have written, and so have spent the old name.
    ByteString name =
        ByteString.copyFrom(Hashing.sha256().hashString(baton, UTF_8).asBytes(), 0, NAME_BYTES);
    Baton.Builder next = Baton.newBuilder().setSecret(name);
    Baton last = parse(baton);
    if (last.hasBequest() || (flags.isInAutocommit() && last.hasState())) {
      next.setDatabase(last.getDatabase());
      next.setState(last.hasBequest() ? last.getBequest() : last.getState());
    }
    return next.hasState() || flags.hasKeysOff
        ? inAutocommit(flags.hasKeysOff, /* isTied= */ false, /* isNew= */ !next.hasState())
            .baton(next.build())
        : "";
  }

  /** Whether its stream has {@code foreign_keys} off, even if no flag says so. */
  public static boolean carriesKeysOff(String baton) {
    return in(baton).hasKeysOff()
        || parse(baton).getState().getForeignKeysOff()
        || parse(baton).getBesideStoredSql().getForeignKeysOff();
  }

  /** The host's part of the baton, which is empty if it is forged. */
  public static Baton parse(String baton) {
    try {
      return Baton.parseFrom(
          Base64.getUrlDecoder().decode(baton.substring(baton.lastIndexOf('.') + 1)));
    } catch (IllegalArgumentException | InvalidProtocolBufferException forged) {
      return Baton.getDefaultInstance();
    }
  }

  private static Tracking trackingIn(String baton) {
    if (baton.startsWith(Tracking.LOST.text)) {
      return Tracking.LOST;
    }
    if (baton.startsWith(Tracking.AUTOCOMMIT.text)) {
      return Tracking.AUTOCOMMIT;
    }
    return baton.startsWith(Tracking.IN_TRANSACTION.text) ? Tracking.IN_TRANSACTION : Tracking.NONE;
  }

  private static boolean has(String baton, String flag) {
    int at = baton.indexOf(flag);
    while (at > 0 && baton.charAt(at - 1) != '.') {
      at = baton.indexOf(flag, at + 1);
    }
    return at >= 0;
  }

  private String before(String hostPart) {
    return tracking.text
        + (hasKeysOff ? "k." : "")
        + (isTied ? "s." : "")
        + (holdsLock ? "w." : "")
        + (isNew ? "n." : "")
        + hostPart;
  }
}
