package dev.flotilla.object;

import dev.flotilla.pages.Page;
import dev.flotilla.session.SchemaMemo;
import dev.flotilla.wire.pages.Revision;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A database as one commit left it. Until that commit is stored, the version holds the pages that
 * it changed and a link to the one before, so a commit that is dropped leaves nothing to undo.
 * Thread-safe.
 */
final class Version {
  /** A commit's pages, in rising order. Only the first {@code count} of each array are in use. */
  record Changes(Version previous, int[] numbers, Page[] pages, int count) {}

  final long number;
  final int pageCount;
  final Revision revision;

  /** See {@link dev.flotilla.session.Backing#contentId}. */
  final long contentId;

  final SchemaMemo schema;

  /** The start of page 1, once somebody has read it. */
  volatile byte @Nullable [] header;

  /** Null once the store has them, and so all earlier ones too. */
  volatile @Nullable Changes changes;

  Version(Revision revision, long contentId, SchemaMemo schema, @Nullable Changes changes) {
    this.number = revision.getVersion();
    this.pageCount = revision.getPageCount();
    this.revision = revision;
    this.contentId = contentId;
    this.schema = schema;
    this.changes = changes;
  }

  /** The page, if the last commit that changed it is not stored yet. */
  @Nullable Page unstored(int page) {
    for (Changes at = changes; at != null; at = at.previous.changes) {
      int index = Arrays.binarySearch(at.numbers, 0, at.count, page);
      if (index >= 0) {
        return at.pages[index];
      }
    }
    return null;
  }

  /**
   * What it holds until it is stored. A commit that changes rows but no page still takes a log
   * entry, so it weighs as one page.
   */
  long weightBytes() {
    Changes held = changes;
    return held == null ? 0 : (long) Math.max(1, held.count) * Page.BYTES;
  }
}
