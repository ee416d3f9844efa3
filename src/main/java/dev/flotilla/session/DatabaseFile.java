package dev.flotilla.session;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static dev.flotilla.session.Backing.PAGE_BYTES;
import static dev.flotilla.session.SqlFailure.Code.SQLITE_FULL;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.google.common.collect.Comparators;
import dev.flotilla.pages.Header;
import dev.flotilla.sqlite.VfsFile;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The database as SQLite sees it: a snapshot from the {@link Backing}, under the pages that this
 * transaction has written. SQLite writes whenever its cache is full, so pages are staged here.
 *
 * <p>SQLite commits before it has counted the statement's rows. So a commit only seals the staged
 * pages, and keeps the Backing's locks, until {@link #settle} brings the count.
 */
final class DatabaseFile implements VfsFile {
  /** The checks that depend on who is asking. Each refuses by throwing. */
  interface Gate {
    void beforeRead();

    void beforeWrite();

    void afterWriteLock();

    /** One more page is about to be held for the transaction. */
    void beforeStaging();

    void beforeCommit();
  }

  private static final long NO_VERSION = -1;

  private final Gate gate;
  private final Allowance allowance;
  private final long databaseBytes;

  private Backing backing;
  private TreeMap<Integer, byte[]> staged = new TreeMap<>();
  private int pageCount;
  private boolean sealed;

  /** What SQLite believes that it holds. The two flags are what the Backing has granted. */
  private Access access = Access.NONE;

  private boolean reading;
  private boolean writing;
  private boolean snapshotIsStale;

  private long seenVersion = NO_VERSION;
  private boolean othersCommitted;
  private @Nullable Boolean plain;
  private int plainAsOf;

  /**
   * SQLite remembers the change counter of a commit that was dropped or refused, until it reads
   * page 1 again, and another commit will reuse that number. So we make it discard its cache.
   */
  private boolean cacheIsSuspect;

  DatabaseFile(Backing backing, Gate gate, Allowance allowance, long databaseBytes) {
    this.backing = backing;
    this.gate = gate;
    this.allowance = allowance;
    this.databaseBytes = databaseBytes;
  }

  /** Becomes another database's file. SQLite drops its cached pages when it next takes a lock. */
  void moveTo(Backing other) {
    checkState(!reading && !writing && !sealed, "the file is in use");
    backing = other;
    seenVersion = NO_VERSION;
    plain = null;
    cacheIsSuspect = true;
  }

  @Override
  public boolean lock(Access wanted) {
    if (sealed) {
      // One statement commits again and again, as PRAGMA optimize does.
      publish(0);
    }
    if (!reading) {
      beginRead();
      reading = true;
      pageCount = backing.pageCount();
    }
    if (wanted == Access.WRITE && !writing) {
      gate.beforeWrite();
      Backing.Lock answer = backing.beginWrite();
      snapshotIsStale = answer == Backing.Lock.STALE;
      writing = answer == Backing.Lock.GRANTED;
      if (!writing) {
        return false;
      }
      gate.afterWriteLock();
    }
    // By the contract, a lock never lowers the level, and an unlock never raises it.
    access = Comparators.max(access, wanted);
    return true;
  }

  @Override
  public void unlock(Access kept) {
    access = Comparators.min(access, kept);
    if (!sealed) {
      releaseUnwantedLocks();
    }
  }

  private void releaseUnwantedLocks() {
    if (writing && access != Access.WRITE) {
      writing = false;
      unstage();
      backing.endWrite();
      pageCount = backing.pageCount();
    }
    if (reading && access == Access.NONE) {
      reading = false;
      // An empty database has no page 1 to read.
      cacheIsSuspect |= pageCount == 0;
      backing.endRead();
    }
  }

  @Override
  public int read(MemorySegment into, long offset) {
    int number = (int) (offset / PAGE_BYTES) + 1;
    int bytes = (int) into.byteSize();
    if (cacheIsSuspect && offset == Header.CHANGE_COUNTER) {
      cacheIsSuspect = false;
      into.fill(Byte.MAX_VALUE);
      return bytes;
    }
    // On opening, SQLite peeks at the header with no lock. It looks again once it has one.
    if (!reading || number > pageCount) {
      return 0;
    }
    if (bytes == PAGE_BYTES) {
      gate.beforeRead();
      if (number <= backing.pageCount() && !staged.containsKey(number)) {
        backing.read(number, into);
        return bytes;
      }
    }
    byte[] page = offset + bytes <= Header.END ? header() : page(number);
    MemorySegment.copy(page, (int) (offset % PAGE_BYTES), into, JAVA_BYTE, 0, bytes);
    return bytes;
  }

  private byte[] header() {
    return staged.containsKey(1) || backing.pageCount() == 0 ? page(1) : backing.header();
  }

  private byte[] page(int number) {
    byte[] page = staged.get(number);
    if (page != null) {
      return page;
    }
    return number <= backing.pageCount() ? backing.read(number) : new byte[PAGE_BYTES];
  }

  @Override
  public void write(MemorySegment from, long offset) {
    checkArgument(writing && from.byteSize() == PAGE_BYTES && offset % PAGE_BYTES == 0);
    int number = (int) (offset / PAGE_BYTES) + 1;
    if (offset + PAGE_BYTES > databaseBytes && number > backing.pageCount()) {
      throw SQLITE_FULL.because(
          "over the limit of %s on a database's size".formatted(SqlFailure.size(databaseBytes)));
    }
    if (!staged.containsKey(number)) {
      gate.beforeStaging();
      allowance.take(PAGE_BYTES);
    }
    staged.put(number, from.toArray(JAVA_BYTE));
    pageCount = Math.max(pageCount, number);
  }

  @Override
  public void truncate(long bytes) {
    pageCount = (int) (bytes / PAGE_BYTES);
    Map<Integer, byte[]> cut = staged.tailMap(pageCount, false);
    allowance.add(-(long) cut.size() * PAGE_BYTES);
    cut.clear();
  }

  @Override
  public long size() {
    return reading ? (long) pageCount * PAGE_BYTES : 0;
  }

  @Override
  public void commit() {
    gate.beforeCommit();
    sealed = true;
  }

  /** Whether SQLite has committed a transaction that {@link #settle} has yet to hand over. */
  boolean isSealed() {
    return sealed;
  }

  /**
   * Ends a statement: hands over what it committed, and gives up the locks that it has done with.
   */
  void settle(long rowsWritten) {
    try {
      if (sealed) {
        publish(rowsWritten);
      }
    } finally {
      releaseUnwantedLocks();
    }
  }

  private void publish(long rowsWritten) {
    sealed = false;
    cacheIsSuspect |= !staged.isEmpty();
    if (rowsWritten > 0 || changesContent()) {
      backing.commit(staged, pageCount, rowsWritten);
      seenVersion = backing.version();
      cacheIsSuspect = false;
    }
    unstage();
    pageCount = backing.pageCount();
  }

  /** SQLite also writes the pages that a savepoint or a failed statement put back as they were. */
  private boolean changesContent() {
    if (isBlank()) {
      return false;
    }
    if (pageCount != backing.pageCount()) {
      return true;
    }
    for (Map.Entry<Integer, byte[]> page : staged.entrySet()) {
      byte[] before = backing.read(page.getKey());
      boolean same =
          page.getKey() == 1
              ? Header.sameContent(before, page.getValue())
              : Arrays.equals(before, page.getValue());
      if (!same) {
        return true;
      }
    }
    return false;
  }

  private void unstage() {
    if (!staged.isEmpty()) {
      staged = new TreeMap<>();
    }
    allowance.add(-allowance.usedBytes());
  }

  /** How many more pages are in use after the transaction that is committing than before it. */
  int pagesInUseAdded() {
    if (staged.isEmpty() || isBlank()) {
      return 0;
    }
    int before =
        backing.pageCount() == 0 ? 0 : backing.pageCount() - Header.freePages(backing.header());
    return (int) (bytesInUse() / PAGE_BYTES) - before;
  }

  /** Merely locking an empty database gives it a page. */
  private boolean isBlank() {
    return backing.pageCount() == 0 && pageCount == 1 && Header.isBlank(page(1));
  }

  long bytesInUse() {
    return (long) (pageCount - Header.freePages(header())) * PAGE_BYTES;
  }

  /** The schema's version in this transaction's snapshot, or else in the latest commit. */
  int schemaCookie() {
    return peek(() -> backing.pageCount() == 0 ? 0 : Header.schemaCookie(backing.header()));
  }

  /** Whether that version of the {@link Schema} is plain. */
  boolean hasPlainSchema() {
    int cookie = schemaCookie();
    if (plain == null || plainAsOf != cookie) {
      plain = peek(() -> Schema.hashIfPlain(backing).isPresent());
      plainAsOf = cookie;
    }
    return plain;
  }

  /** Whether a snapshot has shown another connection's commit since this was last asked. */
  boolean takeOthersCommitted() {
    boolean result = othersCommitted;
    othersCommitted = false;
    return result;
  }

  private <T> T peek(Supplier<T> read) {
    boolean peeking = !reading;
    try {
      if (peeking) {
        beginRead();
      }
      return read.get();
    } catch (RuntimeException e) {
      throw SqlFailure.unreadable(e);
    } finally {
      if (peeking) {
        backing.endRead();
      }
    }
  }

  private void beginRead() {
    backing.beginRead();
    othersCommitted |= seenVersion != NO_VERSION && seenVersion != backing.version();
    seenVersion = backing.version();
  }

  boolean holdsSnapshot() {
    return reading;
  }

  boolean holdsWriteLock() {
    return writing;
  }

  /** Whether the write lock was last refused because of a newer commit, not another writer. */
  boolean snapshotWasStale() {
    return snapshotIsStale;
  }

  @Override
  public void close() {
    sealed = false;
    unlock(Access.NONE);
  }
}
