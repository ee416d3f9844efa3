package dev.flotilla.host;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.flotilla.host.dedup.RecentWrites;
import dev.flotilla.host.leader.LeaderFeature;
import dev.flotilla.host.query.Leadership;
import dev.flotilla.host.query.StreamHandoff;
import dev.flotilla.host.region.LastLeases;
import dev.flotilla.host.services.Services;
import dev.flotilla.host.state.AccountTotals;
import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.host.state.Receipts;
import dev.flotilla.host.state.ShardState;
import dev.flotilla.limits.Served;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.raft.driver.Replica;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Futures;
import dev.flotilla.shard.Shard;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.LateAnswer;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.host.OutpostRecord;
import dev.flotilla.wire.placer.HandedStreams;
import dev.flotilla.wire.routing.Recalled;
import dev.flotilla.wire.shard.ObjectPage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One replica of a shard that holds tenants' databases. */
final class DataShard extends Shard implements ShardState.Listener {
  private static final int PAGE_OBJECTS = 500;
  private static final Duration CLOCK_RETRY = Duration.ofMillis(100);

  final ShardState state;
  private final RecentWrites recentWrites;
  private final LastLeases lastLeases;

  private final Services services;
  private @Nullable Leadership leadership;
  private @Nullable EraStart eraStart;
  private List<String> madeAfterOverride = List.of();

  /** This replica leads, and waits for its host's clock to be checked. */
  private boolean awaitsClock;

  /** When this replica saw the receipts age, or else opened. No leader aged them later. */
  private long agedNanos;

  /** When this replica applied the last date anchor, or else opened. */
  private long markedNanos;

  private HandedStreams handed = HandedStreams.getDefaultInstance();

  DataShard(Services services, Replica replica) {
    super(services.context(), replica);
    this.services = services;

    this.state = new ShardState(context.store(), replica.shard(), services.cachedRecords(), this);
    this.recentWrites = new RecentWrites(context.loop(), state.receipts.highestAttempts());
    this.lastLeases =
        new LastLeases(context, replica::members, () -> state.summary().getOutpostsList());
    this.agedNanos = context.loop().nanoTime();
    this.markedNanos = agedNanos;
  }

  /**
   * What serves the shard's databases.
   *
   * @throws Failure {@code NOT_LEADER} on any other member
   */
  Leadership leadership() {
    if (leadership == null) {
      throw replica.notLeader();
    }
    return leadership;
  }

  /** Whether it has a {@link #leadership}. */
  boolean isServing() {
    return leadership != null && replica.isLeading();
  }

  /** Whether it leads, and does not serve yet. See {@link EraStart}. */
  boolean awaitsCatalog() {
    return eraStart != null;
  }

  /** Keeps the leader's idle streams for the moment that it takes to hand over. */
  void expect(HandedStreams offered) {
    HandedStreams all = handed.toBuilder().mergeFrom(offered).build();
    handed = all;
    context
        .loop()
        .schedule(
            StreamHandoff.HAND_OVER.multipliedBy(2),
            () -> handed = handed.equals(all) ? HandedStreams.getDefaultInstance() : handed);
  }

  CompletableFuture<ObjectPage> listObjects(long after) {
    return readLatest(() -> {
      List<Route> routes =
          state.records.stored.after(after, PAGE_OBJECTS).stream()
              .filter(record -> !ObjectRecords.isTemplate(record))
              .map(record -> record.getDatabase().getRoute())
              .toList();
      return ObjectPage.newBuilder()
          .setCursor(cursor())
          .addAllRoutes(routes)
          .setMore(routes.size() == PAGE_OBJECTS)
          .build();
    });
  }

  /** Applied entries are published, so any member may answer. */
  Recalled recall(long after) {
    List<ObjectRecord> records =
        state.records.stored.after(after, PAGE_OBJECTS).stream()
            .filter(record -> !ObjectRecords.isTemplate(record))
            .toList();
    Recalled.Builder page =
        Recalled.newBuilder()
            .setThrough(
                records.size() == PAGE_OBJECTS
                    ? ObjectRecords.sequenceOf(records.getLast())
                    : cursor());
    for (ObjectRecord record : records) {
      page.addEntriesBuilder()
          .setSequence(ObjectRecords.sequenceOf(record))
          .setDatabaseCreated(record.getDatabase());
    }
    return page.build();
  }

  @Override
  public void apply(long index, ByteString command, Batch batch) {
    services.disks().onApplied(command.size());
    if (CommitEntry.isOne(command)) {
      state.commit(index, new CommitEntry(command), batch);
    } else {
      super.apply(index, command, batch);
    }
  }

  @Override
  public Stream<byte[]> keysReadBy(ByteString command) {
    return state.coldKeys.readBy(command);
  }

  @Override
  public void checkpoint(Batch batch) {
    super.checkpoint(batch);
    state.checkpoint(batch);
  }

  @Override
  public boolean checkpointSome(Batch batch) {
    return state.checkpointSome(batch);
  }

  @Override
  protected void applyEntry(long index, Entry entry, Batch batch) {
    state.follow(index, entry, batch);
  }

  @Override
  public int level() {
    return state.summary().getFormat();
  }

  @Override
  protected DataCommand levelCommand(int level) {
    return DataCommand.newBuilder().setFormat(level).build();
  }

  @Override
  protected CompletableFuture<Void> makeWayFor(Entry entry) {
    return leadership().makeWayFor(entry);
  }

  @Override
  protected void beforeFeedEntry(Entry entry) {
    leadership().beforeFeedEntry(entry);
  }

  @Override
  protected void applyOwn(long index, ByteString command, Batch batch) {
    state.apply(index, Records.parse(DataCommand.parser(), command), batch);
  }

  @Override
  public void onLeading() {
    super.onLeading();
    if (state.summary().getEra() == replica.era()) {
      serve();
    } else {
      eraStart = new EraStart(context, services.routing(), this, state.summary(), this::serve);
      eraStart.start();
    }
  }

  @Override
  public boolean isStarting() {
    return awaitsCatalog() || awaitsClock;
  }

  /** A host that has just started may have a wrong clock, and must date no commit by it. */
  private void checkClockAndServe() {
    CompletableFuture<Void> check = services.commitClock().check(replica.members());
    awaitsClock = true;
    Futures.on(
        context.loop(),
        check.thenCompose(_ ->
            services.commitClock().isChecked()
                ? check
                : Futures.delay(context.loop(), CLOCK_RETRY)),
        _ -> {
          if (awaitsClock) {
            serve();
          }
        });
  }

  /**
   * See {@link EraStart#made}. Only the replica that made them knows, and only until it restarts.
   */
  List<String> madeAfterOverride() {
    return madeAfterOverride;
  }

  private void serve() {
    if (eraStart != null) {
      madeAfterOverride = eraStart.made();
    }
    eraStart = null;
    awaitsClock = false;
    if (!services.commitClock().isChecked()) {
      checkClockAndServe();
      return;
    }
    resumeFeed();
    leadership =
        new Leadership(services, this, state, recentWrites, lastLeases, agedNanos, markedNanos);
    leadership.start(handed);
    handed = HandedStreams.getDefaultInstance();
  }

  @Override
  public CompletableFuture<Void> prepareHandOver(String successor, Supplier<Duration> timeLeft) {
    return isStarting() ? completedFuture(null) : leadership().prepareHandOver(successor, timeLeft);
  }

  @Override
  public void onUnlogged(ByteString command) {
    if (leadership == null || !CommitEntry.isOne(command)) {
      return;
    }
    CommitEntry commit = new CommitEntry(command);
    if (!commit.receipt().isEmpty()) {
      leadership
          .leader
          .awake(commit.layer())
          .ifPresent(
              object -> object.onUnlogged(Receipts.of(commit).getAttempt(), commit.version()));
    }
  }

  @Override
  public void onDeposed() {
    awaitsClock = false;
    if (eraStart != null) {
      eraStart.stop();
      eraStart = null;
    }
    Leadership ended = leadership;
    leadership = null;
    if (ended != null) {
      ended.end(replica.notLeader());
    }
  }

  @Override
  public void close() {
    lastLeases.close();
  }

  @Override
  public void onSilent(OutpostRecord outpost) {
    var _ = lastLeases.outwait(outpost);
  }

  @Override
  public void onTotal(AccountTotals.Running total) {
    features().forEach(it -> it.onTotal(total));
  }

  @Override
  public void onCommit(long account, CommitEntry commit) {
    ByteString receipt = commit.receipt();
    if (!receipt.isEmpty()) {
      recentWrites.add(receipt);
    }
    if (leadership != null) {
      leadership.onCommit(account, commit);
    }
  }

  @Override
  public void onLateAnswer(LateAnswer late) {
    features().forEach(it -> it.onLateAnswer(late));
  }

  @Override
  public void onChanged(Database database) {
    features().forEach(it -> it.onChanged(database));
  }

  @Override
  public void onDeleted(ObjectRecord last) {
    features().forEach(it -> it.onDeleted(last));
  }

  @Override
  public void onDeparting(long sequence) {
    features().forEach(it -> it.onDeparting(sequence));
  }

  @Override
  public void onLateReads(long sequence, Served served) {
    features().forEach(it -> it.onLateReads(sequence, served));
  }

  @Override
  public void onArrivalStarted(ObjectRecord expected) {
    features().forEach(it -> it.onArrivalStarted(expected));
  }

  @Override
  public void onArrivalEnded(long sequence) {
    features().forEach(it -> it.onArrivalEnded(sequence));
  }

  @Override
  public void onRejected(CommitEntry commit) {
    features().forEach(it -> it.onRejected(commit));
  }

  @Override
  public void onOlder() {
    agedNanos = context.loop().nanoTime();
  }

  @Override
  public void onDateAnchor() {
    markedNanos = context.loop().nanoTime();
  }

  @Override
  public void onGarbage() {
    features().forEach(it -> it.onGarbage());
  }

  /** None unless this replica serves. */
  private List<LeaderFeature> features() {
    return leadership == null ? List.of() : leadership.features;
  }
}
