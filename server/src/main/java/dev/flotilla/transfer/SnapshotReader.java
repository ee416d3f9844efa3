package dev.flotilla.transfer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.runtime.Pieces;
import dev.flotilla.runtime.Window;
import dev.flotilla.wire.copy.ReadPages;
import dev.flotilla.wire.copy.Snapshot;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** A snapshot's pages in order, which is a SQLite file, or some of them. */
final class SnapshotReader implements Pieces {
  private final PatientCalls leaders;
  private final Whereabouts database;
  private final Snapshot snapshot;
  private final SnapshotLease lease;

  /** The pages to give. Empty stands for all. */
  private final List<Integer> numbers;

  private final int pageCount;
  private final Window window;

  /** The pieces that have been asked of the leader, and not yet given out. */
  private final Queue<CompletableFuture<byte[]>> ahead = new ArrayDeque<>();

  private int pagesRead;

  SnapshotReader(
      PatientCalls leaders,
      Window window,
      Whereabouts database,
      Snapshot snapshot,
      List<Integer> numbers,
      long id) {
    this.leaders = leaders;
    this.window = window;
    this.database = database;
    this.snapshot = snapshot;
    this.lease = new SnapshotLease(leaders, database, snapshot, id);
    this.numbers = numbers;
    this.pageCount = numbers.isEmpty() ? snapshot.getRevision().getPageCount() : numbers.size();
  }

  @Override
  public boolean hasNext() {
    return !ahead.isEmpty() || pagesRead < Math.max(pageCount, 1);
  }

  @Override
  public CompletableFuture<byte[]> next() {
    if (pageCount == 0) {
      // SQLite would take an empty file, but other tools take it for a failed download.
      pagesRead = 1;
      return completedFuture(FileHeader.emptyDatabase());
    }
    while (pagesRead < pageCount && window.room() > 0) {
      int count = Math.min(CopyCalls.MAX_PAGES, pageCount - pagesRead);
      ahead.add(window.add(1, read(pagesRead + 1, count)));
      pagesRead += count;
    }
    return ahead.remove().whenComplete((_, _) -> window.release(1));
  }

  /** Any run of its pages, until it is closed. */
  CompletableFuture<byte[]> read(int first, int count) {
    if (count < pageCount) {
      lease.start();
    }
    ReadPages.Builder request =
        numbers.isEmpty()
            ? ReadPages.newBuilder().setFirst(first).setCount(count)
            : ReadPages.newBuilder().addAllNumbers(numbers.subList(first - 1, first - 1 + count));
    return database
        .call(route -> {
          ReadPages routed = request.setSnapshot(snapshot.toBuilder().setRoute(route)).build();
          return leaders.readLarge(() -> leaders.call(route, CopyCalls.READ, routed));
        })
        .thenApply(pages -> pages.getBytes().toByteArray());
  }

  @Override
  public void close() {
    window.release(ahead.size());
    ahead.clear();
    lease.end();
  }
}
