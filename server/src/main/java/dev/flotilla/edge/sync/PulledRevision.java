package dev.flotilla.edge.sync;

import com.google.common.base.Splitter;
import com.google.common.io.BaseEncoding;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.flotilla.change.ContentIds;
import dev.flotilla.wire.change.ContentId;
import dev.flotilla.wire.sync.Puller;
import java.util.List;

/** The text that Turso's sync engine gets with each pull, and brings back with the next. */
public record PulledRevision(ContentId content, Puller puller) {
  private static final BaseEncoding ENCODING = BaseEncoding.base64Url().omitPadding();

  /** Text that is no revision gives one that no database has, so its client starts afresh. */
  public static PulledRevision parse(String text) {
    List<String> parts = Splitter.on('.').limit(2).splitToList(text);
    try {
      return new PulledRevision(
          ContentIds.parse(parts.getFirst()),
          DiscardUnknownFieldsParser.wrap(Puller.parser())
              .parseFrom(ENCODING.decode(parts.size() > 1 ? parts.getLast() : "")));
    } catch (InvalidProtocolBufferException | IllegalArgumentException _) {
      return parse("");
    }
  }

  String format() {
    String rest = ENCODING.encode(puller.toByteArray());
    return ContentIds.format(content) + (rest.isEmpty() ? "" : "." + rest);
  }
}
