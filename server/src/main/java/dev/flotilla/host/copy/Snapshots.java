package dev.flotilla.host.copy;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.flotilla.host.state.ObjectRecords.sequenceOf;

import com.google.common.collect.ContiguousSet;
import com.google.protobuf.UnsafeByteOperations;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.leader.Grants;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.pages.History;
import dev.flotilla.pages.Page;
import dev.flotilla.pages.PageReader;
import dev.flotilla.pages.Volumes;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.copy.Pages;
import dev.flotilla.wire.copy.ReadPages;
import dev.flotilla.wire.copy.Snapshot;
import dev.flotilla.wire.copy.TakeSnapshot;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.pages.Volume;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Committed revisions that a leader hands out, for branches and exports. No object wakes for one.
 */
public final class Snapshots {
  private static final Duration PIN = Duration.ofMinutes(1);

  private record Pin(long sequence, long version) implements Comparable<Pin> {
    @Override
    public int compareTo(Pin other) {
      int bySequence = Long.compare(sequence, other.sequence);
      return bySequence != 0 ? bySequence : Long.compare(version, other.version);
    }
  }

  private static final class Use {
    long lastNanos;

    /** Those who took the revision in this term, and have not said that they are done. */
    int holders;
  }

  private final NodeContext context;
  private final ShardLeader leader;

  private final TreeMap<Pin, Use> pins = new TreeMap<>();

  public Snapshots(NodeContext context, ShardLeader leader) {
    this.context = context;
    this.leader = leader;
  }

  public CompletableFuture<Snapshot> take(TakeSnapshot request) {
    return leader.readLatest(() -> {
      ObjectRecord record = leader.state().records.require(request.getRoute());
      Grants.checkRead(request.getGrant(), record.getDatabase());
      Revision revision =
          request.hasAtMillis()
              ? revisionAt(record, request.getAtMillis())
              : record.getVolume().getHead();
      return hold(request.getRoute(), revision);
    });
  }

  Snapshot hold(Route route, Revision revision) {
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
    pin(sequence, snapshot.getRevision());
    return leader.readPages(
        () -> pagesOf(reader, snapshot.getRevision().getVersion(), numbers),
        () -> volumeOf(snapshot));
  }

  /** The oldest version of a database that is in use, or a number above every version. */
  public long oldest(long sequence) {
    Pin pin = pins.ceilingKey(new Pin(sequence, 0));
    return pin != null && pin.sequence() == sequence ? pin.version() : Long.MAX_VALUE;
  }

  public void tick() {
    long now = context.loop().nanoTime();
    pins.values().removeIf(used -> now - used.lastNanos > PIN.toNanos());
  }

  private Revision revisionAt(ObjectRecord record, long atMillis) {
    Volume volume = record.getVolume();
    long now = leader.commitMillis();
    History history = leader.state().volumes.history(sequenceOf(record), volume);
    if (history.isInDoubt(atMillis, now)) {
      throw Code.BAD_REQUEST.because(
          "a clock jumped, so it is not known which writes to %s came before %s"
              .formatted(record.getDatabase().getName(), Instant.ofEpochMilli(atMillis)));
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
    if (!Volumes.keeps(volume, snapshot.getRevision())) {
      throw Code.CONFLICT.because("the snapshot's history expired while it was being read");
    }
    return volume;
  }

  private Use pin(long sequence, Revision revision) {
    Use use = pins.computeIfAbsent(new Pin(sequence, revision.getVersion()), _ -> new Use());
    use.lastNanos = context.loop().nanoTime();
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
