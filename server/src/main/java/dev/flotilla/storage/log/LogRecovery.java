package dev.flotilla.storage.log;

import com.google.protobuf.ByteString;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.EntryLog.Tail;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads a log from its checkpoint to its end, and changes nothing.
 *
 * <p>The log ends at the first frame that is not whole. Only one frame is written at a time, so
 * that is a torn tail, unless something shows that the frame had been synced: a later frame, the
 * checkpoint, or the mark.
 */
public final class LogRecovery implements Frame.Visitor {
  /** Bytes that had been synced are damaged or missing. */
  public static final class CorruptLog extends RuntimeException {
    CorruptLog(long segment, String evidence) {
      super("its log breaks off in segment %s, but %s".formatted(segment, evidence));
    }

    CorruptLog(String damage) {
      super(damage);
    }
  }

  /** The changes that the tables lack. */
  final Batch changes = new Batch();

  final Map<Integer, Tail> tails = new TreeMap<>();

  private final SegmentFiles files;
  private final LogSizes sizes;
  private final Checkpoint checkpoint;
  private final long limit;
  private final byte[] segmentBytes;
  private long loadedSegment = -1;
  private long position;
  private SyncPoint point = SyncPoint.NONE;

  LogRecovery(SegmentFiles files, LogSizes sizes, Checkpoint checkpoint, SyncPoint mark) {
    this.files = files;
    this.sizes = sizes;
    this.checkpoint = checkpoint;
    List<Long> segments = files.list();
    this.limit = segments.isEmpty() ? 0 : (Collections.max(segments) + 1) * sizes.segmentBytes();
    this.segmentBytes = new byte[sizes.segmentBytes()];
    this.position = checkpoint.replayFrom();
    while (tryReadFrame()) {}
    requireTornAtMost(mark);
  }

  /** Throws unless the log and the tables, whose checkpoint this is, make a whole store. */
  public static void check(
      SegmentFiles files, LogSizes sizes, @Nullable Checkpoint checkpoint, SyncPoint mark) {
    if (checkpoint != null) {
      var _ = new LogRecovery(files, sizes, checkpoint, mark);
      return;
    }
    // A log's first block is written before the first checkpoint is durable, and no other is.
    byte[] bytes = new byte[sizes.segmentBytes()];
    byte[] zeros = new byte[bytes.length];
    for (long segment : files.list()) {
      files.read(segment, bytes);
      Arrays.fill(bytes, 0, segment == 1 ? sizes.blockBytes() : 0, (byte) 0);
      if (!Arrays.equals(bytes, zeros)) {
        throw new CorruptLog("its log has been used, but its tables have no checkpoint");
      }
    }
  }

  /** Where the next frame goes. */
  long end() {
    return position;
  }

  /** The last frame's. */
  SyncPoint point() {
    return point;
  }

  @Override
  public void onChange(int offset, Batch.Change change) {
    if (position + offset >= checkpoint.written()) {
      changes.changes().add(change);
    }
  }

  @Override
  public void onEntries(int shard, long firstIndex, List<ByteString> entries) {
    Tail tail = tails.get(shard);
    long kept = tail == null ? -1 : firstIndex - tail.firstIndex();
    if (tail == null || kept < 0 || kept > tail.entries().size()) {
      tails.put(shard, new Tail(firstIndex, new ArrayList<>(entries), position));
    } else {
      tail.entries().subList((int) kept, tail.entries().size()).clear();
      tail.entries().addAll(entries);
    }
  }

  private boolean tryReadFrame() {
    Frame.Header header = headerAt(position);
    if (!belongsAt(position, header)
        || header.length() < Frame.HEADER_BYTES
        || header.length() > limit - position) {
      return false;
    }
    byte[] frame = read(position, header.length());
    if (Frame.checksum(frame, frame.length) != header.checksum()) {
      return false;
    }
    Frame.read(frame, this);
    point = header.point();
    position += sizes.wholeBlocks(frame.length);
    return true;
  }

  private boolean belongsAt(long at, Frame.Header header) {
    return header.logId() == checkpoint.logId() && header.position() == at;
  }

  private void requireTornAtMost(SyncPoint mark) {
    long segment = position / sizes.segmentBytes();
    if (position < checkpoint.written()) {
      throw new CorruptLog(segment, "its tables are further on");
    }
    // With no trace of a frame, this is an old copy of the disk, which the mark does not vouch for.
    Frame.Header broken = headerAt(position);
    boolean wasBegun =
        broken.position() == position
            || (broken.logId() == checkpoint.logId() && point.isBehind(broken.point()));
    if (wasBegun && point.isBehind(mark)) {
      throw new CorruptLog(segment, "more had been synced");
    }
    for (long at = position + sizes.blockBytes(); at < limit; at += sizes.blockBytes()) {
      if (belongsAt(at, headerAt(at))) {
        throw new CorruptLog(segment, "goes on further down");
      }
    }
  }

  private Frame.Header headerAt(long at) {
    return Frame.Header.read(ByteBuffer.wrap(read(at, Frame.HEADER_BYTES)));
  }

  private byte[] read(long from, int length) {
    byte[] read = new byte[length];
    for (int done = 0; done < length; ) {
      long segment = (from + done) / sizes.segmentBytes();
      int offset = (int) ((from + done) % sizes.segmentBytes());
      if (segment != loadedSegment) {
        files.read(segment, segmentBytes);
        loadedSegment = segment;
      }
      int bytes = Math.min(length - done, sizes.segmentBytes() - offset);
      System.arraycopy(segmentBytes, offset, read, done, bytes);
      done += bytes;
    }
    return read;
  }
}
