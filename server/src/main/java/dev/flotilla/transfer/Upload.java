package dev.flotilla.transfer;

import static dev.flotilla.sql.connection.Backing.PAGE_BYTES;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Pieces;
import dev.flotilla.runtime.Window;
import dev.flotilla.sqlite.file.DiskFile;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.copy.TakeSnapshot;
import dev.flotilla.wire.copy.UploadPart;
import dev.flotilla.wire.shard.Grant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * A SQLite file or a dump on its way into an empty database. It is kept and checked whole before
 * the first page goes to the shard, where the last page commits them all. Use it on the loop only.
 */
public final class Upload {
  private static final int PART_BYTES = CopyCalls.MAX_PAGES * PAGE_BYTES;

  private record Checked(DiskFile file, int pageCount) {}

  private final Job job;
  private final PatientCalls leaders;
  private final Window.Budget windows;
  private final RandomGenerator random;
  private final Whereabouts database;
  private final Grant grant;

  /** Where the database was last found. */
  private Route target;

  Upload(
      Job job,
      PatientCalls leaders,
      Window.Budget windows,
      RandomGenerator random,
      Route target,
      Whereabouts database,
      Grant grant) {
    this.job = job;
    this.leaders = leaders;
    this.windows = windows;
    this.random = random;
    this.target = target;
    this.database = database;
    this.grant = grant;
  }

  public CompletableFuture<?> write(ByteString piece) {
    return job.run(scratch -> scratch.appendToInput(piece.toByteArray()));
  }

  /**
   * Gives the database's id. Every failure but {@code OUTCOME_UNKNOWN} has left the database empty.
   */
  public CompletableFuture<String> finish() {
    return finish(QuotedLineEnds.REFUSE);
  }

  public CompletableFuture<String> finish(QuotedLineEnds reading) {
    return job.run(
            scratch -> {
              DiskFile file = DatabaseCheck.pagesOf(scratch, scratch.input(), reading);
              return new Checked(file, (int) (file.size() / PAGE_BYTES));
            })
        .thenCompose(this::store)
        .whenComplete((_, _) -> job.end())
        .thenApply(_ -> target.getId());
  }

  public void abort() {
    job.end();
  }

  /**
   * An attempt whose last part was lost may have committed. Another does no harm, since only an
   * empty database takes it. If that fails, the database's content tells.
   */
  private CompletableFuture<Void> store(Checked checked) {
    return leaders
        .persist(() -> new Attempt(checked).run())
        .exceptionallyCompose(thrown -> {
          Failure first = Failure.of(thrown);
          if (first.code() != Code.OUTCOME_UNKNOWN) {
            return failedFuture(first);
          }
          return leaders
              .persist(() -> Futures.unavailableIfLost(new Attempt(checked).run()))
              .exceptionallyCompose(_ -> requireStored(checked))
              .exceptionallyCompose(_ -> failedFuture(first));
        });
  }

  /** Fails unless the database holds exactly the file. */
  private CompletableFuture<Void> requireStored(Checked checked) {
    TakeSnapshot.Builder take = TakeSnapshot.newBuilder().setGrant(grant);
    return database
        .call(route -> leaders.read(route, CopyCalls.SNAPSHOT, take.setRoute(route).build()))
        .thenCompose(snapshot -> {
          requireSame(snapshot.getRevision().getPageCount() == checked.pageCount());
          Pieces stored =
              new SnapshotReader(
                  leaders, windows.open(), database, snapshot, List.of(), random.nextLong());
          AtomicLong offset = new AtomicLong();
          return Futures.whileTrue(
                  stored::hasNext,
                  () ->
                      job.run(_ -> checked.file().read(offset.getAndAdd(PART_BYTES), PART_BYTES))
                          .thenCombine(stored.next(), Arrays::equals)
                          .thenAccept(Upload::requireSame))
              .whenComplete((_, _) -> stored.close());
        });
  }

  private static void requireSame(boolean isSame) {
    if (!isSame) {
      throw Code.CONFLICT.because("the database does not hold the file");
    }
  }

  /** A new leader knows nothing of an unfinished attempt, so the next one starts from page 1. */
  private final class Attempt {
    private final long id = random.nextLong();
    private final Checked checked;
    private int pagesSent;

    Attempt(Checked checked) {
      this.checked = checked;
    }

    /** The last part commits, so it goes alone: until then, any failure has changed nothing. */
    CompletableFuture<Void> run() {
      return windows
          .open()
          .whileTrue(
              () -> pagesLeft() > CopyCalls.MAX_PAGES, () -> Futures.unavailableIfLost(sendNext()))
          .thenCompose(_ -> Futures.whileTrue(() -> pagesLeft() > 0, this::sendNext));
    }

    private int pagesLeft() {
      return checked.pageCount() - pagesSent;
    }

    private CompletableFuture<?> sendNext() {
      int first = pagesSent + 1;
      pagesSent += CopyCalls.MAX_PAGES;
      return job.run(_ -> checked.file().read((first - 1L) * PAGE_BYTES, PART_BYTES))
          .thenCompose(pages -> send(first, pages));
    }

    private CompletableFuture<?> send(int first, byte[] pages) {
      UploadPart.Builder part =
          UploadPart.newBuilder()
              .setGrant(grant)
              .setUpload(id)
              .setFirst(first)
              .setPages(UnsafeByteOperations.unsafeWrap(pages))
              .setPageCount(checked.pageCount());
      return database.call(route -> {
        target = route;
        return leaders.call(route, CopyCalls.UPLOAD, part.setRoute(route).build());
      });
    }
  }
}
