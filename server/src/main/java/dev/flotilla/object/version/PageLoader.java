package dev.flotilla.object.version;

import dev.flotilla.object.cache.PageCache;
import dev.flotilla.object.port.TurnRunners;
import dev.flotilla.pages.Page;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the pages that one turn of a worker misses, and reads ahead: all of a small database at
 * once, a page's neighbours while the cache is filling or the database has just become busy, and
 * ever longer runs for a scan. A scan that goes on becomes a {@link LongScan}.
 */
public final class PageLoader {
  private static final int LONGEST_RUN = 128;

  /**
   * Up to this size, a writer that others wait for reads ahead for them. After a failover, each
   * would otherwise take the lock to a worker and back for one page.
   */
  private static final int WARMED_DATABASE_PAGES = 1_024;

  private static final Page[] NONE = {};

  /** The last run, for a snapshot that is too old for the cache. */
  private Page[] run = NONE;

  private int first;
  private long contentId;
  private @Nullable LongScan scan;

  /** The page must not be among the version's unstored changes. */
  public Page load(
      WorkingCopy pages, Version version, int number, TurnRunners.Pace pace, boolean isAwaited) {
    if (contentId != version.contentId) {
      clear();
      contentId = version.contentId;
    }
    int index = number - first;
    if (index >= 0 && index < run.length) {
      return run[index];
    }
    boolean follows = run.length > 0 && index >= 0 && index <= 2 * run.length;
    if (scan != null && scan.reaches(number)) {
      return scan.read(number, pace);
    }
    if (follows && run.length == LONGEST_RUN && pages.isStreamed(version)) {
      scan = new LongScan(pages.reader, version, number);
      return scan.read(number, pace);
    }
    boolean warms = isAwaited && version.pageCount <= WARMED_DATABASE_PAGES;
    if ((WorkingCopy.isSmall(version) && version.number <= pages.stored().number)
        || (!follows && !warms && pages.wantsNeighbours(version, number))) {
      int start = number - (number - 1) % PageCache.NEIGHBOURS;
      run = pages.load(version, start, PageCache.NEIGHBOURS);
      first = start;
      if (number - first < run.length) {
        return run[number - first];
      }
    }
    int wanted = follows ? Math.min(LONGEST_RUN, 2 * run.length) : 1;
    run = pages.load(version, number, warms ? LONGEST_RUN : wanted);
    first = number;
    return run[0];
  }

  public void clear() {
    if (run.length > 0) {
      run = NONE;
      scan = null;
    }
  }
}
