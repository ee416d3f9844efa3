package dev.flotilla.host.copy;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.flotilla.host.state.ObjectRecords.sequenceOf;
import static dev.flotilla.host.state.ObjectRecords.tenantOf;

import com.google.common.collect.ContiguousSet;
import com.google.protobuf.Empty;
import com.google.protobuf.UnsafeByteOperations;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.disk.Quarantine;
import dev.flotilla.host.leader.Grants;
import dev.flotilla.host.leader.LeaderFeature;
import dev.flotilla.host.leader.LocalLeaders;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.state.MigrationHistory;
import dev.flotilla.limits.Tenant;
import dev.flotilla.object.DatabaseObject;
import dev.flotilla.pages.ClockDoubts;
import dev.flotilla.pages.CommitTime;
import dev.flotilla.pages.History;
import dev.flotilla.pages.Page;
import dev.flotilla.pages.PageReader;
import dev.flotilla.pages.VolumeCheckpoints;
import dev.flotilla.pages.Volumes;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.transport.Network;
import dev.flotilla.usage.Quotas;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.copy.LeaseSnapshot;
import dev.flotilla.wire.copy.Pages;
import dev.flotilla.wire.copy.ReadPages;
import dev.flotilla.wire.copy.Snapshot;
import dev.flotilla.wire.copy.TakeSnapshot;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.pages.Checkpoint;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.pages.Volume;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;

/**
 * Committed revisions that a leader hands out, for branches and exports. No object wakes for one.
 *
 * <p>Nobody says when a branch or a copy has ended, so each use pins its revision for a while. Such
 * a pin gets no write refused unless its pages are being read, and gives way instead.
 */
public final class Snapshots implements LeaderFeature {
  private static final Duration PIN = Duration.ofMinutes(1);

  /** A pin that gives way has had this long for its create, or for its next read. */
  private static final Duration LEAST_PIN = Duration.ofSeconds(10);

  private static final Duration READING = Duration.ofSeconds(1);

  private record Pin(long sequence, long version) implements Comparable<Pin> {
    @Override
    public int compareTo(Pin other) {
      int bySequence = Long.compare(sequence, other.sequence);
      return bySequence != 0 ? bySequence : Long.compare(version, other.version);
    }
  }

  private static final class Use {
    long lastNanos;
    boolean wasRead;

    /** The time of the last read, or else of when the revision was first taken. */
    long readNanos;

    /** How many readers took the revision in this term, and have not said that they are done. */
    int holders;

    Use(long nowNanos) {
      this.readNanos = nowNanos;
    }
  }

  private final NodeContext context;
  private final ShardLeader leader;

  private final ObjLongConsumer<Database> countEgress;
  private final TreeMap<Pin, Use> pins = new TreeMap<>();
  private final Leases leases;

  public Snapshots(NodeContext context, ShardLeader leader, ObjLongConsumer<Database> countEgress) {
    this.countEgress = countEgress;
    this.context = context;
    this.leader = leader;
    this.leases = new Leases(context.loop(), leader);
  }

  public static void serve(
      Network network, LocalLeaders<Snapshots> snapshots, Quotas quotas, Quarantine quarantine) {
    network.serve(
        CopyCalls.SNAPSHOT,
        (_, take) -> {
          quotas.checkNotSuspended(take.getGrant());
          if (take.getRunsSql()) {
            quarantine.check(take.getRoute().getId());
            quarantine.checkAccount(take.getGrant().getAccount());
          }
          return snapshots.afterCutOver(take.getRoute(), it -> it.take(take));
        });
    network.serve(
        CopyCalls.READ,
        (_, read) -> snapshots.afterCutOver(read.getSnapshot().getRoute(), it -> it.read(read)));
    network.serve(
        CopyCalls.LEASE,
        (_, lease) ->
            snapshots
                .afterCutOver(lease.getSnapshot().getRoute(), it -> it.lease(lease))
                .thenApply(_ -> Empty.getDefaultInstance()));
  }

  private CompletableFuture<Snapshot> take(TakeSnapshot request) {
    return leader.readLatest(() -> {
      ObjectRecord record = leader.state().records.require(request.getRoute());
      Grants.checkRead(request.getGrant(), record.getDatabase());
      context.memoryGuard().admit(tenantOf(record));
      Revision revision = revisionFor(request, record);
      return hold(request.getRoute(), revision).toBuilder()
          .setGroup(record.getDatabase().getGroup())
          .addAllJobs(MigrationHistory.at(record, revision))
          .build();
    });
  }

  private Revision revisionFor(TakeSnapshot request, ObjectRecord record) {
    if (!request.getCheckpoint().isEmpty()) {
      return VolumeCheckpoints.named(record.getVolume(), request.getCheckpoint())
          .map(Checkpoint::getRevision)
          .orElseThrow(() ->
              Code.BAD_REQUEST.because(
                  "%s has no checkpoint named %s"
                      .formatted(record.getDatabase().getName(), request.getCheckpoint())));
    }
    return request.hasAtMillis()
        ? revisionAt(record, request.getAtMillis())
        : record.getVolume().getHead();
  }

  private CompletableFuture<Void> lease(LeaseSnapshot request) {
    if (request.getEnded()) {
      leases.end(request);
      return CompletableFuture.completedFuture(null);
    }
    return CompletableFuture.completedFuture(request.getSnapshot())
        .thenApply(this::volumeOf)
        .thenCompose(_ -> leases.renew(request))
        // A move's freeze or an expiry may have come first in the log.
        .thenRun(() -> volumeOf(request.getSnapshot()))
        .exceptionallyCompose(leader::refuse);
  }

  /** Hands a revision out, and keeps it for a while. */
  public Snapshot hold(Route route, Revision revision) {
    pin(route.getSequence(), revision).holders++;
    return Snapshot.newBuilder().setRoute(route).setRevision(revision).build();
  }

  /** Lets a revision expire before its minute is up, unless somebody else holds it too. */
  void release(Snapshot snapshot) {
    pins.computeIfPresent(
        new Pin(snapshot.getRoute().getSequence(), snapshot.getRevision().getVersion()),
        (_, use) -> --use.holders > 0 ? use : null);
  }

  /**
   * Pages of a committed revision are right on any replica, but a refusal needs the true leader.
   */
  public CompletableFuture<Pages> read(ReadPages request) {
    return CompletableFuture.completedFuture(request)
        .thenCompose(this::readHere)
        .exceptionallyCompose(leader::refuse);
  }

  private CompletableFuture<Pages> readHere(ReadPages request) {
    Snapshot snapshot = request.getSnapshot();
    List<Integer> numbers =
        request.getNumbersCount() > 0
            ? request.getNumbersList()
            : ContiguousSet.closedOpen(request.getFirst(), request.getFirst() + request.getCount())
                .asList();
    checkArgument(numbers.size() <= CopyCalls.MAX_PAGES, "too many pages");
    checkArgument(numbers.isEmpty() || numbers.getLast() <= snapshot.getRevision().getPageCount());
    long sequence = snapshot.getRoute().getSequence();
    PageReader reader = leader.state().volumes.reader(sequence, volumeOf(snapshot));
    Tenant tenant = tenantOf(leader.state().records.require(snapshot.getRoute()));
    long version = snapshot.getRevision().getVersion();
    Use use = pin(sequence, snapshot.getRevision());
    use.wasRead = true;
    use.readNanos = use.lastNanos;
    return leader
        .readPages(
            () -> context.memoryGuard().runFor(tenant, () -> pagesOf(reader, version, numbers)),
            () -> volumeOf(snapshot))
        .thenApply(pages -> {
          if (snapshot.getMetered()) {
            countEgress.accept(
                leader.state().records.require(snapshot.getRoute()).getDatabase(),
                pages.getBytes().size());
          }
          return pages;
        });
  }

  /** The oldest version that a stream, a branch or an export may need, or a number above all. */
  public long oldest(long sequence) {
    SortedMap<Pin, Use> pinned = pinsOf(sequence);
    return Math.min(
        pinned.isEmpty() ? Long.MAX_VALUE : pinned.firstKey().version(),
        leases.mayHaveUnknown(sequence) ? 0 : oldestOfReaders(sequence));
  }

  /** The same, of those that are being read now. */
  public long oldestBeingRead(long sequence) {
    return pinsOf(sequence).entrySet().stream()
        .filter(pin -> pin.getValue().wasRead && isWithin(READING, pin.getValue().readNanos))
        .mapToLong(pin -> pin.getKey().version())
        .reduce(oldestOfReaders(sequence), Math::min);
  }

  private long oldestOfReaders(long sequence) {
    long ofStreams =
        leader.awake(sequence).map(DatabaseObject::oldestSnapshot).orElse(Long.MAX_VALUE);
    return Math.min(ofStreams, leases.oldestKnown(sequence));
  }

  /** Stops keeping the versions of a database that were handed out, and are not being used. */
  public void dropIdlePins(long sequence) {
    pinsOf(sequence).values().removeIf(use -> !isWithin(LEAST_PIN, use.readNanos));
  }

  @Override
  public void tick() {
    pins.values().removeIf(use -> !isWithin(PIN, use.lastNanos));
    leases.tick();
  }

  private SortedMap<Pin, Use> pinsOf(long sequence) {
    SortedMap<Pin, Use> all = pins.subMap(new Pin(sequence, 0), new Pin(sequence, Long.MAX_VALUE));
    if (all.isEmpty()) {
      return all;
    }
    // A checkpoint below the floor needs no history, so its use must not keep any from expiring.
    Volume volume =
        leader.state().records.get(sequence).orElse(ObjectRecord.getDefaultInstance()).getVolume();
    return all.tailMap(new Pin(sequence, volume.getFloor().getVersion()));
  }

  private boolean isWithin(Duration time, long sinceNanos) {
    return context.loop().nanoTime() - sinceNanos <= time.toNanos();
  }

  private Revision revisionAt(ObjectRecord record, long atMillis) {
    Volume volume = record.getVolume();
    CommitTime now = leader.commitTime();
    History history = leader.state().volumes.history(sequenceOf(record), volume);
    if (history.isInDoubt(atMillis, now.latestMillis())) {
      throw Code.BAD_REQUEST.because(
          "a clock jumped, so it is not known which writes to %s came before %s"
              .formatted(record.getDatabase().getName(), Instant.ofEpochMilli(atMillis)));
    }
    if (now.disputedMillis() > 0 && history.hasCommitNear(atMillis, now.disputedMillis())) {
      throw Code.BAD_REQUEST.because(
          "a clock jumped, and its hosts' clocks are %s ms apart, so until most of them agree it is not known which writes to %s came before %s"
              .formatted(
                  now.disputedMillis(),
                  record.getDatabase().getName(),
                  Instant.ofEpochMilli(atMillis)));
    }
    ClockDoubts doubts = leader.dates().doubts().with(volume.getClockDoubtsList());
    long errorMillis = doubts.errorMillisAt(atMillis);
    if (errorMillis > 0 && history.hasCommitNear(atMillis, errorMillis)) {
      throw doubts.refusal(record.getDatabase().getName(), atMillis);
    }
    return history
        .at(atMillis)
        .orElseThrow(() ->
            Code.BAD_REQUEST.because(
                "the history of %s starts at %s"
                    .formatted(
                        record.getDatabase().getName(),
                        Instant.ofEpochMilli(volume.getFloor().getTimeMillis()))));
  }

  private Volume volumeOf(Snapshot snapshot) {
    Volume volume = leader.state().records.require(snapshot.getRoute()).getVolume();
    if (VolumeCheckpoints.keeping(volume, snapshot.getRevision()).isPresent()) {
      return volume;
    }
    if (!Volumes.keeps(volume, snapshot.getRevision())) {
      throw Code.CONFLICT.because("the snapshot's history expired while it was being read");
    }
    long sequence = snapshot.getRoute().getSequence();
    if (!leader.state().volumes.history(sequence, volume).has(snapshot.getRevision())) {
      throw Code.CONFLICT.because("the shard has lost the commit that was being read");
    }
    return volume;
  }

  private Use pin(long sequence, Revision revision) {
    long now = context.loop().nanoTime();
    Use use = pins.computeIfAbsent(new Pin(sequence, revision.getVersion()), _ -> new Use(now));
    use.lastNanos = now;
    return use;
  }

  private static Pages pagesOf(PageReader reader, long version, List<Integer> numbers) {
    ByteBuffer bytes = ByteBuffer.allocate(numbers.size() * Page.BYTES);
    for (int start = 0, end = 1; start < numbers.size(); end++) {
      if (end == numbers.size() || numbers.get(end) != numbers.get(end - 1) + 1) {
        for (Page page : reader.read(numbers.get(start), end - start, version)) {
          bytes.put(page.bytes());
        }
        start = end;
      }
    }
    return Pages.newBuilder().setBytes(UnsafeByteOperations.unsafeWrap(bytes.array())).build();
  }
}
