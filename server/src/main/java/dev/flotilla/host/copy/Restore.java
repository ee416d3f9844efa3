package dev.flotilla.host.copy;

import static dev.flotilla.host.state.ObjectRecords.tenantOf;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.leader.DatabaseGate.Hold;
import dev.flotilla.host.leader.DatabaseGate.Reason;
import dev.flotilla.host.leader.Grants;
import dev.flotilla.host.leader.ObjectDirectory;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.state.MigrationHistory;
import dev.flotilla.host.state.ShardState;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.pages.CommitWriter;
import dev.flotilla.pages.Divergence;
import dev.flotilla.pages.Page;
import dev.flotilla.pages.RemoteFile;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.protocol.EdgeCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Window;
import dev.flotilla.shard.Forwarding;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.copy.ReadPages;
import dev.flotilla.wire.copy.Requester;
import dev.flotilla.wire.copy.RestoreDatabase;
import dev.flotilla.wire.copy.Snapshot;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.pages.Volume;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives one database the content of a snapshot, in one ordinary commit of the pages that differ.
 *
 * <p>While the database serves, it compares the pages that may differ, which history knows if the
 * two are related, and notes what is written meanwhile. Only then does it stop the database.
 */
final class Restore {
  private static final Duration POLL = Duration.ofMillis(2);

  /** For a move's cut-over or an upload to end, and the object's last commits to settle. */
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /** For requests under way, and open transactions, to end before the object is stopped. */
  private static final Duration DRAIN = Duration.ofMillis(250);

  private static final Duration ASK_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration MARKS_TIME = Duration.ofSeconds(20);

  private final NodeContext context;
  private final ShardClient shards;
  private final ShardLeader leader;
  private final Snapshots snapshots;

  private final Window.Budget windows;
  private final RestoreDatabase request;
  private final long sequence;
  private final long deadlineNanos;

  // The content's, with the pages that are changed to keep the receipts of pushes.
  private int pageCount;
  private int pagesInUse;
  private Map<Integer, byte[]> patched = Map.of();

  /** The pages that the commit has to write. */
  private final BitSet differing = new BitSet();

  private final CommitWriter writer = new CommitWriter();
  private CompletableFuture<?> lastProposed = completedFuture(null);
  private @Nullable Hold hold;

  /** Whether it stands in for the object, as the database's one writer. */
  private boolean standsIn;

  Restore(
      NodeContext context,
      ShardClient shards,
      ShardLeader leader,
      Snapshots snapshots,
      Window.Budget windows,
      RestoreDatabase request) {
    this.context = context;
    this.shards = shards;
    this.leader = leader;
    this.snapshots = snapshots;

    this.windows = windows;
    this.request = request;
    this.sequence = request.getRoute().getSequence();
    this.pageCount = request.getContent().getRevision().getPageCount();
    this.pagesInUse = request.getContent().getRevision().getPagesInUse();
    this.deadlineNanos = context.loop().nanoTime() + CopyCalls.RESTORE_TIME.toNanos();
  }

  void onCommit(CommitEntry part) {
    if (!standsIn) {
      part.forEachPage(differing::set);
    }
  }

  CompletableFuture<Void> run(RestoreSql sql) {
    return completedFuture(null)
        .thenCompose(_ -> compare(checkedRecord().getVolume()))
        .thenCompose(_ -> confirmAwaited())
        .thenCompose(_ -> standIn())
        .thenCompose(_ -> keepPushReceipts(sql, checkedRecord().getVolume()))
        .thenCompose(_ -> confirmAwaited())
        .thenCompose(_ -> write(checkedRecord().getVolume()))
        // History that stayed held could block the account's writes, just after a large undo.
        .thenRun(() -> snapshots.release(request.getContent()))
        .whenComplete((_, _) -> letGo());
  }

  /**
   * Asked before the database is disturbed, and again once it takes no writes. So a restore never
   * replaces one that was sent after its client had given up.
   */
  private CompletableFuture<?> confirmAwaited() {
    Requester requester = request.getRequester();
    return context
        .network()
        .call(requester.getEdge(), EdgeCalls.RESTORE_AWAITED, requester, ASK_TIMEOUT)
        .exceptionally(thrown -> {
          throw Forwarding.notAgain(
              "the restore was given up, and changed nothing: " + Failure.of(thrown).getMessage());
        });
  }

  private CompletableFuture<Void> compare(Volume volume) {
    // Parts of a commit that came before this restore may hold any page.
    int common =
        volume.getStagedParts() > 0 ? 0 : Math.min(pageCount, volume.getHead().getPageCount());
    differing.set(common + 1, pageCount + 1);
    Snapshot own = snapshots.hold(request.getRoute(), volume.getHead());
    return suspects(volume)
        .thenCompose(known -> {
          BitSet rest = new BitSet();
          rest.set(1, common + 1);
          known.ifPresent(rest::and);
          return windows
              .open()
              .whileTrue(() -> !rest.isEmpty(), () -> compare(own, takeSome(rest)));
        })
        .whenComplete((_, _) -> snapshots.release(own));
  }

  /** Empty if any page may differ. */
  private CompletableFuture<Optional<BitSet>> suspects(Volume volume) {
    ShardState state = leader.state();
    Snapshot content = request.getContent();
    Route source = content.getRoute();
    Optional<ObjectRecord> here =
        source.getShard() == leader.shard() ? state.records.find(source) : Optional.empty();
    if (here.isEmpty()) {
      return completedFuture(Optional.empty());
    }
    Divergence divergence =
        state.volumes.divergence(
            state.volumes.line(sequence, volume, volume.getHead().getVersion()),
            state.volumes.line(
                source.getSequence(), here.get().getVolume(), content.getRevision().getVersion()),
            layer -> state.records.get(layer).map(ObjectRecord::getVolume));
    // A source that is deleted meanwhile loses its index of pages, which the read would show.
    return context
        .offload(divergence::pages)
        .thenCompose(found -> readContent(List.of()).thenApply(_ -> found));
  }

  private CompletableFuture<Void> compare(Snapshot own, List<Integer> numbers) {
    return snapshots
        .read(pagesOf(own, numbers))
        .thenAcceptBoth(
            readContent(numbers),
            (old, wanted) -> {
              for (int i = 0; i < numbers.size(); i++) {
                if (!pageAt(old.getBytes(), i)
                    .asReadOnlyByteBuffer()
                    .equals(pageAt(wanted, i).asReadOnlyByteBuffer())) {
                  differing.set(numbers.get(i));
                }
              }
            });
  }

  /** Completes once the object has stopped, and has nothing left in the log. */
  private CompletableFuture<Void> standIn() {
    ObjectDirectory objects = leader.objects();
    long untilNanos = context.loop().nanoTime() + PATIENCE.toNanos();
    return await(
            untilNanos,
            () -> !objects.hasStandIn(sequence) && !leader.gate().isHeld(sequence, Reason.MOVE))
        .thenCompose(_ -> {
          hold = leader.gate().hold(sequence, Reason.RESTORE);
          return hold.drain(DRAIN);
        })
        .thenCompose(_ -> await(untilNanos, () -> objects.tryToStandIn(sequence)))
        .thenRun(() -> standsIn = true);
  }

  private CompletableFuture<Void> await(long untilNanos, BooleanSupplier condition) {
    Duration patience = Duration.ofNanos(untilNanos - context.loop().nanoTime());
    return Futures.poll(context.loop(), POLL, patience, condition)
        .thenAccept(holds -> {
          if (!holds) {
            throw Code.UNAVAILABLE.because("the database is busy with a move, a file or a commit");
          }
        });
  }

  private void letGo() {
    if (standsIn) {
      leader.objects().endStandIn(sequence);
    }
    if (hold != null) {
      hold.release();
    }
  }

  private CompletableFuture<Void> keepPushReceipts(RestoreSql sql, Volume volume) {
    RemoteFile current =
        RemoteFile.of(leader.state().volumes.reader(sequence, volume), volume.getHead());
    RemoteFile content = new RemoteFile(pageCount, this::awaitContent);
    long endNanos = context.loop().nanoTime() + MARKS_TIME.toNanos();
    BooleanSupplier isOverdue = () -> context.loop().nanoTime() - endNanos > 0;
    return leader
        .readPages(() -> PushReceipts.mayBeIn(current), this::checkedRecord)
        .thenCompose(hasMarks ->
            !hasMarks
                ? completedFuture(null)
                : sql.run(
                        tenantOf(checkedRecord()),
                        (library, memory) ->
                            new PushReceipts(library, content, isOverdue, memory).takeOver(current))
                    .thenAccept(patch -> patch.ifPresent(this::apply)));
  }

  /** For a worker, which it blocks. */
  private byte[] awaitContent(int first, int count) {
    return completedFuture(IntStream.range(first, first + count).boxed().toList())
        .thenComposeAsync(this::readContent, context.loop())
        .join()
        .toByteArray();
  }

  private void apply(PushReceipts.Patch patch) {
    patched = patch.pages();
    pageCount = patch.pageCount();
    pagesInUse = patch.pagesInUse();
    patched.keySet().forEach(differing::set);
  }

  private CompletableFuture<Void> write(Volume volume) {
    Revision head = volume.getHead();
    differing.set(Math.min(head.getPageCount(), pageCount) + 1, pageCount + 1);
    differing.clear(pageCount + 1, Math.max(pageCount + 1, differing.length()));
    writer.begin(leader.state().volumes.reader(sequence, volume), after(head, 0), 0);
    return windows
        .open()
        .whileTrue(() -> !differing.isEmpty(), this::writeNextPages)
        .thenCompose(_ -> leader.settled(leader.commitTime()))
        .thenCompose(now -> {
          checkedRecord();
          writer.stamp(after(head, now.latestMillis()), now.earliestMillis());
          CommitEntry last = writer.end(0).asRestoreOf(request.getContent().getJobsList());
          return leader.objects().writeAsStandIn(sequence, propose(last));
        })
        // A delete that came first has made the log leave the commit out.
        .thenRun(() -> leader.state().records.require(request.getRoute()));
  }

  private CompletableFuture<Void> writeNextPages() {
    // The whole may be larger than the reserve.
    if (leader.restrictions().isOutOfDisk()) {
      throw Code.BLOCKED.because("a disk that holds the database is nearly full");
    }
    List<Integer> numbers = takeSome(differing);
    boolean areLast = differing.isEmpty();
    List<Integer> unpatched = numbers.stream().filter(it -> !patched.containsKey(it)).toList();
    CompletableFuture<CompletableFuture<Void>> proposed =
        lastProposed.thenCombine(
            readContent(unpatched), (_, pages) -> proposePages(numbers, pages, areLast));
    lastProposed = proposed;
    return proposed.thenCompose(replicated -> replicated);
  }

  /** The last pages stay in the writer, for the part that ends the commit. */
  private CompletableFuture<Void> proposePages(
      List<Integer> numbers, ByteString pages, boolean areLast) {
    int taken = 0;
    for (int number : numbers) {
      byte[] own = patched.get(number);
      writer.add(number, null, own != null ? own : pageAt(pages, taken++).toByteArray());
    }
    return areLast ? completedFuture(null) : Futures.unavailableIfLost(propose(writer.endPart()));
  }

  private CompletableFuture<Void> propose(CommitEntry part) {
    leader.checkLeading();
    return leader.replicate(part.command());
  }

  /** The content's failures must not pass for the database's own, such as that it has moved. */
  private CompletableFuture<ByteString> readContent(List<Integer> numbers) {
    if (context.loop().nanoTime() - deadlineNanos >= 0) {
      return failedFuture(
          Code.TOO_LARGE.because("the restore ran out of time, and changed nothing"));
    }
    ReadPages read = pagesOf(request.getContent(), numbers);
    int home = request.getContent().getRoute().getShard();
    return (home == request.getRoute().getShard()
            ? snapshots.read(read)
            : shards.read(home, CopyCalls.READ, read, READ_TIMEOUT))
        .handle((pages, thrown) -> {
          leader.checkLeading();
          if (thrown == null) {
            return pages.getBytes();
          }
          Failure cause = Failure.of(thrown);
          throw cause.code() == Code.MOVED || cause.code() == Code.NOT_FOUND
              ? Forwarding.contentMoved()
              : Code.UNAVAILABLE.because(
                  "the content to restore cannot be read: " + cause.getMessage());
        });
  }

  /** Throws unless the database may take the content now. */
  private ObjectRecord checkedRecord() {
    leader.checkLeading();
    ObjectRecord record = leader.state().records.require(request.getRoute());
    Grants.checkWrite(request.getGrant(), record.getDatabase());
    MigrationHistory.checkRoomForRestore(record);
    boolean grows = pagesInUse > record.getVolume().getHead().getPagesInUse();
    leader.restrictions().checkWrite(record.getDatabase().getAccount(), grows);
    if (grows) {
      Grants.checkSize(pagesInUse, record.getDatabase(), context.limits());
    }
    return record;
  }

  private Revision after(Revision head, long nowMillis) {
    return CommitWriter.next(head, pageCount, pagesInUse, nowMillis);
  }

  /** Takes as many of the first pages out of the set as one read may have. */
  private static List<Integer> takeSome(BitSet pages) {
    List<Integer> numbers = pages.stream().limit(CopyCalls.MAX_PAGES).boxed().toList();
    pages.clear(0, numbers.getLast() + 1);
    return numbers;
  }

  private static ReadPages pagesOf(Snapshot snapshot, List<Integer> numbers) {
    return ReadPages.newBuilder().setSnapshot(snapshot).addAllNumbers(numbers).build();
  }

  private static ByteString pageAt(ByteString pages, int index) {
    return pages.substring(index * Page.BYTES, (index + 1) * Page.BYTES);
  }
}
