package dev.flotilla.sql.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;

/**
 * How a replica tells us more in a {@link Push} than its client would. Each pull prepares it for
 * that. docs/internals/sync.md explains it.
 */
public final class PushCodes {
  /** A change's number has its database's tag above these bits. */
  public static final int CHANGE_BITS = 32;

  /** Above these bits, a count of pulls has how many applied changes the replica has let go of. */
  public static final int PULL_BITS = 24;

  /** Only replicas have this table. A row with a table's tag tells of {@link NotedUpserts}. */
  public static final String NOTES = "turso_sync_note";

  /** The tag of a note that parts replayed changes from later ones, which may be just like them. */
  public static final int END_OF_REPLAY = 0;

  /** The tag of a note before an insert, whose own REPLACE has made none of the earlier deletes. */
  public static final int END_OF_DELETES = 1;

  /** No database has this tag. A replica that no pull has prepared has the tag 0. */
  public static final int NO_DATABASE = 1;

  /** JavaScript can then read a change's number. */
  private static final int TAGS = 1 << 21;

  private PushCodes() {}

  public static int databaseTag(String id) {
    return NO_DATABASE + 1 + Math.floorMod(nameTag(id), TAGS - NO_DATABASE - 1);
  }

  public static int nameTag(String name) {
    return Hashing.murmur3_32_fixed().hashString(Ascii.toLowerCase(name), UTF_8).asInt();
  }

  /** In a list of {@link AppliedChanges}, a new row's rowid comes between this and a space. */
  public static String beforeRowid(String table) {
    return ":" + Integer.toHexString(nameTag(table)) + ":";
  }

  public static char columnTag(String name) {
    return (char) nameTag(name);
  }

  /** How the word ends, in such a list, for a change that adds or drops a column. */
  public static String ofColumn(String table, char columnTag) {
    return beforeRowid(table) + "#" + (int) columnTag;
  }
}
