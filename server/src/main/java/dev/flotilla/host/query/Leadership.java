package dev.flotilla.host.query;

import static dev.flotilla.host.state.ObjectRecords.sequenceOf;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import dev.flotilla.host.copy.Snapshots;
import dev.flotilla.host.copy.Templates;
import dev.flotilla.host.copy.Uploads;
import dev.flotilla.host.dedup.Deduplicator;
import dev.flotilla.host.dedup.RecentWrites;
import dev.flotilla.host.disk.DiskWatch;
import dev.flotilla.host.history.Reclaimer;
import dev.flotilla.host.leader.CutOverGate;
import dev.flotilla.host.leader.DateLog;
import dev.flotilla.host.leader.Grants;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.live.CommitFeeds;
import dev.flotilla.host.move.Moves;
import dev.flotilla.host.read.HotDatabases;
import dev.flotilla.host.region.FarReads;
import dev.flotilla.host.region.LastLeases;
import dev.flotilla.host.region.RegionTerm;
import dev.flotilla.host.services.Restrictions;
import dev.flotilla.host.services.Services;
import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.host.state.ShardState;
import dev.flotilla.host.sync.SyncPlanner;
import dev.flotilla.host.usage.Billing;
import dev.flotilla.host.usage.LoadMeter;
import dev.flotilla.host.usage.SlowStatements;
import dev.flotilla.host.usage.TotalReports;
import dev.flotilla.limits.Served;
import dev.flotilla.object.Activity;
import dev.flotilla.object.DatabaseObject;
import dev.flotilla.object.RequestShares;
import dev.flotilla.object.ShardPort;
import dev.flotilla.object.ShardPort.LargeCommit;
import dev.flotilla.object.UsageGate;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.pages.CommitTime;
import dev.flotilla.pages.DamagedPageException;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.runtime.Completion;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.SharedRun;
import dev.flotilla.shard.Forwarding;
import dev.flotilla.shard.Shard;
import dev.flotilla.sql.resource.OlderSqliteException;
import dev.flotilla.sql.resource.Restriction;
import dev.flotilla.sql.sandbox.DeleteCeilings;
import dev.flotilla.storage.Store;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.copy.UploadPart;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.move.IdleStream;
import dev.flotilla.wire.pages.DateMark;
import dev.flotilla.wire.pages.Volume;
import dev.flotilla.wire.placer.HandedStreams;
import dev.flotilla.wire.raft.Testimony;
import dev.flotilla.wire.read.ReadReport;
import dev.flotilla.wire.routing.EntriesQuery;
import dev.flotilla.wire.usage.Excess;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A data shard's leader, for one term: it wakes the objects, and judges the routes to them. */
public final class Leadership implements ShardPort, ShardLeader {
  private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);
  private static final Duration CATCH_UP_PAUSE = Duration.ofMillis(20);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(1);

  public final Restrictions restrictions;
  public final TotalReports totals;
  public final Reclaimer reclaimer;
  public final Snapshots snapshots;
  public final Templates templates;
  public final Deduplicator deduplicator;
  final RequestShares requests;
  public final Uploads uploads;
  public final Descriptions descriptions;
  public final CutOverGate gate;
  public final Moves moves;
  public final LoadMeter load;
  public final StreamHandoff handoff;
  public final Billing billing;
  public final SlowStatements slowStatements;

  public final HotDatabases hot;
  public final FarReads farReads;
  public final CommitFeeds feeds;
  public final SyncPlanner syncs;

  private final Services services;
  private final Shard shard;
  private final ShardState state;
  private final DateLog dates;
  private final SharedRun<Long> catchUp;
  private final DeleteCeilings deleteCeilings = new DeleteCeilings();
  private final Unstaging unstaging = new Unstaging(this, this::announceAndLog);

  /** By the sequence number of the create. */
  private final LongObjectMap<DatabaseObject> awake = new LongObjectHashMap<>();

  private String outdated = "";
  private boolean ended;

  public Leadership(
      Services services,
      Shard shard,
      ShardState state,
      RecentWrites recentWrites,
      LastLeases lastLeases,
      long agedNanos,
      long markedNanos) {
    this.services = services;
    this.shard = shard;
    this.state = state;
    this.dates =
        new DateLog(
            services.context().loop(),
            state.summary(),
            this::commitTime,
            this::logMark,
            markedNanos);
    this.requests = services.awake().requests();
    this.restrictions = new Restrictions(services, shard.replica());
    this.gate = new CutOverGate(services.context().loop());
    this.snapshots = new Snapshots(services.context(), this, services.commitClock()::errorMillisAt);
    this.templates = new Templates(services.context(), services.shards(), this);
    this.deduplicator =
        new Deduplicator(
            services.context().loop(), services.context().limits(), this, recentWrites, agedNanos);
    this.uploads =
        new Uploads(
            services.context(),
            services.shards(),
            this,
            snapshots,
            gate,
            services.awake().writerMark);
    this.hot =
        new HotDatabases(services.context(), this, this::openObject, services.hotReadsPerSecond());
    this.feeds = new CommitFeeds(services.context().loop(), this);
    this.syncs = new SyncPlanner(services.context(), this, snapshots, services.awake());
    this.farReads =
        new FarReads(
            new RegionTerm(
                services.context(),
                this,
                lastLeases,
                this::openObject,
                hot::lineage,
                Math.toIntExact(shard.replica().era())));
    this.descriptions = new Descriptions(services.context().name(), this, hot);
    this.moves = new Moves(services.context(), services.shards(), this, gate);
    this.handoff = new StreamHandoff(services.context(), shard.replica().shard(), awake, moves);
    this.load = new LoadMeter(services.context(), state);
    this.billing = new Billing(services, this, load, hot);
    this.slowStatements = new SlowStatements(services.context().loop());
    this.reclaimer = new Reclaimer(services.context(), this, services.retention(), load::onSwept);
    this.totals = new TotalReports(services, this);
    this.catchUp = new SharedRun<>(services.context().loop(), CATCH_UP_PAUSE, this::pullFeed);
  }

  /** Whether the feed has an entry with this number that the shard has not had. */
  public boolean isBehind(long sequence) {
    return sequence > shard.cursor();
  }

  /** Tries to fetch the entries that the shard has missed. It never fails. */
  public CompletableFuture<?> catchUp() {
    return catchUp.join().handle((_, _) -> true);
  }

  public CompletableFuture<Void> upload(UploadPart part) {
    return uploads.take(part);
  }

  @Override
  public boolean putToSleep(long sequence) {
    DatabaseObject object = awake.get(sequence);
    if (object != null) {
      // Its edges send again what has changed nothing, and that waits or is refused like any other.
      object.stop(Code.FENCED.because(beingUploaded().getMessage()));
    }
    return !awake.containsKey(sequence);
  }

  @Override
  public Optional<DatabaseObject> awake(long sequence) {
    return Optional.ofNullable(awake.get(sequence));
  }

  @Override
  public long wholeSinceEra() {
    return shard.replica().wholeSinceEra();
  }

  @Override
  public void admit(ObjectRecord record) {
    billing.admit(record);
  }

  @Override
  public void countEgress(Database database, long bytes) {
    billing.countEgress(database, bytes);
  }

  @Override
  public boolean hasListeners(long sequence) {
    return feeds.hasListeners(sequence);
  }

  @Override
  public void checkLeading() {
    if (ended) {
      throw shard.replica().notLeader();
    }
  }

  @Override
  public boolean hasEnded() {
    return ended;
  }

  @Override
  public <T> CompletableFuture<T> refuse(Throwable refusal) {
    return confirmLeadership().thenCompose(_ -> Futures.refused(refusal));
  }

  @Override
  public <T> CompletableFuture<T> readPages(Supplier<T> read, Runnable checkKept) {
    return services
        .context()
        .offload(read)
        .handle((pages, thrown) -> {
          checkLeading();
          checkKept.run();
          if (thrown == null) {
            return pages;
          }
          throw thrown.getCause() instanceof DamagedPageException damage
              ? reportDamage(damage)
              : Failure.of(thrown);
        });
  }

  /** Does the leader's periodic work. */
  public void tick() {
    billing.tick();
    totals.tick();
    restrictions.tick();
    reclaimer.tick();
    snapshots.tick();
    templates.tick();
    uploads.tick();
    deduplicator.tick();
    moves.tick();
    load.tick();
    feeds.tick();
  }

  public void end(Failure cause) {
    ended = true;

    List<DatabaseObject> objects = List.copyOf(awake.values());
    awake.clear();
    objects.forEach(object -> object.stop(cause));
    farReads.stop(cause);
    moves.stop();
    uploads.restores.stop();
    handoff.stop();
    feeds.stop();
  }

  /**
   * Counts a copy's reads like this leader's own. Their database may have been deleted since. Gives
   * how it stands against its quota.
   */
  public Excess onReadsOfCopy(String copy, ReadReport report) {
    Database database = report.getDatabase();
    Route route = database.getRoute();
    Optional<Route> destination =
        state
            .records
            .find(route)
            .filter(ObjectRecords::isFrozen)
            .map(frozen -> frozen.getDeparture().getDestination())
            .or(() -> hot.movedTo(route.getSequence()));
    if (destination.isPresent()) {
      throw Forwarding.to(destination.get());
    }
    hot.onReport(copy, report);
    services.awake().insights().onCopy(route.getId(), copy);
    farReads.onReport(route, report.getArrivedMap());
    // The reads of an outpost would gain nothing if the database moved toward them.
    if (hot.isNear(copy)) {
      report
          .getArrivedMap()
          .forEach((edge, count) -> load.origins.onQueries(route.getSequence(), edge, count));
    }
    billing.countOfCopy(database, Served.in(report.getServed()));
    for (ReadReport.Slow slow : report.getSlowList()) {
      onSlow(database, slow.getSql(), slow.getNanos(), slow.getRowsRead());
    }
    return state.records.find(route).map(billing.quotas::of).orElse(Excess.getDefaultInstance());
  }

  /** Takes up the idle streams of the last leader. */
  public void adoptStreams(HandedStreams handed) {
    for (HandedStreams.Streams each : handed.getDatabasesList()) {
      try {
        if (!moves.outgoing.keepIfFrozen(each.getRoute(), each.getStreamsList())) {
          objectAt(each.getRoute()).handOver().adoptStreams(each.getStreamsList());
        }
      } catch (Failure gone) {
        LOG.debug("Streams end with their database: {}", gone.getMessage());
      }
    }
  }

  @Override
  public CompletableFuture<Void> addToHandOver(Route route, List<IdleStream> streams) {
    return handoff.add(route, streams);
  }

  public void onChanged(Database database) {
    farReads.onChanged(database);
    feeds.onRecordChanged(database.getRoute().getSequence());
    DatabaseObject object = awake.get(database.getRoute().getSequence());
    if (object != null) {
      object.ruleChanges().apply(database, Grants::checkRead);
      billing.quotas.judge(object.activity());
    }
  }

  public void onDeleted(ObjectRecord last) {
    billing.onDeleted(last);
    slowStatements.forget(last.getDatabase());
    feeds.onRecordChanged(sequenceOf(last));
    if (ObjectRecords.isFrozen(last)) {
      hot.onMovedAway(sequenceOf(last), last.getDeparture().getDestination());
    } else if (!last.hasArrival()) {
      services.awake().insights().forget(last.getDatabase().getRoute().getId());
    }
    reclaimer.onDeleted();
    deleteCeilings.lift(sequenceOf(last));
    DatabaseObject object = awake.remove(sequenceOf(last));
    if (object != null) {
      object.stop(ObjectRecords.notFound(), last.getVolume().getHead().getVersion());
      object.onDeleted();
    }
  }

  /**
   * After a delete this is routine, and the object is gone. Otherwise its replies must not leave.
   */
  public void onRejected(CommitEntry commit) {
    DatabaseObject object = awake.get(commit.layer());
    if (object != null) {
      object.stop(
          Failure.of(new IllegalStateException("the log rejected version " + commit.version())));
    }
  }

  @Override
  public int shard() {
    return shard.replica().shard();
  }

  @Override
  public ShardState state() {
    return state;
  }

  @Override
  public CompletableFuture<Void> propose(DataCommand.Builder command) {
    return shard.propose(command.build());
  }

  @Override
  public CompletableFuture<Void> proposeUnhurried(DataCommand.Builder command) {
    return shard.proposeUnhurried(command.build());
  }

  @Override
  public <T> CompletableFuture<T> readLatest(Supplier<T> read) {
    return shard.readLatest(read);
  }

  @Override
  public boolean isBeingCopiedTo(long sequence) {
    return uploads.holds(sequence);
  }

  @Override
  public void checkWrite(long account, boolean grows) {
    restrictions.checkWrite(account, grows);
  }

  @Override
  public boolean isShortOfDisk() {
    return restrictions.isShortOfDisk();
  }

  @Override
  public boolean awaitsBackup() {
    return shard.replica().awaitsBackup();
  }

  @Override
  public boolean isOutOfDisk() {
    return restrictions.isOutOfDisk();
  }

  @Override
  public boolean claimDisk(Object sender, LargeCommit commit) {
    return restrictions.claimDisk(sender, commit);
  }

  @Override
  public void releaseDisk(Object sender) {
    services.disks().release(sender);
  }

  @Override
  public CompletableFuture<Void> replicate(ByteString entry) {
    if (!CommitEntry.isOne(entry)) {
      return log(entry);
    }
    CommitEntry commit = new CommitEntry(entry);
    dates.beforeLogging(commit);
    return unstaging.replicate(commit);
  }

  @Override
  public CompletableFuture<Void> turnForLarge(int bytes, BooleanSupplier hasTime) {
    return shard.replica().turnForLarge(bytes, hasTime);
  }

  /** A later term of this node has another steady clock. */
  private void logMark(DateMark mark) {
    if (!ended) {
      propose(DataCommand.newBuilder().setDateMark(mark));
    }
  }

  @Override
  public CompletableFuture<Void> withdrawOutposts(long sequence) {
    return farReads.withdraw(sequence);
  }

  private CompletableFuture<Void> announceAndLog(CommitEntry part) {
    return farReads.announce(part, this::log);
  }

  private CompletableFuture<Void> log(ByteString entry) {
    return ended ? failedFuture(shard.replica().notLeader()) : shard.replica().propose(entry);
  }

  @Override
  public CompletableFuture<Void> confirmLeadership() {
    return shard.replica().confirmLeadership();
  }

  @Override
  public void confirmLeadership(Completion outcome) {
    shard.replica().confirmLeadership(outcome);
  }

  @Override
  public boolean isConfirmedBy(QueryCall call) {
    return isConfirmedBy(call.edgeNode, call.testimony);
  }

  @Override
  public boolean isConfirmedBy(String node, Testimony testimony) {
    return shard.replica().isConfirmedBy(node, testimony);
  }

  @Override
  public Optional<Testimony> neededFrom(String node) {
    return shard.replica().neededFrom(node);
  }

  @Override
  public @Nullable Restriction restriction(long account) {
    return restrictions.on(account);
  }

  @Override
  public @Nullable Restriction banOnGrowth(long account) {
    return restrictions.onGrowth(account);
  }

  @Override
  public boolean hasReceipt(long sequence, String key) {
    return state.receipts.find(sequence, key).isPresent();
  }

  @Override
  public DeleteCeilings deleteCeilings() {
    return deleteCeilings;
  }

  @Override
  public Store.Room diskRoom() {
    return services.context().store().room();
  }

  @Override
  public boolean leadsAlone() {
    return shard.replica().leadsAlone();
  }

  @Override
  public UsageGate usageGate() {
    return services.usageGate();
  }

  @Override
  public void onActive(Activity activity) {
    billing.onActive(activity);
  }

  @Override
  public void onSlow(Database database, String sql, long nanos, long rowsRead) {
    slowStatements.add(database, sql, nanos, rowsRead);
  }

  @Override
  public Served unlogged(long sequence) {
    return billing.unlogged(sequence);
  }

  @Override
  public Failure reportDamage(DamagedPageException damage) {
    LOG.error("Shard {} is damaged here: {}", shard.replica().shard(), damage.getMessage());
    services.rebuild().accept(shard.replica().shard());
    // The rebuild hands the shard to another member, if there is one, and the caller finds it.
    Code code = shard.replica().members().size() > 1 ? Code.NOT_LEADER : Code.UNAVAILABLE;
    return code.because("this replica is damaged: " + damage.getMessage());
  }

  @Override
  public Failure reportOutdated(OlderSqliteException cause) {
    String reason =
        "a database cannot run on %s: %s".formatted(services.context().name(), cause.getMessage());
    if (outdated.isEmpty()) {
      LOG.warn("In shard {}, {}", shard.replica().shard(), reason);
    }
    outdated = reason;
    shard.replica().avoidLeading();
    return Code.UNAVAILABLE.because(reason);
  }

  @Override
  public CommitTime commitTime() {
    return services.commitClock().now();
  }

  @Override
  public CompletableFuture<CommitTime> settled(CommitTime time) {
    return services.commitClock().settled(time, shard.replica()::members);
  }

  @Override
  public DateLog dates() {
    return dates;
  }

  @Override
  public List<String> replicas() {
    return shard.replica().members();
  }

  /** Why some database has been refused for this node's SQLite in this term, or empty. */
  public String outdated() {
    return outdated;
  }

  private void forget(DatabaseObject object) {
    awake.remove(object.database().getRoute().getSequence(), object);
  }

  @Override
  public DatabaseObject objectAt(Route route) {
    DatabaseObject object = awake.get(route.getSequence());
    if (object != null && object.id().equals(route.getId())) {
      return object;
    }
    if (isBehind(route.getSequence())) {
      throw Code.UNAVAILABLE.because("the database's create has not reached its shard");
    }
    ObjectRecord record = state.records.require(route);
    if (uploads.holds(route.getSequence())) {
      throw beingUploaded();
    }
    return wake(record);
  }

  /** The same, for a read that waits at no gate. */
  private DatabaseObject openObject(Route route) {
    if (gate.isClosed(route.getSequence())) {
      throw Code.UNAVAILABLE.because("the database is between two shards");
    }
    services.quarantine().check(route.getId());
    DatabaseObject object = objectAt(route);
    if (!object.view().isServing()) {
      // It no longer follows the commits that it has left in the log, which exports already show.
      throw Code.UNAVAILABLE.because("the database's object has stopped");
    }
    return object;
  }

  private DatabaseObject wake(ObjectRecord record) {
    long sequence = sequenceOf(record);
    Volume volume = record.getVolume();
    var reader = state.volumes.reader(sequence, volume);
    DatabaseObject object =
        services.awake().wake(this, record.getDatabase(), reader, volume.getHead(), this::forget);
    awake.put(sequence, object);
    billing.quotas.judge(object.activity());
    return object;
  }

  private CompletableFuture<Long> pullFeed() {
    EntriesQuery query =
        EntriesQuery.newBuilder()
            .setShard(shard.replica().shard())
            .setAfter(shard.cursor())
            .build();
    return services
        .routing()
        .call(RoutingCalls.ENTRIES, query, CATCH_UP_TIMEOUT)
        .thenCompose(entries -> shard.follow(entries.getEntriesList(), entries.getDelivered()));
  }

  @Override
  public long historyAllowance() {
    return services.disks().historyAllowance(DiskWatch.Share.of(shard.replica(), state));
  }

  @Override
  public void setHoldingHistory(Set<Long> accounts) {
    restrictions.setHoldingHistory(accounts);
  }

  @Override
  public long oldestSnapshot(long sequence) {
    return Math.min(snapshots.oldest(sequence), oldestOfStreams(sequence));
  }

  @Override
  public long oldestBeingRead(long sequence) {
    return Math.min(snapshots.oldestBeingRead(sequence), oldestOfStreams(sequence));
  }

  @Override
  public void dropIdlePins(long sequence) {
    snapshots.dropIdlePins(sequence);
  }

  private long oldestOfStreams(long sequence) {
    return awake(sequence).map(DatabaseObject::oldestSnapshot).orElse(Long.MAX_VALUE);
  }

  private static Failure beingUploaded() {
    return Code.UNAVAILABLE.because("a file or a restore is being written to the database");
  }
}
