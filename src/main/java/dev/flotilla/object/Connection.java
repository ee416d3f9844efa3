package dev.flotilla.object;

import dev.flotilla.pages.DamagedPageException;
import dev.flotilla.session.Backing;
import dev.flotilla.session.Restriction;
import dev.flotilla.session.SchemaMemo;
import dev.flotilla.session.Session;
import dev.flotilla.wire.pages.Revision;
import java.lang.foreign.MemorySegment;
import java.util.SortedMap;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/** A SQLite session and its view of the working copy. Streams take turns to use one. */
final class Connection implements Backing {
  final Session session;

  private final Engine engine;
  private final WorkingCopy pages;
  private Revision snapshot;
  private long contentId;
  private SchemaMemo schema;
  private @Nullable Stream stream;

  Connection(Engine engine, WorkingCopy pages, Session.Factory sessions) {
    this.engine = engine;
    this.pages = pages;
    this.snapshot = pages.head();
    this.schema = pages.schema();
    this.session = sessions.open(this);
  }

  /** Says whose statements the session runs from now on. */
  void serve(@Nullable Stream stream) {
    this.stream = stream;
  }

  @Override
  public void beginRead() {
    snapshot = pages.head();
    contentId = pages.contentId();
    schema = pages.schema();
    pin(snapshot.getVersion());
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
  public int pageCount() {
    return snapshot.getPageCount();
  }

  @Override
  public void read(int page, MemorySegment memory, long offset) {
    try {
      pages.read(page, snapshot.getVersion(), memory.asSlice(offset, PAGE_BYTES));
    } catch (DamagedPageException damage) {
      throw engine.noteDamage(damage);
    }
  }

  @Override
  public byte[] header() {
    byte[] known = pages.knownHeader(snapshot.getVersion());
    return known.length > 0 ? known : read(1);
  }

  @Override
  public void endRead() {
    pin(Stream.NO_SNAPSHOT);
  }

  @Override
  public Lock beginWrite() {
    if (snapshot.getVersion() != pages.head().getVersion()) {
      return Lock.STALE;
    }
    return engine.tryLock(this) ? Lock.GRANTED : Lock.BUSY;
  }

  @Override
  public void commit(
      SortedMap<Integer, byte[]> written, int pageCount, long rowsWritten, boolean schemaChanged) {
    try {
      engine.commit(written, pageCount, rowsWritten);
    } catch (DamagedPageException damage) {
      throw engine.noteDamage(damage);
    }
    if (schemaChanged) {
      pages.onSchemaChanged();
    }
    beginRead();
  }

  @Override
  public void endWrite() {
    engine.unlock(this);
  }

  @Override
  public void onProgress() {
    engine.onProgress();
  }

  @Override
  public boolean takeRation(long answerBytes) {
    return engine.takeRation(answerBytes);
  }

  @Override
  public @Nullable Restriction restriction() {
    return engine.restriction();
  }

  @Override
  public boolean areWritesBlocked() {
    return engine.configuration().getBlockWrites();
  }

  @Override
  public long sizeLimitBytes() {
    long limit = engine.configuration().getSizeLimitBytes();
    return limit > 0 ? limit : Long.MAX_VALUE;
  }

  @Override
  public long account() {
    return engine.account();
  }

  private void pin(long version) {
    if (stream != null) {
      stream.snapshotVersion = version;
    }
  }
}
