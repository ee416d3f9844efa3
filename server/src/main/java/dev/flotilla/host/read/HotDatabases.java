package dev.flotilla.host.read;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.host.leader.CommitObserver;
import dev.flotilla.host.leader.LocalLeaders;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.object.DatabaseObject;
import dev.flotilla.object.port.Activity;
import dev.flotilla.object.port.DatabaseView;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.pages.Page;
import dev.flotilla.pages.PageReader;
import dev.flotilla.pages.Volumes;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.protocol.ReadCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.copy.Pages;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.pages.Volume;
import dev.flotilla.wire.raft.LeaderAck;
import dev.flotilla.wire.read.CopyUpdate;
import dev.flotilla.wire.read.Fetch;
import dev.flotilla.wire.read.HeadStart;
import dev.flotilla.wire.read.QuickReadIndexReply;
import dev.flotilla.wire.read.QuickReadIndexRequest;
import dev.flotilla.wire.read.ReadIndexRequest;
import dev.flotilla.wire.read.ReadReport;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A shard's leader, as its hot databases' readers need it, for one term. It notices which those
 * are, and answers their copies. While none is, it costs a query one look at an empty map.
 */
public final class HotDatabases implements CommitObserver {
  /**
   * A database is hot from this {@link Activity#weight} a second, and gets a host for each as much.
   */
  public static final int HOT_PER_SECOND = 2_000;

  private static final int HEAD_START_PAGES = 64;

  private final ShardLeader leader;
  private final NodeContext context;
  private final int hotPerSecond;

  /** By sequence number. */
  private final LongObjectMap<HotDatabase> hot = new LongObjectHashMap<>();

  /** See {@link CopyUpdate}. It is drawn when it is first needed. */
  private long lineage;

  public HotDatabases(NodeContext context, ShardLeader leader, int hotPerSecond) {
    this.context = context;
    this.leader = leader;
    this.hotPerSecond = hotPerSecond;
  }

  public static void serve(Network network, LocalLeaders<HotDatabases> hot) {
    network.serve(
        ReadCalls.ASK,
        (from, asked) -> hot.of(asked.getRoute().getShard(), asked.getEra()).answer(from, asked));
    network.serve(
        ReadCalls.FETCH, (from, fetch) -> hot.of(fetch.getRoute().getShard()).fetch(from, fetch));
  }

  /** Call it with each lone read that comes to this leader. */
  public void onRead(Route route, String edge, boolean isBacklogged) {
    HotDatabase database = notesOn(route, /* mayBeHot= */ isBacklogged);
    if (database != null) {
      database.onReads(edge, 1);
    }
  }

  /** Call it with what a database has answered, each second, and sooner if that is much. */
  public void onAnswers(Route route, long requests, long rowsRead) {
    boolean mayBeHot = 8 * Activity.weight(requests, rowsRead) >= hotPerSecond;
    HotDatabase database = notesOn(route, mayBeHot);
    if (database != null) {
      database.heat.onAnswers(requests, rowsRead);
    }
  }

  @Override
  public void onCommit(long account, CommitEntry commit) {
    HotDatabase database = find(commit.layer());
    if (database != null) {
      database.onCommit(commit);
    }
  }

  /** A copy's last report may come after the record that names the destination has gone. */
  @Override
  public void onDeleted(ObjectRecord last) {
    HotDatabase database = find(ObjectRecords.sequenceOf(last));
    if (database != null && ObjectRecords.isFrozen(last)) {
      database.movedTo = last.getDeparture().getDestination();
    }
  }

  /** Where a database has gone, if it was hot a moment ago. */
  public Optional<Route> movedTo(long sequence) {
    return Optional.ofNullable(find(sequence)).map(database -> database.movedTo);
  }

  public void onReport(String copy, ReadReport report) {
    HotDatabase database = watch(report.getDatabase().getRoute());
    if (isNear(copy)) {
      report.getArrivedMap().forEach(database::onReads);
    }
    database.heat.byCopy.add(copy, report.getServed().getRequests());
    database.planner.onHeardFrom(copy);
  }

  /** The reads a second that each copy of a database has lately answered. */
  public Map<String, Long> readsByCopy(long sequence) {
    HotDatabase database = find(sequence);
    return database == null
        ? Map.of()
        : Maps.toMap(
            database.heat.byCopy.nodes(), copy -> (long) Math.ceil(database.heat.byCopy.of(copy)));
  }

  public CompletableFuture<CopyUpdate> answer(String copy, ReadIndexRequest request) {
    checkNear(copy);
    Route route = request.getRoute();
    CompletableFuture<DatabaseObject> confirmed =
        leader.replica().isConfirmedBy(copy, request.getLeaderAck())
            ? completedFuture(leader.openObject(route))
            : confirm(route);
    return confirmed.thenApply(object -> watch(route).newsFor(request, object.view(), lineage()));
  }

  QuickReadIndexReply answerQuickly(String copy, QuickReadIndexRequest asked) {
    checkNear(copy);
    LeaderAck needed =
        leader
            .replica()
            .neededFrom(asked.getWitness())
            .orElseThrow(() -> Code.UNAVAILABLE.because("that witness makes no quorum"));
    ReadIndexRequest request = asked.getRequest();
    DatabaseView view = leader.openObject(request.getRoute()).view();
    return QuickReadIndexReply.newBuilder()
        .setUpdate(watch(request.getRoute()).newsFor(request, view, lineage()))
        .setNeeded(needed)
        .build();
  }

  /**
   * A new copy would otherwise leave its reads to the leader until a request and a fetch had been
   * answered, and a leader in a surge is slow to answer.
   */
  private void sendHeadStart(String host, Route route) {
    DatabaseView view;
    try {
      view = leader.openObject(route).view();
    } catch (Failure notServing) {
      return;
    }
    HeadStart.Builder start =
        HeadStart.newBuilder()
            .setUpdate(
                watch(route).newsFor(ReadIndexRequest.getDefaultInstance(), view, lineage()));
    byte[] page = new byte[Page.BYTES];
    while (start.getPagesCount() < Math.min(view.pageCount(), HEAD_START_PAGES)
        && view.copyPage(start.getPagesCount() + 1, MemorySegment.ofArray(page), 0)) {
      start.addPages(ByteString.copyFrom(page));
    }
    context.network().send(host, ReadCalls.HEAD_START, start.build());
  }

  /** A copy checks no page against a later version, so they must be of its own lineage. */
  public CompletableFuture<Pages> fetch(String copy, Fetch fetch) {
    if (!leader
        .state()
        .records
        .require(fetch.getRoute())
        .getDatabase()
        .getConfiguration()
        .hasReadRegions()) {
      checkNear(copy);
    }
    int count = fetch.getRunsList().stream().mapToInt(Fetch.Run::getCount).sum();
    checkArgument(count <= CopyCalls.MAX_PAGES, "too many pages");
    PageReader reader =
        leader.state().volumes.reader(fetch.getRoute().getSequence(), volumeOf(fetch));
    return leader.readPages(
        () -> {
          ByteBuffer bytes = ByteBuffer.allocate(count * Page.BYTES);
          for (Fetch.Run run : fetch.getRunsList()) {
            for (Page page : reader.read(run.getFirst(), run.getCount(), fetch.getVersion())) {
              bytes.put(page.bytes());
            }
          }
          return Pages.newBuilder()
              .setBytes(UnsafeByteOperations.unsafeWrap(bytes.array()))
              .build();
        },
        () -> volumeOf(fetch));
  }

  /**
   * The object is looked at after the round, so it has every commit, delete and change of the rules
   * that was acknowledged before this call.
   */
  private CompletableFuture<DatabaseObject> confirm(Route route) {
    return leader
        .confirmLeadership()
        .thenApplyAsync(
            _ -> {
              leader.checkLeading();
              return leader.openObject(route);
            },
            context.loop());
  }

  /** False for the host of an outpost. */
  public boolean isNear(String copy) {
    return context.topology().siteIfFar(copy, context.self()) == null;
  }

  private void checkNear(String copy) {
    if (!isNear(copy)) {
      throw Code.UNAVAILABLE.because("a copy must be in its leader's region");
    }
  }

  private Volume volumeOf(Fetch fetch) {
    Volume volume = leader.state().records.require(fetch.getRoute()).getVolume();
    Revision revision = Revision.newBuilder().setVersion(fetch.getVersion()).build();
    if (fetch.getLineage() != lineage() || !Volumes.keeps(volume, revision)) {
      throw Code.CONFLICT.because("the copy's version is gone");
    }
    return volume;
  }

  /** See {@link CopyUpdate}. */
  public long lineage() {
    while (lineage == 0) {
      lineage = context.random().nextLong();
    }
    return lineage;
  }

  private @Nullable HotDatabase notesOn(Route route, boolean mayBeHot) {
    return mayBeHot && context.topology().with(Role.HOST).size() > 1
        ? watch(route)
        : find(route.getSequence());
  }

  private @Nullable HotDatabase find(long sequence) {
    return hot.isEmpty() ? null : hot.get(sequence);
  }

  private HotDatabase watch(Route route) {
    HotDatabase database = hot.get(route.getSequence());
    if (database == null) {
      database =
          new HotDatabase(
              context,
              leader,
              route.getId(),
              hotPerSecond,
              host -> sendHeadStart(host, route),
              () -> hot.remove(route.getSequence()));
      hot.put(route.getSequence(), database);
    }
    return database;
  }
}
