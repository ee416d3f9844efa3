package dev.flotilla.transfer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.runtime.Pieces;
import dev.flotilla.wire.copy.ReadPages;
import dev.flotilla.wire.copy.Snapshot;
import java.util.concurrent.CompletableFuture;

/** A snapshot's pages in order, which is a SQLite file. */
final class SnapshotReader implements Pieces {
  private final Leaders leaders;
  private final Whereabouts database;
  private final Snapshot snapshot;
  private final SnapshotLease lease;
  private final int pageCount;
  private int pagesRead;

  SnapshotReader(Leaders leaders, Whereabouts database, Snapshot snapshot, long id) {
    this.leaders = leaders;
    this.database = database;
    this.snapshot = snapshot;
    this.lease = new SnapshotLease(leaders, database, snapshot, id);
    this.pageCount = snapshot.getRevision().getPageCount();
  }

  @Override
  public boolean hasNext() {
    return pagesRead < Math.max(pageCount, 1);
  }

  @Override
  public CompletableFuture<byte[]> next() {
    if (pageCount == 0) {
      // SQLite would take an empty file, but other tools take it for a failed download.
      pagesRead = 1;
      return completedFuture(FileHeader.emptyDatabase());
    }
    int count = Math.min(CopyCalls.MAX_PAGES, pageCount - pagesRead);
    int first = pagesRead + 1;
    pagesRead += count;
    return read(first, count);
  }

  /** Any run of pages, until it is closed. */
  CompletableFuture<byte[]> read(int first, int count) {
    if (count < pageCount) {
      lease.start();
    }
    ReadPages.Builder request = ReadPages.newBuilder().setFirst(first).setCount(count);
    return database
        .call(route ->
            leaders.read(
                route,
                CopyCalls.READ,
                request.setSnapshot(snapshot.toBuilder().setRoute(route)).build()))
        .thenApply(pages -> pages.getBytes().toByteArray());
  }

  @Override
  public void close() {
    lease.end();
  }
}
