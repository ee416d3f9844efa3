package dev.flotilla.usage.ledger;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.pages.CommitTime;
import dev.flotilla.raft.driver.Replica;
import dev.flotilla.runtime.Completion;
import dev.flotilla.runtime.Failure;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.sim.World;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.View;
import dev.flotilla.usage.Relay;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.raft.LeaderAck;
import dev.flotilla.wire.raft.Stamp;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.Report;
import dev.flotilla.wire.usage.Total;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** A ledger shard of one member on the node "ledger", a node "host", and two relays in its site. */
public final class LedgerRig implements Replica, ShardClient.Directory {
  public static final int SHARD = 1;

  public final World world =
      new World(
          1,
          new Topology(
              List.of(
                  new Node("host", "site-1", "region", Set.of(Role.HOST)),
                  new Node("other-host", "site-1", "region", Set.of(Role.HOST)),
                  new Node("relay-1", "site-1", "region", Set.of(Role.ROUTING)),
                  new Node("relay-2", "site-1", "region", Set.of(Role.ROUTING)),
                  new Node("ledger", "site-2", "region", Set.of(Role.HOST)))));
  public final NodeContext host = world.context("host");
  LedgerShard ledger;
  long index;
  long era;
  public Duration replication = Duration.ZERO;
  Duration hostsDoubt = Duration.ZERO;
  List<String> members = List.of("ledger");

  /** The state at the last checkpoint, and the commands since then, by index. */
  private Batch checkpointed = new Batch();

  private final Map<Long, ByteString> log = new LinkedHashMap<>();

  public LedgerRig() {
    for (String relay : List.of("relay-1", "relay-2")) {
      world.machine(relay).boot(it -> new Relay(it, new ShardClient(it, this), _ -> null).start());
    }
    world
        .machine("ledger")
        .boot(context -> {
          recover(context);
          ledger.onLeading();
          Ledger.serve(context, _ -> ledger);
        });
  }

  public static Total total(int shard, long account, long version, long writes, long storageBytes) {
    return Total.newBuilder()
        .setLedgerShard(SHARD)
        .setShard(shard)
        .setAccount(account)
        .setVersion(version)
        .setUsage(Usage.newBuilder().setWrites(writes).setStorageBytes(storageBytes))
        .build();
  }

  CompletableFuture<?> startReport(Total... totals) {
    return ledger.report(Report.newBuilder().addAllTotals(List.of(totals)).build());
  }

  public void report(Total... totals) {
    world.await(startReport(totals));
  }

  /** Null lifts the limit. */
  public void setLimit(long account, Long bytes) {
    Account.Builder changed = Account.newBuilder().setId(account);
    if (bytes != null) {
      changed.setStorageLimitBytes(bytes);
    }
    change(changed);
  }

  public void change(Account.Builder changed) {
    Entry.Builder entry = Entry.newBuilder().setShard(SHARD).setAccount(changed);
    entry.setPreviousInShard(ledger.cursor()).setSequence(ledger.cursor() + 1);
    world.await(ledger.follow(List.of(entry.build()), 0));
  }

  public void checkpoint() {
    Store store = world.context("ledger").store();
    Batch batch = new Batch();
    ledger.checkpoint(batch);
    store.write(batch);
    checkpointed = new Batch();
    forEachRecord(store, (key, value) -> checkpointed.put(Space.STATE, key, value));
    log.clear();
  }

  /**
   * As on a real node, the state goes back to the last checkpoint, and the log is applied again.
   */
  public void crashAndRestart() {
    world.machine("ledger").restart();
  }

  /** A clean stop, which leaves no log to apply again. */
  void restart() {
    checkpoint();
    crashAndRestart();
  }

  private void recover(NodeContext context) {
    Store store = context.store();
    Batch loss = new Batch();
    forEachRecord(store, (key, _) -> loss.delete(Space.STATE, key));
    store.write(loss);
    store.write(checkpointed);
    ledger =
        new LedgerShard(
            context,
            this,
            () ->
                new CommitTime(
                    context.loop().wallMillis(),
                    context.loop().wallMillis() + hostsDoubt.toMillis()));
    log.forEach((at, command) -> apply(store, at, command));
  }

  private static void forEachRecord(Store store, BiConsumer<byte[], byte[]> action) {
    try (View.Scan scan = store.scanPrefix(Space.STATE, new Key().int32(SHARD).bytes())) {
      while (scan.next()) {
        action.accept(scan.key(), scan.value());
      }
    }
  }

  private void apply(Store store, long at, ByteString command) {
    Batch batch = new Batch();
    ledger.apply(at, command, batch);
    store.write(batch);
  }

  /** The tag of each stored record, in order. */
  String storedTags() {
    checkpoint();
    StringBuilder tags = new StringBuilder();
    forEachRecord(
        world.context("ledger").store(), (key, _) -> tags.append((char) key[Integer.BYTES]));
    return tags.toString();
  }

  public Usage usage(long account) {
    return world.await(ledger.usage(account));
  }

  @Override
  public void propose(ByteString command, Completion outcome) {
    propose(command).thenRun(outcome::onDone);
  }

  @Override
  public CompletableFuture<Void> propose(ByteString command) {
    CompletableFuture<Void> replicated = new CompletableFuture<>();
    world.context("ledger").loop().schedule(replication, () -> replicated.complete(null));
    CompletableFuture<Void> logged =
        CompletableFuture.allOf(world.context("ledger").store().sync(), replicated);
    return logged.thenCompose(_ -> {
      log.put(++index, command);
      apply(world.context("ledger").store(), index, command);
      return world.context("ledger").store().sync();
    });
  }

  @Override
  public void confirmLeadership(Completion outcome) {
    outcome.onDone();
  }

  @Override
  public Stamp appliedStamp() {
    return Stamp.getDefaultInstance();
  }

  @Override
  public boolean hasApplied(Stamp stamp) {
    return stamp.equals(appliedStamp());
  }

  @Override
  public long era() {
    return era;
  }

  @Override
  public int shard() {
    return SHARD;
  }

  @Override
  public boolean isConfirmedBy(String node, LeaderAck ack) {
    return false;
  }

  @Override
  public boolean leadsAlone() {
    return isLeading();
  }

  @Override
  public void avoidLeading() {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean isUnsure() {
    return false;
  }

  @Override
  public boolean isLeading() {
    return true;
  }

  @Override
  public List<String> members() {
    return members;
  }

  @Override
  public boolean awaitsBackup() {
    return false;
  }

  @Override
  public List<String> membersWithoutRoom() {
    return List.of();
  }

  @Override
  public Failure notLeader() {
    return Failure.Code.NOT_LEADER.because("not the leader");
  }

  @Override
  public CompletableFuture<Placement> placement(int shard) {
    return completedFuture(known().getFirst());
  }

  @Override
  public List<Placement> known() {
    return List.of(Placement.newBuilder().setShard(SHARD).addAllMembers(members()).build());
  }
}
