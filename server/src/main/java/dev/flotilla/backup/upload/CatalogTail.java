package dev.flotilla.backup.upload;

import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.ArchiveEnd;
import dev.flotilla.backup.archive.Chain;
import dev.flotilla.backup.archive.Point;
import dev.flotilla.backup.archive.Segment;
import dev.flotilla.backup.archive.TermHistory;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.raft.Position;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uploads, from a host, the catalog's entries that the sequencer has not. A central outage leaves
 * some, and their databases are used for as long as it lasts. It claims no time for them.
 */
final class CatalogTail {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogTail.class);

  static final Duration PERIOD = Duration.ofSeconds(2);

  /** The sequencer has this many periods to upload an entry. */
  private static final int PATIENCE = 3;

  /** After a replica could not go on from the archive's end. Asking keeps it from trimming. */
  private static final int REST = 10;

  private final Archive archive;
  private final TermHistory history;
  private final Function<Position, dev.flotilla.wire.feed.Segment> pageAfter;

  /** The last published entry at each of the last steps. */
  private final Deque<Long> published = new ArrayDeque<>();

  private @Nullable Point end;

  private int restingSteps;

  CatalogTail(
      Archive archive,
      TermHistory history,
      Function<Position, dev.flotilla.wire.feed.Segment> pageAfter) {
    this.archive = archive;
    this.history = history;
    this.pageAfter = pageAfter;
  }

  /** Call it once in each period. */
  void step() {
    if (restingSteps > 0) {
      restingSteps--;
      return;
    }
    try {
      end = follow(end == null ? logOf(archive.latest()).end() : end);
    } catch (Failure failure) {
      end = null;
      LOG.debug("The catalog's last entries cannot be backed up now: {}", failure.getMessage());
    }
  }

  private @Nullable Point follow(Point known) {
    long head = read(known).getPublished();
    published.add(head);
    long due = published.size() > PATIENCE ? published.remove() : 0;
    if (head == 0) {
      restingSteps = end == null ? REST : 0;
      return null;
    }
    Point reached = known;
    if (head > known.index()) {
      for (Segment segment : archive.segmentsAfter(known).toList()) {
        reached = segment.continues(reached) ? segment.end() : reached;
      }
    }
    return reached.index() >= due ? reached : upload(due);
  }

  private Point upload(long due) {
    Chain newest = archive.latest();
    Chain chain = logOf(newest);
    Point reached = chain.end();
    if (!new ArchiveEnd(archive.listFromNewest()).isIn(history, 0)) {
      throw notInReach();
    }
    while (reached.index() < due && archive.forks().isEmpty()) {
      var page = read(reached);
      List<Entry> entries =
          page.getEntriesList().stream()
              .filter(entry -> entry.getSequence() <= page.getPublished())
              .toList();
      if (entries.isEmpty() || page.hasRestart()) {
        break;
      }
      Entry last = entries.getLast();
      Chain passed = last.getSequence() >= newest.end().index() ? newest : chain;
      Point next =
          new Point(Point.position(last.getEpoch(), last.getSequence()), passed.completeMillis());
      archive.put(
          new Segment(reached.position(), next, 0),
          history.termIdAt(next.position()).orElseThrow(CatalogTail::notInReach),
          entries.stream().map(Entry::toByteString).toList());
      reached = next;
    }
    return reached;
  }

  /** A replica may only be behind, so it is for the sequencer to note a fork. */
  private static Failure notInReach() {
    return Code.UNAVAILABLE.because("no routing replica in reach has that history");
  }

  /** Going on from a snapshot that the log has yet to reach would leave a gap before it. */
  private Chain logOf(Chain newest) {
    return archive
        .behind(newest)
        .filter(earlier -> {
          var page = read(earlier.end());
          return page.getEntriesCount() > 0 && !page.hasRestart();
        })
        .orElse(newest);
  }

  private dev.flotilla.wire.feed.Segment read(Point after) {
    return pageAfter.apply(after.position());
  }
}
