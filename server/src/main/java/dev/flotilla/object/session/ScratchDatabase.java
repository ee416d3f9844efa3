package dev.flotilla.object.session;

import static java.util.Objects.requireNonNull;

import dev.flotilla.object.port.TurnRunners;
import dev.flotilla.sql.connection.Backing;
import dev.flotilla.sql.connection.SchemaMemo;
import dev.flotilla.sql.resource.Restriction;
import dev.flotilla.sql.resource.Scratch;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.resource.StagedPages;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A database on the heap, which one session uses and nothing stores. */
public final class ScratchDatabase implements Backing {
  private static final long MAX_BYTES = 128 << 20;
  private static final byte[] ZEROS = new byte[PAGE_BYTES];

  private final long account;
  private final LongSupplier contentIds;
  private final TurnRunners.Pace pace;

  private final Map<Integer, byte[]> pages = new ConcurrentHashMap<>();
  private final Scratch scratch = new Scratch(new HeapFiles(), 0);
  private SchemaMemo schema = new SchemaMemo();
  private long contentId;
  private int pageCount;
  private long requestMillis = Long.MAX_VALUE;

  /** {@code contentIds} gives ids that no content on this node has had. */
  public ScratchDatabase(long account, LongSupplier contentIds, TurnRunners.Pace pace) {
    this.account = account;
    this.contentIds = contentIds;
    this.pace = pace;
    this.contentId = contentIds.getAsLong();
  }

  /** The limit that its errors are to name, if that is lower than the fleet's. */
  public void setRequestMillis(long millis) {
    requestMillis = millis;
  }

  /** Frees its pages under a session that has been abandoned. For any thread. */
  public void discard() {
    pages.clear();
  }

  @Override
  public long account() {
    return account;
  }

  @Override
  public void beginRead() {}

  @Override
  public long contentId() {
    return contentId;
  }

  @Override
  public SchemaMemo schema() {
    return schema;
  }

  @Override
  public int pageCount() {
    return pageCount;
  }

  @Override
  public void read(int page, MemorySegment memory, long offset) {
    MemorySegment source = MemorySegment.ofArray(pages.getOrDefault(page, ZEROS));
    MemorySegment.copy(source, 0, memory, offset, PAGE_BYTES);
  }

  @Override
  public void endRead() {}

  @Override
  public Backing.Lock beginWrite() {
    return Backing.Lock.GRANTED;
  }

  @Override
  public void commit(StagedPages written, int count, long rowsWritten, boolean schemaChanged) {
    for (int page = written.after(0); page != StagedPages.NONE; page = written.after(page)) {
      pages.put(page, requireNonNull(written.get(page)));
    }
    pageCount = count;
    contentId = contentIds.getAsLong();
    schema = schemaChanged ? new SchemaMemo() : schema;
  }

  @Override
  public void endWrite() {}

  @Override
  public @Nullable Restriction restriction() {
    return null;
  }

  @Override
  public void checkAcceptsPushes() {
    throw SqlFailure.Code.BLOCKED.because("only a database takes pushes");
  }

  @Override
  public boolean areWritesBlocked() {
    return false;
  }

  @Override
  public long requestMillis(long ofFleet) {
    return Math.min(ofFleet, requestMillis);
  }

  @Override
  public long sizeLimitBytes() {
    return MAX_BYTES;
  }

  /** The rows may be those of a group that is pinned to another region. */
  @Override
  public Scratch ownScratch() {
    return scratch;
  }

  @Override
  public void onProgress() {
    pace.onProgress();
  }
}
