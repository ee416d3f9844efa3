package dev.flotilla.storage.log;

import com.google.protobuf.ByteString;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * What one sync writes to the log. It starts at a block, and may run on into later segments.
 *
 * <pre>
 * frame    | CRC-32C: 4 | length: 4 | log id: 8 | position: 8 | sync point: 16 | record ... |
 * record   | PUT | space: 1 | key | value |
 *          | DELETE | space: 1 | key |
 *          | DELETE_RANGE | space: 1 | from | until |
 *          | ENTRIES | shard: 4 | first index: 8 | count: 4 | entry ... |
 * </pre>
 *
 * Keys, values and entries each follow their length, in four bytes. The checksum covers the rest of
 * the frame. The position tells a frame from one that a reused file still holds, and the log's id,
 * which is random, from a tenant's bytes that imitate one.
 */
public final class Frame {
  static final int HEADER_BYTES = 24 + SyncPoint.BYTES;

  private static final int USUAL_BYTES = 4 << 10;
  private static final int KEPT_BYTES = 2 << 20;
  private static final Space[] SPACES = Space.values();

  private static final byte PUT = 1;
  private static final byte DELETE = 2;
  private static final byte DELETE_RANGE = 3;
  private static final byte ENTRIES = 4;

  /** {@code length} includes the header. */
  record Header(int checksum, int length, long logId, long position, SyncPoint point) {
    static Header read(ByteBuffer bytes) {
      return new Header(
          bytes.getInt(),
          bytes.getInt(),
          bytes.getLong(),
          bytes.getLong(),
          new SyncPoint(bytes.getLong(), bytes.getLong()));
    }
  }

  /** Takes the records of a frame. {@code offset} is where a change starts in it. */
  interface Visitor {
    void onChange(int offset, Batch.Change change);

    void onEntries(int shard, long firstIndex, List<ByteString> entries);
  }

  private ByteBuffer bytes = ByteBuffer.allocate(USUAL_BYTES).position(HEADER_BYTES);

  static int checksum(byte[] frame, int length) {
    CRC32C crc = new CRC32C();
    crc.update(frame, Integer.BYTES, length - Integer.BYTES);
    return (int) crc.getValue();
  }

  /** The frame must have passed its checksum. */
  static void read(byte[] frame, Visitor visitor) {
    ByteBuffer in = ByteBuffer.wrap(frame).position(HEADER_BYTES);
    while (in.hasRemaining()) {
      int offset = in.position();
      byte kind = in.get();
      if (kind == ENTRIES) {
        int shard = in.getInt();
        long firstIndex = in.getLong();
        List<ByteString> entries = new ArrayList<>();
        for (int left = in.getInt(); left > 0; left--) {
          entries.add(ByteString.copyFrom(in, in.getInt()));
        }
        visitor.onEntries(shard, firstIndex, entries);
      } else {
        visitor.onChange(offset, readChange(kind, in));
      }
    }
  }

  boolean isEmpty() {
    return length() == HEADER_BYTES;
  }

  int length() {
    return bytes.position();
  }

  void add(Batch.Change change) {
    switch (change) {
      case Batch.Put put -> start(PUT, put.space()).add(put.key()).add(put.value());
      case Batch.Delete delete -> start(DELETE, delete.space()).add(delete.key());
      case Batch.DeleteRange range ->
          start(DELETE_RANGE, range.space()).add(range.from()).add(range.until());
    }
  }

  void add(int shard, long firstIndex, List<ByteString> entries) {
    reserve(17).put(ENTRIES).putInt(shard).putLong(firstIndex).putInt(entries.size());
    for (ByteString entry : entries) {
      entry.copyTo(reserve(Integer.BYTES + entry.size()).putInt(entry.size()));
    }
  }

  /** Fills in the header, and gives the frame's bytes. */
  public ByteBuffer seal(long logId, long position, SyncPoint point) {
    ByteBuffer frame = bytes.slice(0, length());
    frame.putInt(0).putInt(length()).putLong(logId).putLong(position);
    frame.putLong(point.incarnation()).putLong(point.counter());
    return frame.putInt(0, checksum(bytes.array(), length())).rewind();
  }

  void clear() {
    if (bytes.capacity() > KEPT_BYTES) {
      bytes = ByteBuffer.allocate(USUAL_BYTES);
    }
    bytes.position(HEADER_BYTES);
  }

  private static Batch.Change readChange(byte kind, ByteBuffer in) {
    Space space = SPACES[in.get()];
    return switch (kind) {
      case PUT -> new Batch.Put(space, readBytes(in), readBytes(in));
      case DELETE -> new Batch.Delete(space, readBytes(in));
      case DELETE_RANGE -> new Batch.DeleteRange(space, readBytes(in), readBytes(in));
      default -> throw new IllegalStateException("the log has a record of kind " + kind);
    };
  }

  private static byte[] readBytes(ByteBuffer in) {
    byte[] read = new byte[in.getInt()];
    in.get(read);
    return read;
  }

  private Frame start(byte kind, Space space) {
    reserve(2).put(kind).put(space.code());
    return this;
  }

  private Frame add(byte[] part) {
    reserve(Integer.BYTES + part.length).putInt(part.length).put(part);
    return this;
  }

  private ByteBuffer reserve(int more) {
    if (bytes.remaining() < more) {
      int capacity = Math.max(Math.addExact(length(), more), length() + length() / 2);
      bytes = ByteBuffer.allocate(capacity).put(bytes.flip());
    }
    return bytes;
  }
}
