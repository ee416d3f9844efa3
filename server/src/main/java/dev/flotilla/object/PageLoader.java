package dev.flotilla.object;

import dev.flotilla.pages.Page;

/**
 * Fetches the pages that one turn of a worker misses, and reads ahead: all of a small database at
 * once, and ever longer runs for a scan.
 */
final class PageLoader {
  private static final int SMALL_DATABASE_PAGES = 16;
  private static final int LONGEST_RUN = 128;
  private static final Page[] NONE = {};

  /** The last run, for a snapshot that is too old for the cache. */
  private Page[] run = NONE;

  private int first;
  private long contentId;

  /** The page must not be among the version's unstored changes. */
  Page load(WorkingCopy pages, Version version, int number) {
    int index = number - first;
    boolean isOfVersion = run.length > 0 && contentId == version.contentId;
    if (isOfVersion && index >= 0 && index < run.length) {
      return run[index];
    }
    int wanted = 1;
    if (number == 1 && version.pageCount <= SMALL_DATABASE_PAGES) {
      wanted = version.pageCount;
    } else if (isOfVersion && index >= run.length && index <= 2 * run.length) {
      wanted = Math.min(LONGEST_RUN, 2 * run.length);
    }
    run = pages.load(version, number, wanted);
    first = number;
    contentId = version.contentId;
    return run[0];
  }

  void clear() {
    if (run.length > 0) {
      run = NONE;
    }
  }
}
