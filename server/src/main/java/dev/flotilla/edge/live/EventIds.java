package dev.flotilla.edge.live;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import dev.flotilla.change.ContentIds;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.wire.change.ContentId;
import dev.flotilla.wire.shard.Grant;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The ids of events. A token for tables gets a new disguise for each, since a content id would tell
 * it of commits to other tables. Thread-safe.
 */
public final class EventIds {

  private static final Pattern DISGUISED = Pattern.compile("([0-9a-f]{16})".repeat(3));

  private final NodeContext context;
  private final HashFunction masks;

  /** An edge with another secret takes our ids for a content that the database never had. */
  public EventIds(NodeContext context, String secret) {
    this.context = context;
    this.masks = Hashing.hmacSha256(("event ids " + secret).getBytes(UTF_8));
  }

  public ContentId parse(String text) {
    Matcher parts = DISGUISED.matcher(text);
    if (!parts.matches()) {
      return ContentIds.parse(text);
    }
    return masked(
        HexFormat.fromHexDigitsToLong(parts.group(1)),
        HexFormat.fromHexDigitsToLong(parts.group(2)),
        HexFormat.fromHexDigitsToLong(parts.group(3)));
  }

  String format(ContentId content, Grant grant) {
    if (!grant.hasTableRules()) {
      return ContentIds.format(content);
    }
    long nonce = context.random().nextLong();
    ContentId hidden = masked(nonce, content.getVersion(), content.getCheck());
    HexFormat hex = HexFormat.of();
    return hex.toHexDigits(nonce)
        + hex.toHexDigits(hidden.getVersion())
        + hex.toHexDigits(hidden.getCheck());
  }

  /** The masking undoes itself. */
  private ContentId masked(long nonce, long version, long check) {
    ByteBuffer mask = ByteBuffer.wrap(masks.hashLong(nonce).asBytes());
    return ContentId.newBuilder()
        .setVersion(version ^ mask.getLong())
        .setCheck(check ^ mask.getLong())
        .build();
  }
}
