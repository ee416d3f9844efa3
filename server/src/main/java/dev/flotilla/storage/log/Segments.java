package dev.flotilla.storage.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * A log as one endless run of bytes, over files of a fixed size. A position's file is the position
 * over that size. Files that the log has left behind are renamed to lie ahead of it, so that a busy
 * node writes only to blocks that it already has.
 */
final class Segments {
  /** No position lies in this file. It is where a new one is filled with zeros. */
  private static final long DRAFT = 0;

  private static final int MAX_WRITE_BYTES = 1 << 20;

  private final SegmentFiles files;
  private final LogSizes sizes;
  private final Executor allocator;
  private final ByteBuffer aligned;

  /** Fair, so that the sync thread waits for one rename at most. It guards the fields below. */
  private final Lock lock = new ReentrantLock(/* fair= */ true);

  private final NavigableSet<Long> present;
  private long current;
  private boolean allocating;

  Segments(SegmentFiles files, LogSizes sizes, Executor allocator) {
    this.files = files;
    this.sizes = sizes;
    this.allocator = allocator;
    int writeBytes = Math.min(MAX_WRITE_BYTES, sizes.segmentBytes());
    this.aligned =
        ByteBuffer.allocateDirect(writeBytes + sizes.blockBytes()).alignedSlice(sizes.blockBytes());
    this.present = new TreeSet<>(files.list());
    present.remove(DRAFT);
  }

  /** Writes a frame durably, padded to whole blocks. It is for one thread. */
  void write(long position, ByteBuffer frame) {
    while (frame.hasRemaining()) {
      long segment = position / sizes.segmentBytes();
      int offset = (int) (position % sizes.segmentBytes());
      int room = Math.min(aligned.capacity(), sizes.segmentBytes() - offset);
      int bytes = Math.min(frame.remaining(), room);
      int padded = (int) sizes.wholeBlocks(bytes);
      // The padding is whatever earlier frames left here, and so never starts a block.
      aligned.clear().put(0, frame, frame.position(), bytes).limit(padded);
      if (segment != current) {
        locked(() -> enter(segment));
      }
      files.write(segment, offset, aligned);
      frame.position(frame.position() + bytes);
      position += padded;
    }
  }

  /** Reuses or deletes the files that lie wholly before {@code position}. */
  void cutBefore(long position) {
    long firstKept = position / sizes.segmentBytes();
    List<Long> old = new ArrayList<>();
    locked(() -> old.addAll(present.headSet(firstKept)));
    old.forEach(segment -> locked(() -> cut(segment)));
  }

  private void locked(Runnable step) {
    lock.lock();
    try {
      step.run();
    } finally {
      lock.unlock();
    }
  }

  private void cut(long oldest) {
    long next = present.last() + 1;
    if ((next - current - 2) * sizes.segmentBytes() < sizes.flushLogBytes()) {
      files.rename(oldest, next);
      present.add(next);
    } else {
      files.delete(oldest);
    }
    present.remove(oldest);
  }

  /** If no file is ready, the writes make one, which is only slower. */
  private void enter(long segment) {
    current = segment;
    present.add(segment);
    if (present.last() == segment && !allocating) {
      allocating = true;
      allocator.execute(() -> {
        boolean exists = files.tryAllocate(DRAFT, sizes.segmentBytes());
        locked(() -> adoptDraft(exists));
      });
    }
  }

  private void adoptDraft(boolean exists) {
    allocating = false;
    if (exists) {
      long next = present.last() + 1;
      files.rename(DRAFT, next);
      present.add(next);
    }
  }
}
