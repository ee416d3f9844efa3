package dev.flotilla.backup.upload;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.flotilla.wire.backup.Part;
import java.util.function.Consumer;

/**
 * Cuts a shard's keys into parts. The keys themselves decide where, so a change moves only the cuts
 * beside it, and the other parts come out as they did before.
 *
 * <p>A <i>group</i> is the keys that start alike, such as one database's pages. A large group ends
 * a part, and a small one does by a chance that grows with its size.
 */
final class PartCutter {
  /** A shard's number and a tag. */
  private static final int KIND_BYTES = Integer.BYTES + 1;

  private static final int GROUP_BYTES = KIND_BYTES + Long.BYTES;

  /** No part is much larger than this many times the mean. */
  private static final int MAX_MEANS = 4;

  private final UploadSizes sizes;
  private final Consumer<Part> sink;
  private Part.Builder part = Part.newBuilder();
  private ByteString group = ByteString.EMPTY;
  private long groupBytes;
  private long partBytes;

  PartCutter(UploadSizes sizes, Consumer<Part> sink) {
    this.sizes = sizes;
    this.sink = sink;
  }

  /** Takes the keys in order. */
  void add(ByteString key, ByteString value) {
    int bytes = key.size() + value.size();
    ByteString next = start(key, GROUP_BYTES);
    if (!next.equals(group)) {
      if (!start(next, KIND_BYTES).equals(start(group, KIND_BYTES))
          || isChosen(group, groupBytes, sizes.sharedPartBytes())) {
        cut();
      }
      group = next;
      groupBytes = 0;
    }
    part.addKeys(key).addValues(value);
    groupBytes += bytes;
    partBytes += bytes;
    if (isChosen(key, bytes, sizes.partBytes())
        || partBytes >= (long) MAX_MEANS * sizes.partBytes()) {
      cut();
    }
  }

  /** Call it after the last key too. */
  void cut() {
    if (part.getKeysCount() > 0) {
      sink.accept(part.build());
      part = Part.newBuilder();
      partBytes = 0;
    }
  }

  private static boolean isChosen(ByteString key, long bytes, int meanBytes) {
    long hash = Hashing.farmHashFingerprint64().hashBytes(key.toByteArray()).asLong();
    return Math.floorMod(hash, meanBytes) < bytes;
  }

  private static ByteString start(ByteString key, int bytes) {
    return key.substring(0, Math.min(bytes, key.size()));
  }
}
