package dev.flotilla.host.read;

import com.google.protobuf.ByteString;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.pages.Page;
import dev.flotilla.pages.PagePatch;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.protocol.ReadCalls;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.read.CopyUpdate;
import dev.flotilla.wire.read.Fetch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The pages that a copy holds, all of one version. Commits bring them up to date. A page that a
 * read has missed is fetched with its neighbours, at the version of that moment, and is then taken
 * through the commits that have come meanwhile. It belongs to the loop, but for {@link #want}.
 */
final class CopyPages {
  /** Pages are fetched in runs of this many, which begin at page 1. */
  private static final int RUN_PAGES = 32;

  private static final int RUNS_PER_FETCH = CopyCalls.MAX_PAGES / RUN_PAGES;
  private static final int MAX_WANTED_RUNS = 256;
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /**
   * Nothing is evicted, so a full copy cannot thrash. It starts over this often while it misses.
   */
  private static final long RELEARN_NANOS = Duration.ofMinutes(1).toNanos();

  private final Loop loop;
  private final ShardClient shards;
  private final Route route;
  private final IntSupplier allowedPages;
  private final int eagerPages;
  private final Runnable onFetched;

  /** The first page of each. */
  private final NavigableSet<Integer> wantedRuns = new ConcurrentSkipListSet<>();

  private final AtomicInteger wantedCount = new AtomicInteger();
  private PageTree tree = PageTree.EMPTY;
  private CopyUpdate update = CopyUpdate.getDefaultInstance();
  private long startedNanos;

  /**
   * While a fetch is under way, what has changed since its version. Each fetch has its own list.
   */
  private @Nullable List<PagePatch> sinceFetch;

  CopyPages(
      Loop loop,
      ShardClient shards,
      Route route,
      IntSupplier allowedPages,
      int eagerPages,
      Runnable onFetched) {
    this.eagerPages = eagerPages;
    this.loop = loop;
    this.shards = shards;
    this.route = route;
    this.allowedPages = allowedPages;
    this.onFetched = onFetched;
  }

  PageTree tree() {
    return tree;
  }

  /** The update that the pages are those of. */
  CopyUpdate update() {
    return update;
  }

  /** For any thread. */
  void want(int number) {
    int first = (number - 1) / RUN_PAGES * RUN_PAGES + 1;
    if (wantedCount.get() < MAX_WANTED_RUNS && wantedRuns.add(first)) {
      wantedCount.incrementAndGet();
    }
  }

  /**
   * The update may repeat commits. If it leaves some out, the pages cannot be brought up to date.
   */
  void apply(CopyUpdate next, List<ByteString> firstPages) {
    long missed = next.getVersion() - update.getVersion();
    int count = next.getCommitsCount();
    boolean follows = next.getLineage() == update.getLineage() && missed >= 0 && missed <= count;
    update = next;
    if (!follows || next.getStartsOver() || hasWrongPages()) {
      startOver();
    } else {
      for (ByteString commit : next.getCommitsList().subList(count - (int) missed, count)) {
        PagePatch.allIn(new CommitEntry(commit)).forEach(this::apply);
      }
    }
    for (int i = 0; i < firstPages.size(); i++) {
      tree = tree.with(i + 1, firstPages.get(i).toByteArray());
    }
    fetchIfWanted();
  }

  private boolean isFull() {
    return tree.size() >= allowedPages.getAsInt();
  }

  /** Other copies need its room, or it has been full for long and still misses. */
  private boolean hasWrongPages() {
    return tree.size() > allowedPages.getAsInt() + CopyCalls.MAX_PAGES
        || (isFull() && !wantedRuns.isEmpty() && loop.nanoTime() - startedNanos > RELEARN_NANOS);
  }

  private void startOver() {
    tree = PageTree.EMPTY;
    sinceFetch = null;
    startedNanos = loop.nanoTime();
    for (int first = 1; first <= Math.min(eagerPages, update.getPageCount()); first += RUN_PAGES) {
      want(first);
    }
  }

  private void apply(PagePatch patch) {
    byte[] before = tree.get(patch.number());
    if (before != null || (patch.isWhole() && !isFull())) {
      tree = tree.with(patch.number(), patch.applyTo(before));
    }
    if (sinceFetch != null) {
      sinceFetch.add(patch);
    }
  }

  void fetchIfWanted() {
    if (sinceFetch != null || wantedRuns.isEmpty() || isFull()) {
      return;
    }
    Fetch.Builder fetch =
        Fetch.newBuilder()
            .setRoute(route)
            .setLineage(update.getLineage())
            .setVersion(update.getVersion());
    for (Integer first;
        fetch.getRunsCount() < RUNS_PER_FETCH && (first = wantedRuns.pollFirst()) != null; ) {
      wantedCount.decrementAndGet();
      int count = Math.min(RUN_PAGES, update.getPageCount() + 1 - first);
      if (IntStream.range(first, first + count).anyMatch(number -> tree.get(number) == null)) {
        fetch.addRunsBuilder().setFirst(first).setCount(count);
      }
    }
    if (fetch.getRunsCount() > 0) {
      send(fetch.build());
    }
  }

  @SuppressWarnings("ReferenceEquality") // A fetch is known by its list.
  private void send(Fetch fetch) {
    List<PagePatch> since = new ArrayList<>();
    sinceFetch = since;
    Futures.on(
        loop,
        shards.call(route.getShard(), ReadCalls.FETCH, fetch, TIMEOUT),
        pages -> {
          if (sinceFetch == since) {
            sinceFetch = null;
            add(fetch, pages.getBytes(), since);
            onFetched.run();
            fetchIfWanted();
          }
        },
        _ -> sinceFetch = sinceFetch == since ? null : sinceFetch);
  }

  private void add(Fetch fetch, ByteString bytes, List<PagePatch> since) {
    Map<Integer, byte[]> pages = new HashMap<>();
    int at = 0;
    for (Fetch.Run run : fetch.getRunsList()) {
      for (int i = 0; i < run.getCount(); i++, at += Page.BYTES) {
        pages.put(run.getFirst() + i, bytes.substring(at, at + Page.BYTES).toByteArray());
      }
    }
    since.forEach(
        patch -> pages.computeIfPresent(patch.number(), (_, page) -> patch.applyTo(page)));
    pages.forEach((number, page) -> tree = tree.with(number, page));
  }
}
