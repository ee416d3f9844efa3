package dev.flotilla.storage.log;

import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * How far a store has been synced. Each frame of the log has one, and the {@link SyncMark} the
 * last.
 */
public record SyncPoint(long incarnation, long counter) {
  public static final int BYTES = 2 * Long.BYTES;

  /** What an empty store and a missing mark hold. */
  public static final SyncPoint NONE = new SyncPoint(0, 0);

  public static SyncPoint of(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return new SyncPoint(buffer.getLong(), buffer.getLong());
  }

  /** A last point that is cut short is left out. */
  public static List<SyncPoint> allOf(byte[] bytes) {
    List<SyncPoint> points = new ArrayList<>();
    for (ByteBuffer buffer = ByteBuffer.wrap(bytes); buffer.remaining() >= BYTES; ) {
      points.add(new SyncPoint(buffer.getLong(), buffer.getLong()));
    }
    return points;
  }

  public static byte[] bytesOf(List<SyncPoint> points) {
    return Bytes.concat(points.stream().map(SyncPoint::bytes).toArray(byte[][]::new));
  }

  public byte[] bytes() {
    return ByteBuffer.allocate(BYTES).putLong(incarnation).putLong(counter).array();
  }

  public SyncPoint next() {
    return new SyncPoint(incarnation, counter + 1);
  }

  /** Whether a store at this point holds every write that was synced up to {@code mark}. */
  boolean covers(SyncPoint mark) {
    return incarnation != 0 && incarnation == mark.incarnation && counter >= mark.counter;
  }

  public boolean isBehind(SyncPoint mark) {
    return incarnation == mark.incarnation && counter < mark.counter;
  }
}
