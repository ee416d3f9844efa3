package dev.flotilla.host.query;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.copy.CheckpointDesk;
import dev.flotilla.host.copy.RestoreSql;
import dev.flotilla.host.copy.Restores;
import dev.flotilla.host.copy.Snapshots;
import dev.flotilla.host.copy.Templates;
import dev.flotilla.host.copy.Uploads;
import dev.flotilla.host.dedup.Deduplicator;
import dev.flotilla.host.dedup.EarlierTries;
import dev.flotilla.host.dedup.RecentWrites;
import dev.flotilla.host.history.Reclaimer;
import dev.flotilla.host.leader.CommitObserver;
import dev.flotilla.host.leader.DatabaseGate;
import dev.flotilla.host.leader.DateLog;
import dev.flotilla.host.leader.LeaderFeature;
import dev.flotilla.host.leader.LocalLeaders;
import dev.flotilla.host.leader.ObjectDirectory;
import dev.flotilla.host.leader.Restrictions;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.leader.StreamSender;
import dev.flotilla.host.live.CommitFeeds;
import dev.flotilla.host.move.IncomingMoves;
import dev.flotilla.host.move.OutgoingMoves;
import dev.flotilla.host.read.HotDatabases;
import dev.flotilla.host.region.FarReads;
import dev.flotilla.host.region.LastLeases;
import dev.flotilla.host.region.RegionTerm;
import dev.flotilla.host.services.Services;
import dev.flotilla.host.state.ShardState;
import dev.flotilla.host.sync.SyncPlanner;
import dev.flotilla.host.usage.Billing;
import dev.flotilla.host.usage.LoadMeter;
import dev.flotilla.host.usage.SlowStatements;
import dev.flotilla.host.usage.TotalReports;
import dev.flotilla.object.AwakeDatabases;
import dev.flotilla.object.DatabaseObject;
import dev.flotilla.object.port.PipelinePeek;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.pages.CommitTime;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Loop;
import dev.flotilla.shard.Shard;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.move.ShardLoad;
import dev.flotilla.wire.placer.HandedStreams;
import dev.flotilla.wire.status.BusyDatabase;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Puts a data shard's leader and its features together, for one term. A new feature is made in the
 * constructor, listed in {@link #features}, and named in {@link #serve} if it takes calls.
 */
public final class Leadership {
  public final ShardLeader leader;
  public final HotDatabases hot;

  /** The features tick, hear of each change, and stop in this order. */
  public final List<LeaderFeature> features;

  private final CommitObserver[] commitObservers;

  final Deduplicator deduplicator;
  final EarlierTries earlierTries;

  private final Shard shard;
  private final FarReads farReads;
  private final LoadMeter load;
  private final Billing billing;
  private final TotalReports totals;
  private final SlowStatements slowStatements;
  private final Snapshots snapshots;
  private final Templates templates;
  private final Uploads uploads;
  private final Restores restores;
  private final OutgoingMoves outgoing;
  private final StreamHandoff handoff;
  private final CommitFeeds feeds;
  private final SyncPlanner syncs;
  private final Descriptions descriptions;
  private final CopyReports copyReports;
  private final ObjectPort port;
  private final PipelinePeek peek = new PipelinePeek();

  public Leadership(
      Services services,
      Shard shard,
      ShardState state,
      RecentWrites recentWrites,
      LastLeases lastLeases,
      long agedNanos,
      long markedNanos) {
    NodeContext context = services.context();
    Loop loop = context.loop();
    ShardClient shards = services.shards();
    AwakeDatabases awake = services.awake();
    this.shard = shard;

    var objects = new ObjectDirectory(loop, services.routing(), shard, state, this::wake);
    var gate = new DatabaseGate(loop, awake.requests(), objects);
    var restrictions =
        new Restrictions(services.quotas(), services.disks(), shard.replica(), state);
    leader =
        new ShardLeader(
            context, shard, state, objects, gate, restrictions, new Hooks(services), markedNanos);

    hot = new HotDatabases(context, leader, services.hotReadsPerSecond());
    int era = Math.toIntExact(shard.replica().era());
    farReads =
        new FarReads(
            new RegionTerm(context, leader, lastLeases, leader::openObject, hot::lineage, era));
    deduplicator = new Deduplicator(loop, context.limits(), leader, recentWrites, agedNanos);
    earlierTries = new EarlierTries(context, leader);

    load = new LoadMeter(context, state);
    billing = new Billing(services, leader, load, hot);
    totals = new TotalReports(services, leader);
    slowStatements = new SlowStatements(loop);
    descriptions = new Descriptions(context.name(), leader, hot, billing);
    copyReports =
        new CopyReports(
            leader, hot, farReads, load.origins, billing, slowStatements, awake.insights());

    snapshots = new Snapshots(context, leader, billing::countEgress);
    templates = new Templates(context, shards, leader);
    uploads = new Uploads(context, leader, awake.writerVersion);
    restores = new Restores(context, shards, leader, snapshots);
    var reclaimer = new Reclaimer(context, leader, snapshots, services.retention(), load::onSwept);
    feeds = new CommitFeeds(context, leader, billing);
    syncs = new SyncPlanner(context, leader, snapshots, billing, awake);

    var streams = new StreamSender(context.network(), leader.shard());
    outgoing = new OutgoingMoves(context, shards, leader, billing, farReads);
    var incoming = new IncomingMoves(context, shards, leader, streams);
    handoff = new StreamHandoff(context, leader, streams, outgoing, incoming);
    port = new ObjectPort(services, leader, billing, slowStatements, feeds);

    features =
        List.of(
            leader.dates(),
            billing,
            totals,
            slowStatements,
            restrictions,
            reclaimer,
            snapshots,
            templates,
            uploads,
            deduplicator,
            earlierTries,
            outgoing,
            hot,
            farReads,
            gate,
            incoming,
            handoff,
            load,
            feeds,
            restores,
            port,
            objects,
            billing.quotas);
    commitObservers =
        features.stream().filter(CommitObserver.class::isInstance).toArray(CommitObserver[]::new);
  }

  /** Has each feature register its calls, once for all the shards and terms of a host. */
  public static void serve(Services services, LocalLeaders<Leadership> all, RestoreSql sql) {
    Network network = services.context().network();
    network.serve(ShardCalls.ENFORCE, (_, route) -> all.of(route.getShard()).enforce(route));
    HotDatabases.serve(network, all.map(it -> it.hot));
    FarReads.serve(network, all.map(it -> it.farReads));
    Deduplicator.serve(network, all.map(it -> it.deduplicator), services.quarantine());
    Billing.serve(network, all.map(it -> it.billing));
    SlowStatements.serve(network, all.map(it -> it.slowStatements));
    Descriptions.serve(network, all.map(it -> it.descriptions));
    CopyReports.serve(network, all.map(it -> it.copyReports));
    Snapshots.serve(network, all.map(it -> it.snapshots), services.quotas(), services.quarantine());
    CheckpointDesk.serve(network, all.map(it -> new CheckpointDesk(it.leader)));
    Templates.serve(network, all.map(it -> it.templates), sql);
    Uploads.serve(network, all.map(it -> it.uploads));
    Restores.serve(network, all.map(it -> it.restores), sql);
    CommitFeeds.serve(network, all.map(it -> it.feeds), services.quotas());
    SyncPlanner.serve(network, all.map(it -> it.syncs));
    OutgoingMoves.serve(network, all.map(it -> it.outgoing));
  }

  /** Begins to serve, with the idle streams of the last leader. */
  public void start(HandedStreams handed) {
    farReads.start();
    shard.followLevel();
    if (shard.cursor() > 0) {
      billing.start();
    }
    handoff.adopt(handed);
    totals.start();
  }

  public void end(Failure cause) {
    leader.end(cause);
    features.forEach(feature -> feature.stop(cause));
  }

  public void onCommit(long account, CommitEntry part) {
    for (CommitObserver observer : commitObservers) {
      observer.onCommit(account, part);
    }
  }

  public CompletableFuture<Void> makeWayFor(Entry entry) {
    return farReads.withdrawFor(entry);
  }

  public void beforeFeedEntry(Entry entry) {
    billing.start();
    if (entry.hasDatabaseDeleted()) {
      billing.beforeDelete(entry.getDatabaseDeleted());
    }
  }

  public CompletableFuture<Void> prepareHandOver(String successor, Supplier<Duration> timeLeft) {
    return handoff.prepare(successor, timeLeft).thenRun(billing::logReads);
  }

  /** Reports every total of a ledger shard again, since it may have lost some. */
  public void recount(int ledgerShard) {
    totals.reportAll(ledgerShard);
  }

  public List<BusyDatabase> busiest() {
    return load.busiest();
  }

  /** For the placer. */
  public ShardLoad load() {
    return load.load().toBuilder()
        .setHistoryBytes(leader.state().summary().getHistoryBytes())
        .setShortOfDisk(leader.restrictions().isShortOfDisk())
        .setOutOfDisk(leader.restrictions().isOutOfDisk())
        .addAllMembersWithoutRoom(shard.replica().membersWithoutRoom())
        .build();
  }

  /** Why some database has been refused for this node's SQLite in this term, or empty. */
  public String outdated() {
    return port.outdated;
  }

  /** Notes where a query came from, for the choice of its database's home and copies. */
  void countQuery(QueryCall call, Database database) {
    // A client loop that has looked at a call has found it to be no lone read.
    if (call.triedOn == null && peek.isLoneRead(call)) {
      countRead(database, call.edgeNode, call.isBacklogged);
    } else {
      load.origins.onQueries(call.route.getSequence(), call.edgeNode, 1);
    }
  }

  /** Like {@link #countQuery}, for a lone read, which a copy or an outpost could have served. */
  void countRead(Database database, String edge, boolean isBacklogged) {
    if (!farReads.onRead(database, edge)) {
      load.origins.onQueries(database.getRoute().getSequence(), edge, 1);
    }
    hot.onRead(database.getRoute(), edge, isBacklogged);
  }

  private CompletableFuture<Empty> enforce(Route route) {
    return leader
        .objects()
        .enforceRules(route.getSequence())
        .thenCompose(_ -> leader.confirmLeadership())
        .thenRun(leader::checkLeading)
        .thenApply(_ -> Empty.getDefaultInstance());
  }

  private DatabaseObject wake(ObjectRecord record, Consumer<DatabaseObject> onAsleep) {
    return port.wake(record, onAsleep);
  }

  private final class Hooks implements ShardLeader.Hooks {
    private final Services services;

    Hooks(Services services) {
      this.services = services;
    }

    @Override
    public DateLog.Clock clock() {
      return services.commitClock();
    }

    @Override
    public CompletableFuture<CommitTime> settled(CommitTime time) {
      return services.commitClock().settled(time, leader::replicas);
    }

    @Override
    public CompletableFuture<Void> announce(
        CommitEntry part, Function<ByteString, CompletableFuture<Void>> log) {
      return farReads.announce(part, log);
    }

    @Override
    public void checkQuarantine(Route route) {
      services.quarantine().check(route.getId());
    }

    @Override
    public void rebuild() {
      services.rebuild().accept(leader.shard());
    }
  }
}
