package dev.flotilla.transfer;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.limits.FairPool;
import dev.flotilla.limits.FairShare;
import dev.flotilla.limits.Places;
import dev.flotilla.limits.Tenant;
import dev.flotilla.pages.RemoteFile;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Pieces;
import dev.flotilla.runtime.SqlThread;
import dev.flotilla.runtime.Window;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.copy.Snapshot;
import dev.flotilla.wire.copy.TakeSnapshot;
import dev.flotilla.wire.shard.Grant;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** An edge's imports and exports. Use it on the loop only. */
public final class Transfers {
  /** The most uploads and dumps at once. Each may keep a thread busy. */
  private static final int MAX_JOBS = 8;

  public static final int MAX_JOBS_OF_DATABASE = MAX_JOBS / 2;

  private final NodeContext context;
  private final PatientCalls leaders;
  private final Window.Budget uploadWindows;
  private final Window.Budget exportWindows;
  private final Supplier<Sqlite> library;
  private final Executor threads;
  private final Path tempDir;
  private final FairPool sqlMemory;
  private final Places jobs =
      new Places(
          MAX_JOBS,
          FairShare.HALF,
          "an edge runs at most %s uploads and dumps at once, and %s for one database, or fewer beside others"
              .formatted(MAX_JOBS, MAX_JOBS_OF_DATABASE));

  /** The threads run untrusted SQL, and so need a stack of {@link SqlThread#STACK_BYTES}. */
  public Transfers(
      NodeContext context,
      ShardClient shards,
      Supplier<Sqlite> library,
      Executor threads,
      Path tempDir,
      FairPool sqlMemory) {
    this.sqlMemory = sqlMemory;
    this.context = context;
    this.leaders = new PatientCalls(context.loop(), shards);
    this.uploadWindows = new Window.Budget(context.loop(), /* leastParts= */ 1);
    this.exportWindows = new Window.Budget(context.loop(), /* leastParts= */ 1);
    this.library = library;
    this.threads = threads;
    this.tempDir = tempDir;
  }

  /**
   * A database as of now, with every acknowledged write. An upload or a dump {@code runsSql}, so a
   * database in quarantine refuses it.
   */
  public CompletableFuture<Snapshot> snapshot(Route route, Grant grant, boolean runsSql) {
    TakeSnapshot request =
        TakeSnapshot.newBuilder().setRoute(route).setGrant(grant).setRunsSql(runsSql).build();
    return leaders.read(route, CopyCalls.SNAPSHOT, request);
  }

  /** Throws early what the shard would answer only after the whole upload. */
  public Upload upload(Snapshot target, String name, Grant grant, Whereabouts database) {
    if (grant.getReadOnly()) {
      throw Code.FORBIDDEN.because("a read-only token cannot upload");
    }
    if (target.getRevision().getPageCount() > 0) {
      throw Code.CONFLICT.because("the database has been written to; upload to a new one");
    }
    return new Upload(
        startJob(target.getRoute(), name, grant),
        leaders,
        uploadWindows,
        context.random(),
        target.getRoute(),
        database,
        grant);
  }

  public Pieces file(Snapshot snapshot, Whereabouts database) {
    return pages(snapshot, List.of(), database);
  }

  /** The pages with these rising numbers, or all if there are none. */
  public Pieces pages(Snapshot snapshot, List<Integer> numbers, Whereabouts database) {
    return new SnapshotReader(
        leaders, exportWindows.open(), database, snapshot, numbers, context.random().nextLong());
  }

  /**
   * The snapshot is copied here first, because SQLite reads a table's pages in no useful order. If
   * the disk has no room for that, the pages are fetched as they are read.
   */
  public CompletableFuture<Pieces> dump(
      Snapshot snapshot, String name, Grant grant, Whereabouts database) {
    Job job = startJob(snapshot.getRoute(), name, grant);
    SnapshotReader pages =
        new SnapshotReader(
            leaders,
            exportWindows.open(),
            database,
            snapshot,
            List.of(),
            context.random().nextLong());
    AtomicBoolean fits = new AtomicBoolean(true);
    return Futures.whileTrue(
            () -> fits.get() && pages.hasNext(),
            () ->
                pages
                    .next()
                    .thenCompose(part -> job.run(scratch -> scratch.tryAppendToInput(part)))
                    .thenAccept(fits::set))
        .thenCompose(_ -> {
          if (fits.get()) {
            pages.close();
            return job.run(scratch -> DumpWriter.open(scratch, scratch.input()));
          }
          RemoteFile file =
              new RemoteFile(
                  snapshot.getRevision().getPageCount(),
                  (first, count) -> await(pages, first, count));
          return job.run(scratch -> DumpWriter.open(scratch, file));
        })
        .<Pieces>thenApply(writer -> new Dump(job, writer, pages))
        .whenComplete((_, thrown) -> {
          if (thrown != null) {
            pages.close();
            job.end();
          }
        });
  }

  /** For a job's thread. */
  private byte[] await(SnapshotReader pages, int first, int count) {
    try {
      return CompletableFuture.completedFuture(pages)
          .thenComposeAsync(it -> it.read(first, count), context.loop())
          .join();
    } catch (CompletionException e) {
      throw Failure.of(e);
    }
  }

  private Job startJob(Route route, String name, Grant grant) {
    Tenant tenant = new Tenant(grant.getAccount(), route.getId());
    jobs.take(tenant);
    TransferSpace scratch =
        new TransferSpace(
                library.get(), context.limits(), context.loop()::nanoTime, tempDir, sqlMemory)
            .keepingTo(context.level().get());
    Subject subject =
        new Subject(
            route.getId(),
            name,
            grant.getAccount(),
            leaders.shards().directory().placement(route.getShard()));
    return new Job(
        subject,
        context.memoryGuard(),
        scratch,
        threads,
        context.loop(),
        () -> jobs.giveBack(tenant));
  }

  /** The shard has just been called, so its placement is known before any SQL runs. */
  private record Subject(
      String id, String name, long account, CompletableFuture<Placement> placement)
      implements SqlThread.Subject {
    @Override
    public Collection<String> replicas() {
      return placement.state() == Future.State.SUCCESS
          ? placement.resultNow().getMembersList()
          : List.of();
    }
  }

  private record Dump(Job job, DumpWriter writer, Pieces pages) implements Pieces {
    @Override
    public boolean hasNext() {
      return writer.hasNext();
    }

    @Override
    public CompletableFuture<byte[]> next() {
      return job.run(_ -> writer.next());
    }

    @Override
    public void close() {
      pages.close();
      job.end();
    }
  }
}
