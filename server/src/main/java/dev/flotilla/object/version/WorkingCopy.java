package dev.flotilla.object.version;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.flotilla.change.TableChanges;
import dev.flotilla.object.cache.MissPace;
import dev.flotilla.object.cache.PageCache;
import dev.flotilla.pages.Header;
import dev.flotilla.pages.Page;
import dev.flotilla.pages.PageReader;
import dev.flotilla.sql.connection.SchemaMemo;
import dev.flotilla.wire.pages.Volume;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.jspecify.annotations.Nullable;

/**
 * A database's pages as its leader sees them: what the store holds, under the commits that are
 * still being replicated. Any thread reads it, and only the loop moves it on.
 *
 * <p>A page is looked for among a version's recent pages and unstored changes, then in the cache,
 * then in the store. A commit enters the cache before it leaves its version, so a reader never
 * falls between the two.
 */
public final class WorkingCopy {
  /** A commit's further pages only leave the cache, since copying them would hold the loop. */
  private static final int MAX_CACHED_CHANGES = 256;

  /** Even that would take too long for a larger commit, so it empties the database's cache. */
  private static final int MAX_REMOVED_CHANGES = 4096;

  final PageReader reader;
  private final PageCache cache;
  private final MissPace misses = new MissPace();

  private volatile long cacheOwner;
  private volatile boolean isUncached;
  private volatile Version head;
  private volatile Version stored;

  public WorkingCopy(PageReader reader, Volume volume, PageCache cache) {
    this.reader = reader;
    this.cache = cache;
    this.cacheOwner = cache.newName();
    this.stored =
        new Version(
            volume.getHead(), volume.getDeleteCeiling(), cacheOwner, new SchemaMemo(), null);
    this.head = stored;
  }

  /** The newest commit that has been handed to the log. */
  public Version head() {
    return head;
  }

  /** The newest commit that is on a majority's disks. No answer that has left saw a later one. */
  public Version stored() {
    return stored;
  }

  /** For a commit that is not {@linkplain #markStored marked as stored} yet. */
  public TableChanges tablesChangedBy(long number) {
    Version version = head;
    for (Version.Changes at = version.changes;
        at != null && version.number > number;
        at = version.changes) {
      version = at.previous();
    }
    return version.number == number ? version.tables : TableChanges.UNKNOWN;
  }

  /** Whether such a commit is known to keep the schema, and the header's settings. */
  @SuppressWarnings("ReferenceEquality") // A memo is its identity.
  public boolean changesOnlyRows(long number) {
    Version version = head;
    for (Version.Changes changes;
        (changes = version.changes) != null;
        version = changes.previous()) {
      if (version.number == number) {
        byte[] before = changes.previous().header;
        byte[] after = version.header;
        return version.schema == changes.previous().schema
            && before != null
            && after != null
            && Header.sameSettings(before, after);
      }
    }
    return false;
  }

  /** Says whether the pages that are read or committed from now on are to pass the caches by. */
  public void keepOutOfCache(boolean uncached) {
    if (isUncached != uncached) {
      isUncached = uncached;
    }
  }

  long newContentId() {
    return cache.newName();
  }

  /** Makes a commit visible to those that write next. */
  public void publish(Version next) {
    checkState(next.number == head.number + 1, "a commit does not follow the head");
    head = next;
  }

  public synchronized void markStored(Version next) {
    Version.Changes changes = requireNonNull(next.changes);
    checkState(changes.previous() == stored, "commits are stored out of order");
    if (isUncached || changes.count() > MAX_REMOVED_CHANGES || changes.spill() != null) {
      cacheOwner = cache.newName();
    } else {
      updateCache(changes);
    }
    stored = next;
    next.changes = null;
    next.tables = TableChanges.UNKNOWN;
    if (next == head) {
      next.recent = RecentPages.NONE;
    }
    if (next.spill != null) {
      next.spill.markStored();
    }
  }

  /** A large commit adds no page, since it would push many others out. */
  private void updateCache(Version.Changes changes) {
    boolean isLarge = changes.count() > MAX_CACHED_CHANGES;
    for (int i = 0, copied = 0; i < changes.count(); i++) {
      int number = changes.numbers()[i];
      if (!isLarge || (copied < MAX_CACHED_CHANGES && cache.has(cacheOwner, number))) {
        cache.put(cacheOwner, number, changes.pages()[i]);
        copied++;
      } else {
        cache.remove(cacheOwner, number);
      }
    }
  }

  /**
   * False if the page is not in memory.
   *
   * @param published the last of the version's commits that is, or will be, in the log
   */
  public boolean copy(
      Version version, long published, int number, MemorySegment memory, long offset) {
    Page page = version.onHeap(number);
    if (page == null) {
      // A part of a small database would save no load, so its pages all fare as the first does.
      int used = !isSmall(version) ? 1 : number == 1 ? version.pageCount : 0;
      return cache.copy(cacheOwner, number, published, used, memory, offset);
    }
    if (Version.isSpilled(page)) {
      return false;
    }
    copy(page, memory, offset);
    return true;
  }

  public static void copy(Page page, MemorySegment memory, long offset) {
    MemorySegment.copy(page.bytes(), 0, memory, ValueLayout.JAVA_BYTE, offset, Page.BYTES);
  }

  /** Null if the page is not in memory. Its bytes may be {@code scratch}. */
  public @Nullable Page find(Version version, long published, int number, byte[] scratch) {
    Page page = version.onHeap(number);
    if (page == null) {
      return cache.get(cacheOwner, number, published, scratch);
    }
    return Version.isSpilled(page) ? null : page;
  }

  /**
   * Reads from the store, and so may wait for the disk. It gives the first page, which must not be
   * among the version's unstored changes, and those of the others that it can.
   */
  Page[] load(Version version, int first, int wanted) {
    Version newest = stored;
    boolean isBehind = newest.number < version.number;
    int end = Math.min(first + wanted, Math.min(version.pageCount, newest.pageCount) + 1);
    int count = Math.max(1, end - first);
    Page[] pages =
        isUncached
            ? reader.stream(first, count, newest.number)
            : loadIntoCache(newest, first, count);
    if (isBehind) {
      // A commit that is not stored yet may have changed the others.
      return new Page[] {pages[0]};
    }
    for (Page page : pages) {
      if (page.version() > version.number) {
        return reader.read(first, pages.length, version.number);
      }
    }
    return pages;
  }

  private Page[] loadIntoCache(Version newest, int first, int count) {
    Page[] pages = reader.read(first, count, newest.number);
    cache.onLoaded();
    offer(newest, first, pages);
    return pages;
  }

  /** Whether the database is loaded whole, which costs little more than one page does. */
  static boolean isSmall(Version version) {
    return version.pageCount <= PageCache.NEIGHBOURS;
  }

  /** Whether a scan should pass the cache by, since it would only push other pages out. */
  boolean isStreamed(Version version) {
    return version.number <= stored.number && version.pageCount > cache.capacity() / 2;
  }

  /** Notes a miss, and says whether the page's neighbours are worth their room in the cache. */
  boolean wantsNeighbours(Version version, int number) {
    return version.number <= stored.number
        && !isStreamed(version)
        && (misses.onMiss(cache, version.pageCount) || cache.hasRoomNear(cacheOwner, number));
  }

  private synchronized void offer(Version readAt, int first, Page[] pages) {
    for (int i = 0; i < pages.length && readAt == stored; i++) {
      cache.put(cacheOwner, first + i, pages[i]);
    }
  }
}
