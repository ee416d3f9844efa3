package dev.flotilla.catalog.feed;

import static java.util.Comparator.comparingInt;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.catalog.CatalogPositions;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.SharedRun;
import dev.flotilla.transport.Method;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.feed.FeedStatus;
import dev.flotilla.wire.feed.Position;
import dev.flotilla.wire.feed.Read;
import dev.flotilla.wire.feed.Segment;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a log up to the best one that it has been told of, reading from the nearest nodes first.
 *
 * <p>Taking another log's tail is safe whenever that log is further on, for the reason that Raft's
 * elections are: it holds every published entry that this one does.
 */
public final class FeedReader {
  private static final Logger LOG = LoggerFactory.getLogger(FeedReader.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** Megabytes take many round trips on a connection that has been idle. */
  private static final Duration DISTANT_TIMEOUT = Duration.ofSeconds(6);

  /** A log that lacks more entries than this is left to catch up, and is not asked for routes. */
  public static final int FAR_BEHIND = 20_000;

  /** A long read takes this many entries in one turn of the loop, which also serves queries. */
  private static final int SLICE_ENTRIES = 200;

  /** A long read waits this long for offers, since the first to come need not be the nearest. */
  private static final Duration CHOOSING = Duration.ofSeconds(2);

  /** Another source has other gaps, so a copy that turned to it would have to prune. */
  private static final int RETRIES_IN_COPY = 4;

  private static final Duration RETRY_PAUSE = Duration.ofMillis(250);

  /** How long a copy waits for a source that has trimmed less. It outlasts that one's hold. */
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  /** Pruning looks at the entries of this many sequence numbers in one turn of the loop. */
  private static final int PRUNING_SLICE = 400;

  private record Source(Node node, Method<Read, Segment> method) {}

  private final NodeContext context;
  private final CatalogLog log;
  private final SharedRun<Void> passes;
  private final Map<Source, FeedStatus> offers = new LinkedHashMap<>();
  private boolean closed;
  private long progressNanos;

  /** The distant source that answered last. Its connection is up to speed, and another's is not. */
  private @Nullable Source lastDistant;

  /** What the sources that are being read have published, or 0. */
  private long target;

  public FeedReader(NodeContext context, CatalogLog log) {
    this.context = context;
    this.log = log;
    this.progressNanos = context.loop().nanoTime();
    this.passes = new SharedRun<>(context.loop(), Duration.ZERO, this::pass);
  }

  /** Starts to read from a routing replica, if it is ahead. */
  public void offer(Node replica, FeedStatus status) {
    offer(new Source(replica, FeedCalls.READ), status);
  }

  /** Starts to read from a sequencer, after any nearer node. */
  public void offerSequencer(Node sequencer, long published) {
    FeedStatus status = FeedStatus.newBuilder().setWhole(true).setPublished(published).build();
    offer(new Source(sequencer, FeedCalls.READ_SEQUENCER), status);
  }

  private void offer(Source source, FeedStatus status) {
    if (isAhead(status)) {
      offers.merge(source, status, FeedReader::better);
      passes.join();
    }
  }

  /** An offer may speak only of its log's end, or only of what is published. */
  private static FeedStatus better(FeedStatus one, FeedStatus other) {
    return one.toBuilder()
        .setLast(CatalogPositions.later(one.getLast(), other.getLast()))
        .setPublished(Math.max(one.getPublished(), other.getPublished()))
        .build();
  }

  /** Completes when every offer so far has been read, or has failed. */
  public CompletableFuture<Void> drained() {
    return passes.join();
  }

  public boolean isFarBehind() {
    return target - log.published().getSequence() > FAR_BEHIND;
  }

  /** The reader will never touch the log again. */
  public void close() {
    closed = true;
  }

  private boolean isAhead(FeedStatus status) {
    return status.getWhole()
        && (CatalogPositions.isAfter(status.getLast(), log.last())
            || status.getPublished() > log.published().getSequence());
  }

  private CompletableFuture<Void> pass() {
    target = offers.values().stream().mapToLong(FeedStatus::getPublished).max().orElse(0);
    CompletableFuture<Void> chosen =
        isFarBehind() ? Futures.delay(context.loop(), CHOOSING) : completedFuture(null);
    return chosen.thenCompose(_ -> readOffers()).thenRun(() -> target = 0);
  }

  private CompletableFuture<Void> readOffers() {
    List<Map.Entry<Source, FeedStatus>> nearestFirst =
        offers.entrySet().stream()
            .map(Map.Entry::copyOf)
            .sorted(
                Map.Entry.comparingByKey(
                    comparingInt(this::distanceTo).thenComparing(it -> !it.equals(lastDistant))))
            .toList();
    offers.clear();
    CompletableFuture<Void> pass = completedFuture(null);
    for (Map.Entry<Source, FeedStatus> offer : nearestFirst) {
      pass = pass.thenCompose(_ -> readIfAhead(offer.getKey(), offer.getValue()));
    }
    return pass;
  }

  private CompletableFuture<Void> readIfAhead(Source source, FeedStatus status) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    if (isAhead(status)) {
      readPage(source, 0, done);
    } else {
      done.complete(null);
    }
    return done;
  }

  private void readPage(Source source, int failures, CompletableFuture<Void> done) {
    Read.Builder next =
        Read.newBuilder()
            .setCursor(log.published())
            .setHorizon(log.horizon())
            .setDistant(context.self().isFarFrom(source.node()))
            .setPatient(
                !log.isWhole() && context.loop().nanoTime() - progressNanos < PATIENCE.toNanos());
    log.pruned().ifPresent(next::setPruned);
    Read read = next.build();
    Duration timeout = read.getDistant() && isFarBehind() ? DISTANT_TIMEOUT : TIMEOUT;
    Futures.on(
        context.loop(),
        context.network().call(source.node().name(), source.method(), read, timeout),
        segment -> onPage(source, read, segment, done),
        _ -> {
          lastDistant = null;
          if (!closed && !log.isWhole() && failures < RETRIES_IN_COPY) {
            context.loop().schedule(RETRY_PAUSE, () -> readPage(source, failures + 1, done));
          } else {
            done.complete(null);
          }
        });
  }

  private void onPage(Source source, Read read, Segment segment, CompletableFuture<Void> done) {
    Position cursor = read.getCursor();
    boolean hasMoved = !cursor.equals(log.published()) || !read.getHorizon().equals(log.horizon());
    if (closed || (hasMoved && (segment.hasRestart() || segment.hasPruneTo()))) {
      done.complete(null);
      return;
    }
    progressNanos = context.loop().nanoTime();
    if (read.getDistant()) {
      lastDistant = source;
    }
    if (segment.hasPruneTo()) {
      LOG.info(
          "Going on from entry {} of the catalog, with the gaps of {}",
          cursor.getSequence(),
          source.node().name());
      log.beginPruning(segment.getPruneTo());
      readPage(source, 0, done);
      return;
    }
    if (segment.hasInventory()) {
      long[] held = Longs.toArray(segment.getInventory().getStepsList());
      for (int i = 0; i < held.length; i++) {
        held[i] += i == 0 ? read.getPruned() : held[i - 1];
      }
      prune(source, held, segment.getInventory().getThrough(), done);
      return;
    }
    if (segment.hasRestart()) {
      LOG.info("Copying the whole catalog from {}", source.node().name());
      log.restart(segment.getRestart());
    }
    Position previous = segment.hasRestart() ? CatalogPositions.START : cursor;
    if (segment.getMore()) {
      target = segment.getPublished();
      takeSlices(source, previous, segment.getEntriesList(), done);
    } else {
      takeLastPage(previous, segment);
      done.complete(null);
    }
  }

  /** A slice goes on to the next entry that the log holds, so that gaps cost no turns. */
  private void prune(Source source, long[] held, long through, CompletableFuture<Void> done) {
    long pruned = log.pruned().orElse(through);
    if (closed) {
      done.complete(null);
    } else if (pruned >= through) {
      readPage(source, 0, done);
    } else {
      long next =
          log.entries(pruned, through, 1).stream()
              .mapToLong(Entry::getSequence)
              .findFirst()
              .orElse(through);
      log.prune(
          Math.min(through, next + PRUNING_SLICE),
          sequence -> Arrays.binarySearch(held, sequence) >= 0);
      context.loop().schedule(Duration.ZERO, () -> prune(source, held, through, done));
    }
  }

  private void takeSlices(
      Source source, Position previous, List<Entry> published, CompletableFuture<Void> done) {
    List<Entry> slice = published.subList(0, Math.min(SLICE_ENTRIES, published.size()));
    List<Entry> rest = published.subList(slice.size(), published.size());
    if (closed || !log.accept(previous, slice, target)) {
      done.complete(null);
    } else if (rest.isEmpty()) {
      readPage(nearerThan(source), 0, done);
    } else {
      context
          .loop()
          .schedule(
              Duration.ZERO,
              () -> takeSlices(source, CatalogPositions.of(slice.getLast()), rest, done));
    }
  }

  /** Turns to a nearer node that has got well ahead during a long read, but not in a copy. */
  private Source nearerThan(Source current) {
    long wellAhead = log.published().getSequence() + FAR_BEHIND;
    return offers.entrySet().stream()
        .filter(offer -> log.isWhole() && offer.getValue().getPublished() > wellAhead)
        .map(Map.Entry::getKey)
        .filter(source -> distanceTo(source) < distanceTo(current))
        .findFirst()
        .orElse(current);
  }

  private int distanceTo(Source source) {
    return context.self().distanceTo(source.node());
  }

  private void takeLastPage(Position previous, Segment segment) {
    List<Entry> entries = segment.getEntriesList();
    if (!entries.isEmpty()
        && !CatalogPositions.isAfter(CatalogPositions.of(entries.getLast()), log.last())) {
      entries = entries.stream().filter(e -> e.getSequence() <= segment.getPublished()).toList();
    }
    log.accept(previous, entries, segment.getPublished());
  }
}
