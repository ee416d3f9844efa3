package dev.flotilla.sql;

import static com.google.common.base.Preconditions.checkState;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.google.common.math.LongMath;
import dev.flotilla.pages.DeleteCeiling;
import dev.flotilla.pages.Header;
import dev.flotilla.sql.connection.Backing;
import dev.flotilla.sql.connection.SchemaMemo;
import dev.flotilla.sql.resource.Restriction;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.resource.StagedPages;
import dev.flotilla.storage.Store;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;

/** A database on the heap. Its backings check that they are called in a legal order. */
public final class MemoryDatabase {
  private static final AtomicLong IDS = new AtomicLong();

  /** The rows written by each commit so far. */
  public final List<Long> commits = new ArrayList<>();

  public boolean overLimit;
  public boolean writesBlocked;
  public boolean acceptsPushes;
  public long requestMillis = Long.MAX_VALUE;
  public long sizeLimitBytes = Long.MAX_VALUE;
  public long spareDiskBytes = Long.MAX_VALUE;
  public long diskReserveBytes;
  public boolean takesOnlyDeletes;
  public boolean unreadable;

  /** These may throw, as a brief turn's backing does. */
  public Runnable beforeRead = () -> {};

  public Runnable beforeProgress = () -> {};

  /** It may throw, as when the disk has no room for a large commit's entries. */
  public Runnable beforeTakingCommit = () -> {};

  private List<byte[]> head = List.of();
  private long headId = IDS.incrementAndGet();
  private SchemaMemo headSchema = new SchemaMemo();
  boolean rationed;
  public boolean awaited;
  public long account;
  private int deleteCeiling;
  private Backing writer;
  private int readers;

  public List<byte[]> pages() {
    return head;
  }

  public void load(byte[] file) {
    List<byte[]> pages = new ArrayList<>();
    for (int at = 0; at < file.length; at += Backing.PAGE_BYTES) {
      pages.add(Arrays.copyOfRange(file, at, at + Backing.PAGE_BYTES));
    }
    load(pages);
  }

  public void load(List<byte[]> pages) {
    head = pages;
    sleep();
  }

  public boolean isLockedBy(Backing backing) {
    return writer == backing;
  }

  public boolean isIdle() {
    return writer == null && readers == 0;
  }

  /** As when it sleeps and wakes: the same pages, under new names. */
  public void sleep() {
    headId = IDS.incrementAndGet();
    headSchema = new SchemaMemo();
  }

  /** Gives what throws away the commits that are made from now on. */
  public Runnable checkpoint() {
    List<byte[]> pages = head;
    long id = headId;
    SchemaMemo schema = headSchema;
    int count = commits.size();
    return () -> {
      head = pages;
      headId = id;
      headSchema = schema;
      commits.subList(count, commits.size()).clear();
    };
  }

  public View newBacking() {
    View view = new View();
    view.turnTo(this);
    return view;
  }

  public static final class View implements Backing {
    private MemoryDatabase database;

    public void turnTo(MemoryDatabase other) {
      database = other;
    }

    @Override
    public boolean takeRation(long answerBytes) {
      return !database.rationed;
    }

    @Override
    public boolean isAwaited() {
      return database.awaited;
    }

    private List<byte[]> snapshot;
    private long contentId;
    private SchemaMemo schema;

    @Override
    public void beginRead() {
      database.readers += snapshot == null ? 1 : 0;
      snapshot = database.head;
      contentId = database.headId;
      schema = database.headSchema;
    }

    @Override
    public long contentId() {
      return contentId;
    }

    @Override
    public SchemaMemo schema() {
      return schema;
    }

    @Override
    public void onProgress() {
      database.beforeProgress.run();
    }

    @Override
    public byte[] header() {
      return snapshot.getFirst();
    }

    @Override
    public int pageCount() {
      return snapshot.size();
    }

    @Override
    public void read(int page, MemorySegment memory, long offset) {
      database.beforeRead.run();
      if (database.unreadable && page > 1) {
        throw new IllegalStateException("page " + page + " is damaged on purpose");
      }
      MemorySegment.copy(snapshot.get(page - 1), 0, memory, JAVA_BYTE, offset, PAGE_BYTES);
    }

    @Override
    public void endRead() {
      if (snapshot == null || database.writer == this) {
        throw new AssertionError("endRead with no snapshot, or before endWrite");
      }
      database.readers--;
      snapshot = null;
    }

    @Override
    public Lock beginWrite() {
      if (snapshot != database.head) {
        return Lock.STALE;
      }
      if (database.writer != null) {
        return Lock.BUSY;
      }
      database.writer = this;
      return Lock.GRANTED;
    }

    @Override
    public void commit(StagedPages pages, int pageCount, long rowsWritten, boolean schemaChanged) {
      checkState(database.writer == this);
      database.beforeTakingCommit.run();
      List<byte[]> next =
          new ArrayList<>(database.head.subList(0, Math.min(pageCount, database.head.size())));
      while (next.size() < pageCount) {
        next.add(new byte[PAGE_BYTES]);
      }
      for (int number = pages.after(0); number != StagedPages.NONE; number = pages.after(number)) {
        next.set(number - 1, pages.get(number));
      }
      if (!pages.isEmpty()) {
        database.head = next;
        database.headId = IDS.incrementAndGet();
        database.headSchema = schemaChanged ? new SchemaMemo() : database.headSchema;
        beginRead();
      }
      database.commits.add(rowsWritten);
    }

    @Override
    public void endWrite() {
      checkState(database.writer == this);
      database.writer = null;
    }

    @Override
    public long account() {
      return database.account;
    }

    @Override
    public long deleteCeiling() {
      int pagesInUse = snapshot.isEmpty() ? 0 : pageCount() - Header.freePages(header());
      return DeleteCeiling.inForce(database.deleteCeiling, pagesInUse);
    }

    @Override
    public void beforeCommit(boolean grows, boolean isRestricted) {
      database.deleteCeiling = isRestricted ? (int) deleteCeiling() : 0;
    }

    @Override
    public Restriction restriction() {
      if (database.takesOnlyDeletes) {
        return new Restriction(Restriction.Kind.ONLY_DELETES, "the disk is almost full");
      }
      return database.overLimit
          ? new Restriction(Restriction.Kind.NO_GROWTH, "the account is over its storage limit")
          : null;
    }

    @Override
    public Store.Room diskRoom() {
      long reserve = database.diskReserveBytes;
      return new Store.Room(LongMath.saturatedAdd(database.spareDiskBytes, reserve), 5 * reserve);
    }

    @Override
    public boolean areWritesBlocked() {
      return database.writesBlocked;
    }

    @Override
    public void checkAcceptsPushes() {
      if (!acceptsPushes()) {
        throw SqlFailure.Code.BLOCKED.because("accept_pushes is off");
      }
    }

    @Override
    public boolean acceptsPushes() {
      return database.acceptsPushes;
    }

    @Override
    public long requestMillis(long ofFleet) {
      return Math.min(ofFleet, database.requestMillis);
    }

    @Override
    public long sizeLimitBytes() {
      return database.sizeLimitBytes;
    }
  }
}
