package dev.flotilla.host.leader;

import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.List;

/** Divides idle streams among the messages that take them to another leader. */
public final class StreamParts {
  /** A part is larger only if it has one stream. */
  private static final int PART_BYTES = 4 << 20;

  private StreamParts() {}

  public static <T extends MessageLite> List<List<T>> of(List<T> streams) {
    List<List<T>> parts = new ArrayList<>();
    long bytes = 0;
    for (T stream : streams) {
      if (parts.isEmpty() || bytes + stream.getSerializedSize() > PART_BYTES) {
        parts.add(new ArrayList<>());
        bytes = 0;
      }
      parts.getLast().add(stream);
      bytes += stream.getSerializedSize();
    }
    return parts;
  }
}
