package dev.flotilla.object.version;

import dev.flotilla.change.TableChanges;
import dev.flotilla.pages.Page;
import dev.flotilla.sql.connection.SchemaMemo;
import dev.flotilla.wire.pages.Revision;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A database as one commit left it. Until that commit is stored, the version holds the pages that
 * it changed and a link to the one before, so a commit that is dropped leaves nothing to undo.
 * Thread-safe.
 */
public final class Version {
  /** What one database may have on its way to the log before its writers wait. */
  static final long DATABASE_BACKLOG_BYTES = 16L << 20;

  private static final long SPILLED_HEAP_BYTES = 4L << 20;

  /**
   * A commit's pages, in rising order. Only the first {@code count} of each array are in use. A
   * page that {@link #isSpilled} is in {@code spill}.
   *
   * @param earlier for each class of page numbers, the last version before this one that changed
   *     such a page. A busy database has hundreds of unstored commits, too many to search each.
   */
  public record Changes(
      Version previous,
      int[] numbers,
      Page[] pages,
      int count,
      @Nullable Spill spill,
      @Nullable Version[] earlier) {
    private static final int CLASSES = 64;
    private static final @Nullable Version[] NONE = new Version[CLASSES];

    Changes(Version previous, int[] numbers, Page[] pages, int count, @Nullable Spill spill) {
      this(previous, numbers, pages, count, spill, lastChangesUpTo(previous));
    }

    private static @Nullable Version[] lastChangesUpTo(Version version) {
      Changes changes = version.changes;
      if (changes == null) {
        return NONE;
      }
      @Nullable Version[] last = changes.earlier.clone();
      for (int i = 0; i < changes.count; i++) {
        last[changes.numbers[i] % CLASSES] = version;
      }
      return last;
    }

    /** The last earlier commit that may have changed the page, unless that is stored. */
    @Nullable Changes earlierOf(int page) {
      Version version = earlier[page % CLASSES];
      return version == null ? null : version.changes;
    }
  }

  private static final byte[] NO_BYTES = {};

  public final long number;
  public final int pageCount;

  /** See {@link dev.flotilla.pages.DeleteCeiling}. */
  public final int deleteCeiling;

  /** The revision's time may be put later, until its commit is given to the log. */
  public volatile Revision revision;

  /** See {@link dev.flotilla.sql.connection.Backing#contentId}. */
  public final long contentId;

  public final SchemaMemo schema;

  /**
   * What it holds until it is stored. A commit that changes rows but no page still takes a log
   * entry, so it weighs as one page. One that has spilled holds back only its own database.
   */
  public final long weightBytes;

  /** What its commit has on disk, if that was too large for memory. */
  public final @Nullable Spill spill;

  /** The start of page 1, once somebody has read it. */
  public volatile byte @Nullable [] header;

  /** What its commit has changed, until that is stored. The names may take megabytes. */
  volatile TableChanges tables = TableChanges.UNKNOWN;

  /** What those took when they were set. */
  private long tablesBytes;

  /** A hint that a draft is writing the next version, so that a second would be in vain. */
  public volatile boolean isDrafted;

  /** Null once the store has them, and so all earlier ones too. */
  public volatile @Nullable Changes changes;

  /** These pages go once this is the head and is stored, so a quiet database holds none. */
  volatile RecentPages recent;

  Version(
      Revision revision,
      int deleteCeiling,
      long contentId,
      SchemaMemo schema,
      @Nullable Changes changes) {
    this.deleteCeiling = deleteCeiling;
    this.number = revision.getVersion();
    this.pageCount = revision.getPageCount();
    this.revision = revision;
    this.contentId = contentId;
    this.schema = schema;
    this.changes = changes;
    this.recent = changes == null ? RecentPages.NONE : recentAfter(changes);
    this.spill = changes == null ? null : changes.spill;
    long bytes = changes == null ? 0 : (long) Math.max(1, changes.count) * Page.BYTES;
    this.weightBytes = spill == null ? bytes : Math.min(bytes, DATABASE_BACKLOG_BYTES);
  }

  /** Call it before any other thread has the version. */
  public void setTables(TableChanges changed) {
    tables = changed;
    tablesBytes = changed.heapBytes();
  }

  /** Until it is stored. Of a commit that has spilled, a few entries at a time are on the heap. */
  long heapBytes() {
    return tablesBytes + (spill == null ? weightBytes : Math.min(weightBytes, SPILLED_HEAP_BYTES));
  }

  /** There are none unless commits have lately overlapped. */
  private static RecentPages recentAfter(Changes changes) {
    RecentPages before = changes.previous.recent;
    boolean isBusy = before != RecentPages.NONE || changes.previous.changes != null;
    return isBusy && changes.spill == null
        ? before.with(changes.numbers, changes.pages, changes.count)
        : RecentPages.NONE;
  }

  /** Stands in for a page whose bytes are on disk. */
  static Page spilled(long version, int chainCost) {
    return new Page(version, NO_BYTES, chainCost, false);
  }

  static boolean isSpilled(Page page) {
    return page.bytes().length == 0;
  }

  /** The page, if the last commit that changed it is not stored yet. See {@link #isSpilled}. */
  @Nullable Page unstored(int page) {
    return unstored(page, /* fetches= */ false);
  }

  /** Like {@link #unstored}, or else the page if it has been written lately. */
  @Nullable Page onHeap(int page) {
    Page found = recent.find(page);
    return found != null ? found : unstored(page);
  }

  /**
   * The page, as {@link #unstored} has it but with its bytes, for which it may wait for the disk.
   */
  public @Nullable Page fetchUnstored(int page) {
    return unstored(page, /* fetches= */ true);
  }

  private @Nullable Page unstored(int page, boolean fetches) {
    for (Changes at = changes; at != null; at = at.earlierOf(page)) {
      int index = Arrays.binarySearch(at.numbers, 0, at.count, page);
      if (index >= 0) {
        Page found = at.pages[index];
        return fetches && at.spill != null && isSpilled(found)
            ? at.spill.readPage(page, found.chainCost())
            : found;
      }
    }
    return null;
  }
}
