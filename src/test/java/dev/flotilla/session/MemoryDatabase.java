package dev.flotilla.session;

import static com.google.common.base.Preconditions.checkState;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Lock;

/** A database on the heap. Its backings check that they are called in a legal order. */
final class MemoryDatabase {
  /** The rows written by each commit so far. */
  final List<Long> commits = new ArrayList<>();

  boolean overLimit;
  boolean writesBlocked;
  long sizeLimitBytes = Long.MAX_VALUE;
  boolean unreadable;

  /** Runs once, just before the next request for the write lock. */
  Runnable beforeNextWrite;

  private List<byte[]> head = List.of();
  private long headVersion;
  boolean rationed;
  long account;
  private Backing writer;
  private int readers;

  List<byte[]> pages() {
    return head;
  }

  boolean isLockedBy(Backing backing) {
    return writer == backing;
  }

  boolean isIdle() {
    return writer == null && readers == 0;
  }

  Backing newBacking() {
    return new View();
  }

  private final class View implements Backing {
    @Override
    public boolean takeRation(long answerBytes) {
      return !rationed;
    }

    private List<byte[]> snapshot;
    private long version;

    @Override
    public void beginRead() {
      readers += snapshot == null ? 1 : 0;
      snapshot = head;
      version = headVersion;
    }

    @Override
    public long version() {
      return version;
    }

    @Override
    public int pageCount() {
      return snapshot.size();
    }

    @Override
    public void read(int page, MemorySegment into) {
      if (unreadable && page > 1) {
        throw new IllegalStateException("page " + page + " is damaged on purpose");
      }
      into.copyFrom(MemorySegment.ofArray(snapshot.get(page - 1)));
    }

    @Override
    public void endRead() {
      if (snapshot == null || writer == this) {
        throw new AssertionError("endRead with no snapshot, or before endWrite");
      }
      readers--;
      snapshot = null;
    }

    @Override
    public Lock beginWrite() {
      if (beforeNextWrite != null) {
        Runnable task = beforeNextWrite;
        beforeNextWrite = null;
        // Another connection runs only on another thread while this one is inside SQLite.
        CompletableFuture.runAsync(task).join();
      }
      if (snapshot != head) {
        return Lock.STALE;
      }
      if (writer != null) {
        return Lock.BUSY;
      }
      writer = this;
      return Lock.GRANTED;
    }

    @Override
    public void commit(SortedMap<Integer, byte[]> pages, int pageCount, long rowsWritten) {
      checkState(writer == this);
      List<byte[]> next = new ArrayList<>(head.subList(0, Math.min(pageCount, head.size())));
      while (next.size() < pageCount) {
        next.add(new byte[PAGE_BYTES]);
      }
      pages.forEach((number, page) -> next.set(number - 1, page));
      if (!pages.isEmpty()) {
        head = next;
        snapshot = next;
        version = ++headVersion;
      }
      commits.add(rowsWritten);
    }

    @Override
    public void endWrite() {
      checkState(writer == this);
      writer = null;
    }

    @Override
    public long account() {
      return account;
    }

    @Override
    public Restriction restriction() {
      return overLimit
          ? new Restriction(Restriction.Kind.NO_GROWTH, "the account is over its storage limit")
          : null;
    }

    @Override
    public boolean areWritesBlocked() {
      return writesBlocked;
    }

    @Override
    public long sizeLimitBytes() {
      return sizeLimitBytes;
    }
  }
}
