package dev.flotilla.catalog;

import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.feed.Position;
import dev.flotilla.wire.feed.Read;
import dev.flotilla.wire.feed.Segment;
import java.util.List;

/** Serves a log to a {@link FeedReader}, a page at a time. */
public final class FeedSource {
  private static final int PAGE_ENTRIES = 1_000;
  private static final int DISTANT_PAGE_ENTRIES = 4_000;

  private final CatalogLog log;
  private final Trimmer trimmer;

  public FeedSource(CatalogLog log, Trimmer trimmer) {
    this.log = log;
    this.trimmer = trimmer;
  }

  /** The last page also holds the whole tail, so that a reader can swap tails in one step. */
  public Segment readWithTail(Read read) {
    return read(read, read.getDistant() ? DISTANT_PAGE_ENTRIES : PAGE_ENTRIES, true);
  }

  /** For a sequencer, whose loop has no time for large pages. */
  public Segment readPublished(Read read) {
    return read(read, PAGE_ENTRIES, false);
  }

  private Segment read(Read read, int limit, boolean withTail) {
    if (!log.isWhole()) {
      throw Code.UNAVAILABLE.because("the replica is copying the catalog");
    }
    Segment.Builder segment = Segment.newBuilder();
    Position cursor = read.getCursor();
    if (!Positions.canContinue(cursor.getSequence(), read.getHorizon(), log.horizon())) {
      segment.setRestart(log.horizon());
      cursor = Positions.START;
    } else if (!log.holds(cursor)) {
      return segment.build();
    }
    long published = log.published().getSequence();
    List<Entry> page = log.entries(cursor.getSequence(), published, limit);
    segment.addAllEntries(page).setPublished(published);
    if (!page.isEmpty() && page.getLast().getSequence() < published) {
      trimmer.hold();
      segment.setMore(true);
    } else if (withTail) {
      long after = Math.max(published, cursor.getSequence());
      segment.addAllEntries(log.entries(after, Long.MAX_VALUE, Integer.MAX_VALUE));
    }
    return segment.build();
  }
}
