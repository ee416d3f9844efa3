package dev.flotilla.catalog.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.catalog.CatalogPositions;
import dev.flotilla.catalog.Trimmer;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.feed.EpochId;
import dev.flotilla.wire.feed.Position;
import dev.flotilla.wire.feed.Read;
import dev.flotilla.wire.feed.Segment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Serves a log to a {@link FeedReader}, a page at a time. */
public final class FeedSource {
  private static final int PAGE_ENTRIES = 1_000;
  private static final int DISTANT_PAGE_ENTRIES = 4_000;

  /** A distant reader must gain on the feed, though it can ask only once in each round trip. */
  private static final int DISTANT_ANSWER_BYTES = 4 << 20;

  private static final int INVENTORY_ENTRIES = 100_000;

  private final NodeContext context;
  private final CatalogLog log;
  private final Trimmer trimmer;

  public FeedSource(NodeContext context, CatalogLog log, Trimmer trimmer) {
    this.context = context;
    this.log = log;
    this.trimmer = trimmer;
  }

  /** The last page also holds the whole tail, so that a reader can swap tails in one step. */
  public CompletableFuture<Segment> readWithTail(Read read) {
    if (callsForPruning(read)) {
      return guidePruning(read);
    }
    return read.getDistant()
        ? extend(read, read(read, DISTANT_PAGE_ENTRIES, true))
        : completedFuture(read(read, PAGE_ENTRIES, true));
  }

  /** Adds what the reader would ask for next, a page in each turn, but never the last page. */
  private CompletableFuture<Segment> extend(Read first, Segment pages) {
    if (!pages.getMore() || pages.getSerializedSize() >= DISTANT_ANSWER_BYTES) {
      return completedFuture(pages);
    }
    Read next =
        Read.newBuilder()
            .setCursor(CatalogPositions.of(pages.getEntriesList().getLast()))
            .setHorizon(pages.hasRestart() ? pages.getRestart() : first.getHorizon())
            .build();
    return CompletableFuture.supplyAsync(
            () -> read(next, DISTANT_PAGE_ENTRIES, false),
            task -> context.loop().schedule(Duration.ZERO, task))
        .thenCompose(page ->
            page.getMore() && !page.hasRestart()
                ? extend(first, pages.toBuilder().mergeFrom(page).build())
                : completedFuture(pages));
  }

  /** For a sequencer, whose loop has no time for large pages. */
  public CompletableFuture<Segment> readPublished(Read read) {
    return callsForPruning(read)
        ? guidePruning(read)
        : completedFuture(read(read, PAGE_ENTRIES, false));
  }

  public CompletableFuture<EpochId> epochIdAt(Position position) {
    EpochId.Builder answer = EpochId.newBuilder();
    log.epochIdAt(position).ifPresent(answer::setId);
    return completedFuture(answer.build());
  }

  /** Whether the reader cannot go on as it is, but need not start from nothing. */
  private boolean callsForPruning(Read read) {
    return log.isWhole()
        && read.getCursor().getSequence() > 0
        && !canContinue(read)
        && (read.getPatient() || CatalogPositions.covers(log.horizon(), read.getHorizon()));
  }

  private boolean canContinue(Read read) {
    return !read.hasPruned()
        && CatalogPositions.canContinue(
            read.getCursor().getSequence(), read.getHorizon(), log.horizon());
  }

  private CompletableFuture<Segment> guidePruning(Read read) {
    if (!CatalogPositions.covers(log.horizon(), read.getHorizon())) {
      throw Code.UNAVAILABLE.because("the source has not trimmed as far as the reader yet");
    }
    trimmer.hold();
    if (!log.horizon().equals(read.getHorizon())) {
      return completedFuture(Segment.newBuilder().setPruneTo(log.horizon()).build());
    }
    return context
        .offload(log.inventory(read.getPruned(), read.getCursor().getSequence(), INVENTORY_ENTRIES))
        .thenApply(inventory -> Segment.newBuilder().setInventory(inventory).build());
  }

  private Segment read(Read read, int limit, boolean withTail) {
    if (!log.isWhole()) {
      throw Code.UNAVAILABLE.because("the replica is copying the catalog");
    }
    Segment.Builder segment = Segment.newBuilder();
    Position cursor = read.getCursor();
    if (!canContinue(read)) {
      segment.setRestart(log.horizon());
      cursor = CatalogPositions.START;
    } else if (CatalogPositions.isPast(log.horizon(), cursor.getSequence()) && !log.holds(cursor)) {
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
