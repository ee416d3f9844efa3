package dev.flotilla.host.copy;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.flotilla.host.state.ObjectRecords.sequenceOf;
import static dev.flotilla.host.state.ObjectRecords.tenantOf;

import com.google.protobuf.Empty;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.leader.Grants;
import dev.flotilla.host.leader.LeaderFeature;
import dev.flotilla.host.leader.LocalLeaders;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.limits.guard.MemoryTab;
import dev.flotilla.pages.FileCommit;
import dev.flotilla.pages.Header;
import dev.flotilla.pages.Page;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.sql.resource.OlderSqliteException;
import dev.flotilla.sqlite.metadata.WriterVersion;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.copy.UploadPart;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.pages.Volume;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The files that are being uploaded to a leader's empty databases. An upload is one commit in many
 * parts, and stands in for the object as the database's one writer until it ends.
 */
public final class Uploads implements LeaderFeature {
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final Duration POLL = Duration.ofMillis(2);
  private static final Duration TURN_TIME = Duration.ofSeconds(3);

  private static final class Upload {
    final long id;
    final FileWriter file;
    long lastPartNanos;
    int partsUnderWay;

    /** The upload takes no more parts, and ends once those under way have. */
    boolean isOver;

    Upload(long id, FileWriter file) {
      this.id = id;
      this.file = file;
    }

    /** A part is on its way to the log, so nothing may take this upload's place. */
    boolean isBusy() {
      return partsUnderWay > 0;
    }
  }

  private final NodeContext context;
  private final ShardLeader leader;
  private final ImportPace pace;
  private final Supplier<WriterVersion> writerVersion;

  /** By the sequence number of the database's create. */
  private final Map<Long, Upload> uploads = new HashMap<>();

  public Uploads(NodeContext context, ShardLeader leader, Supplier<WriterVersion> writerVersion) {

    this.writerVersion = writerVersion;
    this.context = context;
    this.leader = leader;
    this.pace = new ImportPace(context.loop(), leader.replica()::backedUpThrough);
  }

  public static void serve(Network network, LocalLeaders<Uploads> uploads) {
    network.serve(
        CopyCalls.UPLOAD, (_, part) -> uploads.afterCutOver(part.getRoute(), it -> it.take(part)));
  }

  /**
   * Several parts travel at once, so one that has overtaken another waits for its turn. A leader
   * that has been deposed may not know the database, so it must show that it leads before it starts
   * an upload or refuses a part.
   */
  private CompletableFuture<Empty> take(UploadPart part) {
    CompletableFuture<?> turn =
        part.getFirst() == 1
            ? leader.confirmLeadership()
            : Futures.poll(context.loop(), POLL, TURN_TIME, () -> !isEarly(part));
    return turn.thenApply(_ -> takeInTurn(part))
        .exceptionallyCompose(leader::refuse)
        .thenCompose(stored -> stored)
        .thenCompose(loggedBytes -> awaitBackup(part, loggedBytes))
        .thenApply(_ -> Empty.getDefaultInstance());
  }

  /** The edge sends more only as parts are answered. The last one has committed. */
  private CompletableFuture<?> awaitBackup(UploadPart part, int loggedBytes) {
    return part.getFirst() + part.getPages().size() / Page.BYTES > part.getPageCount()
        ? CompletableFuture.completedFuture(null)
        : pace.after(leader.replica().appliedStamp().getPosition().getIndex(), loggedBytes);
  }

  private boolean isEarly(UploadPart part) {
    Upload upload = uploads.get(part.getRoute().getSequence());
    return upload != null
        && !upload.isOver
        && upload.id == part.getUpload()
        && upload.file.nextPage() < part.getFirst();
  }

  /** Gives the part's bytes in the log, which are few if its pages are mostly empty. */
  private CompletableFuture<Integer> takeInTurn(UploadPart part) {
    leader.checkLeading();
    ObjectRecord record = leader.state().records.require(part.getRoute());
    long sequence = sequenceOf(record);
    try {
      Grants.checkWrite(part.getGrant(), record.getDatabase());
      leader.restrictions().checkWrite(record.getDatabase().getAccount(), /* grows= */ true);
      context.memoryGuard().admit(tenantOf(record));
    } catch (Failure refusal) {
      // The edge sends no more of it, and queries must not wait for that.
      Upload refused = uploads.get(sequence);
      if (refused != null && refused.id == part.getUpload()) {
        end(sequence, refused);
      }
      throw refusal;
    }
    Upload upload = part.getFirst() == 1 ? start(record, part) : uploads.get(sequence);
    if (upload == null
        || upload.isOver
        || upload.id != part.getUpload()
        || upload.file.nextPage() != part.getFirst()) {
      throw Code.UNAVAILABLE.because("the upload was interrupted, and has changed nothing");
    }
    int pages = part.getPages().size() / Page.BYTES;
    checkArgument(
        pages <= Math.min(CopyCalls.MAX_PAGES, upload.file.pagesLeft()), "too many pages");

    MemoryTab tab = context.memoryGuard().newTab();
    tab.chargeTo(tenantOf(record));
    tab.add(part.getPages().size());
    upload.partsUnderWay++;
    upload.isOver = pages == upload.file.pagesLeft();
    return leader
        .objects()
        .writeAsStandIn(
            sequence, upload.file.append(pages, CompletableFuture.completedFuture(part.getPages())))
        .whenComplete((_, thrown) -> {
          tab.clear();
          upload.partsUnderWay--;
          upload.lastPartNanos = context.loop().nanoTime();
          if (thrown != null || upload.isOver) {
            end(sequence, upload);
          }
        })
        // A delete that came first has made the log leave the part out.
        .thenApply(loggedBytes -> {
          var _ = leader.state().records.require(part.getRoute());
          return loggedBytes;
        });
  }

  private void end(long sequence, Upload upload) {
    upload.isOver = true;
    if (!upload.isBusy() && uploads.remove(sequence, upload)) {
      leader.objects().endStandIn(sequence);
    }
  }

  @Override
  public void tick() {
    long now = context.loop().nanoTime();
    Map.copyOf(uploads)
        .forEach((sequence, upload) -> {
          if (!upload.isBusy() && now - upload.lastPartNanos > PATIENCE.toNanos()) {
            end(sequence, upload);
          }
        });
  }

  private Upload start(ObjectRecord record, UploadPart part) {
    long sequence = sequenceOf(record);
    Volume volume = record.getVolume();
    if (volume.getHead().getPageCount() > 0) {
      throw Code.CONFLICT.because("the database has been written to; upload to a new one");
    }
    Grants.checkSize(part.getPageCount(), record.getDatabase(), context.limits());
    checkArgument(part.getPages().size() >= Page.BYTES, "no first page");
    OlderSqliteException.refuseIfNewer(
        part.getPages().substring(0, Header.END).toByteArray(), writerVersion.get());
    var target = leader.state().volumes.reader(sequence, volume);
    FileCommit commit = new FileCommit(target, volume.getHead(), part.getPageCount()).asImport();
    Upload upload = new Upload(part.getUpload(), new FileWriter(context, leader, commit));
    Upload earlier = uploads.get(sequence);
    if (earlier != null ? earlier.isBusy() : !leader.objects().tryToStandIn(sequence)) {
      throw Code.UNAVAILABLE.because("the database is being written to");
    }
    upload.lastPartNanos = context.loop().nanoTime();
    uploads.put(sequence, upload);
    return upload;
  }
}
