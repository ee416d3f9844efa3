package dev.flotilla.sql.connection;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static dev.flotilla.sql.connection.Backing.PAGE_BYTES;
import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_FULL;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.collect.Comparators;
import dev.flotilla.change.TableChanges;
import dev.flotilla.pages.Header;
import dev.flotilla.sql.connection.ConnectionPool.Bucket;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.resource.StagedPages;
import dev.flotilla.sql.schema.Definition;
import dev.flotilla.sql.schema.Schema;
import dev.flotilla.sql.schema.UpgradeNeed;
import dev.flotilla.sqlite.Edition;
import dev.flotilla.sqlite.file.VfsFile;
import dev.flotilla.sqlite.metadata.WriterVersion;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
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

    /** The transaction is about to hold this much of changed pages. */
    void beforeStaging(long bytes);

    void beforeCommit();
  }

  /** The header's 16 bytes from the change counter on, as no database has them. */
  private static final byte[] IMPOSSIBLE_COUNTERS = "\177".repeat(16).getBytes(US_ASCII);

  private final SessionResources shared;
  private final Gate gate;
  private final StagedPages staged;

  private Backing backing;
  private int pageCount;
  private boolean sealed;
  private boolean keepsWriterVersion;
  private boolean isUpgrading;

  /** Null unless a temporary definition has a regular expression. */
  private @Nullable Edition temporaryEdition;

  /** Fixed as a snapshot is taken, so that a transaction computes in one way, and says which. */
  private Edition snapshotEdition = Edition.FIRST;

  /** SQLite tells of no commit that has no pages, so the locks are kept until it is known. */
  private boolean commitsIfEmpty;

  /** What SQLite believes that it holds. The two flags are what the Backing has granted. */
  private Access access = Access.NONE;

  private boolean reading;
  private boolean writing;
  private boolean snapshotIsStale;
  private boolean refusedLock;

  /** The staged pages are about to be dropped, so nothing need be written back to them. */
  private boolean rollingBack;

  /** The schema that the connection was last made ready for, or made itself. */
  private SchemaMemo seenSchema;

  /**
   * The bucket of the last snapshot, so that a large schema is not read again in mid-transaction.
   */
  @SuppressWarnings("UnusedVariable") // A memo refers to it only weakly.
  private @Nullable Bucket pinnedBucket;

  /** Whether SQLite has read or written some other schema than it was made ready for. */
  private boolean strayed;

  /** Whether it has ever met a change of the schema that another connection made. */
  private boolean hasMetOthersChange;

  /** Whether the sealed commit changes what a connection remembers. */
  private boolean changesSchema;

  private long cachedContent;
  private int pagesCached;

  /**
   * SQLite keeps its cached pages while the header's change counter is the same, but another
   * database, or the next commit after one that was dropped, can have that number too. So we make
   * it discard them.
   */
  private boolean cacheIsSuspect;

  DatabaseFile(
      SessionResources shared, Backing backing, SchemaMemo schema, Gate gate, StagedPages staged) {
    this.shared = shared;
    this.backing = backing;
    this.seenSchema = schema;
    this.gate = gate;
    this.staged = staged;
  }

  /** Becomes another stream's file, perhaps of another database. */
  void attach(Backing other, SchemaMemo schema) {
    checkState(!reading && !writing && !sealed, "the file is in use");
    backing = other;
    seenSchema = schema;
  }

  @Override
  public boolean lock(Access wanted) {
    if (sealed) {
      // One statement commits again and again, as PRAGMA optimize does.
      publish(0, TableChanges.UNKNOWN);
    }
    if (!reading) {
      backing.beginRead();
      reading = true;
      strayed |= meetsOthersChange();
      cacheIsSuspect |= backing.contentId() != cachedContent;
      cachedContent = backing.contentId();
      pageCount = backing.pageCount();
      snapshotEdition = editionOf(knownSchema());
    }
    if (wanted == Access.WRITE && !writing) {
      gate.beforeWrite();
      Backing.Lock answer = backing.beginWrite();
      snapshotIsStale = answer == Backing.Lock.STALE;
      writing = answer == Backing.Lock.GRANTED;
      refusedLock = !writing;
      if (!writing) {
        return false;
      }
      gate.afterWriteLock();
    }
    // By the contract, a lock never lowers the level, and an unlock never raises it.
    access = Comparators.max(access, wanted);
    return true;
  }

  private SchemaMemo knownSchema() {
    pinnedBucket = bucketOf(backing, shared);
    return backing.schema();
  }

  private Edition editionOf(SchemaMemo schema) {
    return schema.keepsFirstEdition() && !isUpgrading ? Edition.FIRST : shared.edition();
  }

  Edition edition() {
    checkTemporaryEdition();
    return currentEdition();
  }

  private Edition currentEdition() {
    return reading ? snapshotEdition : editionOf(seenSchema);
  }

  void onTemporaryPattern() {
    temporaryEdition = edition();
  }

  /** No upgrade reaches temporary tables, so their stream ends, as at a change of leader. */
  void checkTemporaryEdition() {
    if (temporaryEdition != null && temporaryEdition != currentEdition()) {
      throw SqlFailure.Code.STREAM_EXPIRED.because(
          "an upgrade has changed what the regular expressions in this stream's temporary tables"
              + " match; open a new stream");
    }
  }

  int fleetLevel() {
    return shared.level().getAsInt();
  }

  void setUpgrading(boolean upgrading) {
    isUpgrading = upgrading;
  }

  @Override
  public void unlock(Access kept) {
    access = Comparators.min(access, kept);
    if (!sealed && !commitsIfEmpty) {
      releaseUnwantedLocks();
    }
  }

  private void releaseUnwantedLocks() {
    if (writing && access != Access.WRITE) {
      writing = false;
      rollingBack = false;
      staged.clear();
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
    return read(into, 0, (int) into.byteSize(), offset);
  }

  @Override
  public int read(MemorySegment memory, long at, int bytes, long offset) {
    int number = (int) (offset / PAGE_BYTES) + 1;
    if (cacheIsSuspect && offset == Header.CHANGE_COUNTER) {
      cacheIsSuspect = false;
      onCacheDropped();
      MemorySegment.copy(IMPOSSIBLE_COUNTERS, 0, memory, JAVA_BYTE, at, bytes);
      return bytes;
    }
    // On opening, SQLite peeks at the header with no lock. It looks again once it has one.
    if (!reading || number > pageCount) {
      return 0;
    }
    if (bytes == PAGE_BYTES) {
      gate.beforeRead();
      pagesCached++;
      if (!writing || (number <= backing.pageCount() && !staged.contains(number))) {
        backing.read(number, memory, at);
        return bytes;
      }
    }
    byte[] page = offset + bytes <= Header.END ? header() : page(number);
    MemorySegment.copy(page, (int) (offset % PAGE_BYTES), memory, JAVA_BYTE, at, bytes);
    return bytes;
  }

  private byte[] header() {
    return staged.contains(1) || backing.pageCount() == 0 ? page(1) : backing.header();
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
    if (rollingBack) {
      return;
    }
    int number = (int) (offset / PAGE_BYTES) + 1;
    long databaseBytes = shared.limits().databaseBytes();
    if (offset + PAGE_BYTES > databaseBytes && number > backing.pageCount()) {
      throw SQLITE_FULL.because(
          "over the limit of %s on a database's size".formatted(SqlFailure.size(databaseBytes)));
    }
    if (!staged.contains(number)) {
      gate.beforeStaging(staged.bytes() + PAGE_BYTES);
    }
    byte[] page = StagedPages.copyOf(from);
    if (number == 1) {
      Header.setWriterVersion(page, writerVersion());
    }
    staged.put(number, page);
    pagesCached += Math.max(0, number - pageCount);
    pageCount = Math.max(pageCount, number);
  }

  /** Whether the next commit is to leave the database's {@code IndexUpgrade} as due as it is. */
  void setKeepsWriterVersion(boolean keeps) {
    keepsWriterVersion = keeps;
  }

  private int writerVersion() {
    return keepsWriterVersion && backing.pageCount() > 0
        ? Header.writerVersion(backing.header())
        : WriterVersion.of(shared.library(), snapshotEdition)
            .withWordsChecked(leavesWordsChecked())
            .value();
  }

  private boolean leavesWordsChecked() {
    SchemaMemo schema = backing.schema();
    return fleetLevel() >= WriterVersion.CHECKED_WORDS_LEVEL
        && (!schema.hasUncheckedWords()
            || (isUpgrading && schema.upgradeNeed() == UpgradeNeed.WORDS));
  }

  @Override
  public void truncate(long bytes) {
    pageCount = (int) (bytes / PAGE_BYTES);
    staged.removeAfter(pageCount);
  }

  @Override
  public long size() {
    return reading ? (long) pageCount * PAGE_BYTES : 0;
  }

  @Override
  public void commit() {
    checkState(!rollingBack, "a commit of what was being rolled back");
    changesSchema = changesSchema();
    gate.beforeCommit();
    sealed = true;
  }

  /** Judged by the pages, whatever statement wrote them. */
  private boolean changesSchema() {
    if (staged.isEmpty()) {
      return false;
    }
    if (changesSettings()) {
      return true;
    }
    Schema schema = bucketOf(backing, shared).schema;
    return !schema.isPlain()
        && IntStream.iterate(staged.after(0), it -> it != StagedPages.NONE, staged::after)
            .anyMatch(schema::isRemembered);
  }

  /** Whether the staged header has other settings, among them the schema's version. */
  boolean changesSettings() {
    return backing.pageCount() == 0 || !Header.sameSettings(backing.header(), header());
  }

  /** Call it before the tenant's {@code COMMIT} runs. */
  void onCommitting() {
    commitsIfEmpty = writing && backing.keepsEmptyCommits();
  }

  /** Call it once any statement has succeeded. */
  void onFinished() {
    if (commitsIfEmpty && !sealed) {
      sealed = true;
      changesSchema = false;
      // An empty commit is not judged, so it must not lift a ceiling on deletes.
      backing.beforeCommit(/* grows= */ false, /* isRestricted= */ true);
    }
  }

  /** Call it before the whole transaction is rolled back, which no limit may then stop. */
  void onRollingBack() {
    rollingBack = writing;
  }

  /** Throws away a commit that SQLite has made, but that has not been handed over. */
  void dropSealed() {
    cacheIsSuspect |= sealed;
    strayed |= sealed;
    sealed = false;
  }

  /** Whether SQLite has committed a transaction that {@link #settle} has yet to hand over. */
  boolean isSealed() {
    return sealed;
  }

  /**
   * Ends a statement: hands over what it committed, and gives up the locks that it has done with.
   */
  void settle(long rowsWritten, TableChanges tables) {
    try {
      if (sealed) {
        publish(rowsWritten, tables);
      }
    } finally {
      commitsIfEmpty = false;
      releaseUnwantedLocks();
    }
  }

  boolean hasListeners() {
    return backing.hasListeners();
  }

  private void publish(long rowsWritten, TableChanges tables) {
    sealed = false;
    boolean wasSuspect = cacheIsSuspect;
    cacheIsSuspect |= !staged.isEmpty();
    strayed |= changesSchema;
    boolean isEmpty = rowsWritten <= 0 && !changesContent();
    if (isEmpty) {
      staged.clear();
      pageCount = backing.pageCount();
    }
    if (!isEmpty || commitsIfEmpty) {
      RedefinedTables redefined =
          changesSchema && changesSettings() ? new RedefinedTables(backing) : null;
      backing.commit(staged, pageCount, rowsWritten, changesSchema);
      backing.afterCommit(redefined == null ? tables : tables.plus(redefined.afterCommit()));
      if (changesSchema) {
        seenSchema = backing.schema();
      }
      cachedContent = backing.contentId();
      cacheIsSuspect = wasSuspect || isEmpty;
    }
    staged.clear();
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
    for (int number = staged.after(0); number != StagedPages.NONE; number = staged.after(number)) {
      byte[] before = backing.read(number);
      byte[] after = page(number);
      boolean same = number == 1 ? Header.sameContent(before, after) : Arrays.equals(before, after);
      if (!same) {
        return true;
      }
    }
    return false;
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

  /** Whether this transaction's snapshot, or else the latest commit, has the schema last seen. */
  boolean isSchemaAsSeen() {
    if (reading) {
      return backing.schema().equals(seenSchema);
    }
    backing.beginRead();
    boolean same = backing.schema().equals(seenSchema);
    backing.endRead();
    return same;
  }

  /** Takes note of that schema, and gives its bucket. */
  Bucket seeSchema() {
    if (!reading) {
      backing.beginRead();
    }
    try {
      Bucket bucket = bucketOf(backing, shared);
      var _ = meetsOthersChange();
      seenSchema = backing.schema();
      return bucket;
    } finally {
      if (!reading) {
        backing.endRead();
      }
    }
  }

  /** For the snapshot that {@code backing} holds. */
  static Bucket bucketOf(Backing backing, SessionResources shared) {
    try {
      SchemaMemo memo = backing.schema();
      Bucket kept = memo.keptBucket();
      if (kept != null) {
        return kept;
      }
      Schema schema = SchemaReader.read(backing);
      byte[] header = backing.pageCount() == 0 ? null : backing.header();
      return memo.learn(schema, header, backing.account(), shared);
    } catch (RuntimeException e) {
      throw SqlFailure.unreadable(e);
    }
  }

  /** The schema of this transaction's snapshot, or else of the latest commit. */
  Schema schemaOfSnapshot() {
    if (!reading) {
      backing.beginRead();
    }
    try {
      return bucketOf(backing, shared).schema;
    } finally {
      if (!reading) {
        backing.endRead();
      }
    }
  }

  /** The definitions in this transaction's snapshot, or else in the latest commit. */
  List<Definition> readDefinitions() {
    if (!reading) {
      backing.beginRead();
    }
    try {
      return SchemaReader.definitions(backing);
    } catch (RuntimeException e) {
      throw SqlFailure.unreadable(e);
    } finally {
      if (!reading) {
        backing.endRead();
      }
    }
  }

  SchemaMemo seenSchema() {
    return seenSchema;
  }

  boolean hasMetOthersChange() {
    return hasMetOthersChange;
  }

  private boolean meetsOthersChange() {
    boolean differs = !backing.schema().equals(seenSchema);
    hasMetOthersChange |= differs;
    return differs;
  }

  boolean takeStrayed() {
    boolean result = strayed;
    strayed = false;
    return result;
  }

  boolean lastRead(long contentId) {
    return cachedContent == contentId;
  }

  /** The pages that SQLite has read or added since it last emptied its cache. */
  int pagesCached() {
    return pagesCached;
  }

  void onCacheDropped() {
    pagesCached = 0;
  }

  boolean holdsSnapshot() {
    return reading;
  }

  /** Whether SQLite's last request for the write lock since this was last asked was refused. */
  boolean takeRefusedLock() {
    boolean refused = refusedLock;
    refusedLock = false;
    return refused;
  }

  /** Whether the write lock was last refused because of a newer commit, not another writer. */
  boolean snapshotWasStale() {
    return snapshotIsStale;
  }

  @Override
  public void close() {
    sealed = false;
    commitsIfEmpty = false;
    unlock(Access.NONE);
  }
}
