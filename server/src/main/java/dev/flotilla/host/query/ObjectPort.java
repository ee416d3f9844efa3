package dev.flotilla.host.query;

import com.google.protobuf.ByteString;
import dev.flotilla.host.leader.LeaderFeature;
import dev.flotilla.host.leader.Restrictions;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.live.CommitFeeds;
import dev.flotilla.host.services.Services;
import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.host.usage.Billing;
import dev.flotilla.host.usage.SlowStatements;
import dev.flotilla.object.DatabaseObject;
import dev.flotilla.object.port.Activity;
import dev.flotilla.object.port.ShardPort;
import dev.flotilla.object.port.UsageGate;
import dev.flotilla.pages.CommitTime;
import dev.flotilla.pages.DamagedPageException;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.raft.driver.Replica;
import dev.flotilla.runtime.Completion;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sql.resource.OlderSqliteException;
import dev.flotilla.sql.resource.Restriction;
import dev.flotilla.storage.Store;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.pages.Volume;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A shard's leader, as the objects that it wakes see it. */
final class ObjectPort implements ShardPort, LeaderFeature {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectPort.class);

  private final Services services;
  private final ShardLeader leader;
  private final Replica replica;
  private final Restrictions restrictions;
  private final Billing billing;
  private final SlowStatements slowStatements;
  private final CommitFeeds feeds;

  /** Why some database has been refused for this node's SQLite in this term, or empty. */
  String outdated = "";

  ObjectPort(
      Services services,
      ShardLeader leader,
      Billing billing,
      SlowStatements slowStatements,
      CommitFeeds feeds) {
    this.services = services;
    this.leader = leader;
    this.replica = leader.replica();
    this.restrictions = leader.restrictions();
    this.billing = billing;
    this.slowStatements = slowStatements;
    this.feeds = feeds;
  }

  DatabaseObject wake(ObjectRecord record, Consumer<DatabaseObject> onAsleep) {
    Volume volume = record.getVolume();
    var reader = leader.state().volumes.reader(ObjectRecords.sequenceOf(record), volume);
    DatabaseObject object =
        services.awake().wake(this, record.getDatabase(), reader, volume, onAsleep);
    object.setGateShut(leader.gate().isShut(ObjectRecords.sequenceOf(record)));
    billing.quotas.judge(object.activity());
    return object;
  }

  @Override
  public void onDeleted(ObjectRecord last) {
    if (!ObjectRecords.isFrozen(last) && !last.hasArrival()) {
      services.awake().insights().forget(last.getDatabase().getRoute().getId());
    }
  }

  @Override
  public CompletableFuture<Void> replicate(ByteString entry) {
    return leader.replicate(entry);
  }

  @Override
  public CompletableFuture<Void> turnForLarge(int bytes, BooleanSupplier hasTime) {
    return replica.turnForLarge(bytes, hasTime);
  }

  @Override
  public boolean hasReceipt(long sequence, String key) {
    return leader.state().receipts.isUsed(sequence, key);
  }

  @Override
  public boolean hasListeners(long sequence) {
    return feeds.hasListeners(sequence);
  }

  @Override
  public boolean leadsAlone() {
    return replica.leadsAlone();
  }

  @Override
  public void confirmLeadership(Completion outcome) {
    replica.confirmLeadership(outcome);
  }

  @Override
  public boolean isConfirmedBy(QueryCall call) {
    return replica.isConfirmedBy(call.edgeNode, call.leaderAck);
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
  public CommitTime commitTime() {
    return leader.commitTime();
  }

  @Override
  public CompletableFuture<CommitTime> settled(CommitTime time) {
    return leader.settled(time);
  }

  @Override
  public Store.Room diskRoom() {
    return services.context().store().room();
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
  public Failure reportDamage(DamagedPageException damage) {
    return leader.reportDamage(damage);
  }

  @Override
  public Failure reportOutdated(OlderSqliteException cause) {
    String reason =
        "a database cannot run on %s: %s".formatted(services.context().name(), cause.getMessage());
    if (outdated.isEmpty()) {
      LOG.warn("In shard {}, {}", replica.shard(), reason);
    }
    outdated = reason;
    replica.avoidLeading();
    return Code.UNAVAILABLE.because(reason);
  }

  @Override
  public List<String> replicas() {
    return replica.members();
  }
}
