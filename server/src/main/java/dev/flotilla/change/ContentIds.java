package dev.flotilla.change;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.change.ContentId;
import dev.flotilla.wire.pages.Revision;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Makes the names by which listeners and embedded replicas say what they have seen.
 *
 * <p>A version alone would not do: a later database of the same name counts from zero again, and a
 * shard that has been overridden or restored uses versions a second time. So an id also has a hash
 * of the database's id, of the shard's last such loss, and of the commit's time. A failover changes
 * none of these, nor does a move between shards that have never lost anything.
 */
public final class ContentIds {
  private static final Pattern TEXT = Pattern.compile("(\\d{1,18})-([0-9a-f]{16})");

  private ContentIds() {}

  public static ContentId of(Route database, long wholeSinceEra, Revision revision) {
    return of(database, wholeSinceEra, revision.getVersion(), revision.getTimeMillis());
  }

  /** {@code wholeSinceEra} is the era that the shard's last override or restore began. */
  public static ContentId of(Route database, long wholeSinceEra, long version, long timeMillis) {
    long check =
        Hashing.farmHashFingerprint64()
            .newHasher()
            .putString(database.getId(), UTF_8)
            .putLong(wholeSinceEra)
            .putLong(version)
            .putLong(timeMillis)
            .hash()
            .asLong();
    return ContentId.newBuilder().setVersion(version).setCheck(check).build();
  }

  public static String format(ContentId id) {
    return id.getVersion() + "-" + HexFormat.of().toHexDigits(id.getCheck());
  }

  /** Text that is no id gives one that no database has, so its client starts afresh. */
  public static ContentId parse(String text) {
    Matcher parts = TEXT.matcher(text);
    return parts.matches()
        ? ContentId.newBuilder()
            .setVersion(Long.parseLong(parts.group(1)))
            .setCheck(HexFormat.fromHexDigitsToLong(parts.group(2)))
            .build()
        : ContentId.getDefaultInstance();
  }
}
