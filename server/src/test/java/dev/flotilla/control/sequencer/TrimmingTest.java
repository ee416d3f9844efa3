package dev.flotilla.control.sequencer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.control.CatalogRig;
import dev.flotilla.control.FakeShards;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.protocol.ControlCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.Topologies;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.control.CreateGroup;
import dev.flotilla.wire.control.DeleteGroup;
import dev.flotilla.wire.feed.LogHeader;
import dev.flotilla.wire.feed.Position;
import dev.flotilla.wire.feed.Segment;
import dev.flotilla.wire.move.ShardLoad;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What must not hold trimming back, and what trimming must not set back. */
class TrimmingTest {
  private static final String COPIER = "site-3-a";
  private static final int DATABASES = 2_400;

  @Test
  void aShardWithNoLeaderHoldsNothingBackAndMissesNoDelete() {
    CatalogRig rig = CatalogRig.started();
    Database doomed = rig.create("doomed");
    rig.shards.of(doomed).leaderless = true;
    assertThat(rig.world.awaitFailure(rig.send(rig.deleting("doomed"))).code())
        .isEqualTo(Code.OUTCOME_UNKNOWN);

    for (int i = 0; i < 8; i++) {
      rig.runSeconds(45);
      rig.churn(150);
      rig.world.machine(rig.sequencer()).restart();
      rig.runSeconds(5);
    }

    assertThat(rig.store.copy().rows())
        .hasSizeLessThan(1_000)
        .doesNotContainKey(doomed.getRoute().getSequence());
    assertThat(rig.lookUp("site-2-a", "doomed").getDatabasesList()).containsExactly(doomed);
    assertThat(rig.world.awaitFailure(rig.send(rig.creating("doomed"))).code())
        .isEqualTo(Code.UNAVAILABLE);

    rig.shards.of(doomed).leaderless = false;
    Database again = rig.create("doomed");
    rig.runSeconds(10);
    assertThat(rig.shards.objects()).containsExactly(again);
    assertThat(rig.stuck()).isEmpty();
  }

  @Test
  void norDoesALedgerShardThatHasMissedTheDeleteOfAGroup() {
    CatalogRig rig = CatalogRig.started();
    long account = rig.account.getId();
    rig.manage(
        ControlCalls.CREATE_GROUP,
        CreateGroup.newBuilder().setAccount(account).setName("g").build());
    FakeShards.Shard ledger = rig.shards.shards.get(rig.account.getLedgerShard());
    long created = ledger.cursor;
    ledger.leaderless = true;
    DeleteGroup delete = DeleteGroup.newBuilder().setAccount(account).setName("g").build();
    rig.world.awaitFailure(rig.call(rig.sequencer(), ControlCalls.DELETE_GROUP, delete));
    for (int i = 0; i < 4; i++) {
      rig.churn(150);
      rig.runSeconds(45);
    }
    assertThat(rig.store.copy().rows()).doesNotContainKey(created);

    ledger.leaderless = false;
    for (int i = 0; i < 4; i++) {
      rig.churn(150);
      rig.runSeconds(45);
    }

    assertThat(rig.store.copy().rows().size()).isLessThan(500);
    assertThat(ledger.cursor).isGreaterThan(created);
    assertThat(rig.stuck()).isEmpty();
  }

  @Test
  void theSequencerKeepsWhatTheBackupLacksUntilThatHasIt() {
    CatalogRig rig = CatalogRig.started();
    Epoch epoch = rig.control(rig.sequencer()).activeEpoch().orElseThrow();
    long uploaded = epoch.log.published().getSequence();
    epoch.onBackedUp(uploaded);
    for (int i = 0; i < 4; i++) {
      rig.churn(50);
      rig.runSeconds(45);
    }
    assertThat(epoch.log.horizon().getTrimmed()).isLessThan(uploaded);

    epoch.onBackedUp(epoch.log.published().getSequence());
    rig.runSeconds(15);
    assertThat(epoch.log.horizon().getTrimmed()).isGreaterThan(uploaded);
  }

  @Test
  void soDoesTheNextSequencer() {
    assertKeptByTheNextSequencer(/* wasAway= */ false);
  }

  @Test
  @ExpectedToFail("the next sequencer's horizon")
  void evenIfItWasAwayAndHasHadToCopyTheCatalog() {
    assertKeptByTheNextSequencer(/* wasAway= */ true);
  }

  private static void assertKeptByTheNextSequencer(boolean wasAway) {
    CatalogRig rig = CatalogRig.started();
    rig.controls.forEach(it -> rig.control(it).backUpRevocationsWith(_ -> completedFuture(true)));
    Epoch first = rig.control(rig.sequencer()).activeEpoch().orElseThrow();
    long uploaded = first.log.published().getSequence();
    first.onBackedUp(uploaded);
    var standbys =
        rig.controls.stream()
            .filter(it -> !it.equals(rig.sequencer()))
            .map(rig.world::machine)
            .toList();
    if (wasAway) {
      standbys.forEach(Machine::crash);
    }
    for (int i = 0; i < 3; i++) {
      rig.churn(50);
      rig.runSeconds(45);
    }
    for (Machine standby : standbys) {
      standby.restart();
      rig.control(standby.name()).backUpRevocationsWith(_ -> completedFuture(true));
    }
    rig.runSeconds(10);

    rig.world.machine(rig.sequencer()).crash();
    rig.runSeconds(5);
    rig.churn(50);
    rig.runSeconds(90);

    Epoch next = rig.control(rig.sequencer()).activeEpoch().orElseThrow();
    assertThat(next.log.horizon().getTrimmed())
        .as("the next sequencer's horizon")
        .isLessThan(uploaded);
    next.onBackedUp(next.log.published().getSequence());
    rig.runSeconds(15);
    assertThat(next.log.horizon().getTrimmed()).isGreaterThan(uploaded);
  }

  @Test
  void theIdOfAnEpochOutlastsItsEntriesAndReachesANewCopy() {
    CatalogRig rig = CatalogRig.started();
    rig.world.machine(rig.sequencer()).restart();
    rig.runSeconds(5);
    long sequence = rig.create("brief").getRoute().getSequence();
    rig.world.await(rig.send(rig.deleting("brief")));
    Position position = requireNonNull(sequencersLog(rig).position(sequence));
    long id = sequencersLog(rig).epochIdAt(position).orElseThrow();

    rig.world.machine(rig.sequencer()).restart();
    rig.runSeconds(5);
    rig.churn(20);
    rig.runSeconds(60);
    rig.world.machine(COPIER).crash();
    rig.world.machine(COPIER).disk().wipe();
    rig.world.machine(COPIER).restart();
    rig.runSeconds(20);

    CatalogLog copy = new CatalogLog(rig.world.context(COPIER), Space.ROUTING);
    for (CatalogLog log : List.of(sequencersLog(rig), copy)) {
      Position next = log.last().toBuilder().setSequence(log.last().getSequence() + 1).build();
      assertThat(log.entry(sequence)).isNull();
      assertThat(log.epochIdAt(position)).hasValue(id);
      assertThat(log.epochIdAt(log.last()).orElseThrow()).isNotIn(id, 0L);
      assertThat(log.epochIdAt(next)).isEmpty();
    }
  }

  private static CatalogLog sequencersLog(CatalogRig rig) {
    return new CatalogLog(rig.world.context(rig.sequencer()), Space.CONTROL);
  }

  @Test
  void aFleetGrowsPastSixThousandShards() {
    List<Node> nodes = new ArrayList<>(Topologies.fleet(3, 1, 1).nodes());
    for (int i = 0; i < 97; i++) {
      nodes.add(new Node("host-" + i, "site-" + (1 + i % 3), "region-1", Set.of(Role.HOST)));
    }
    CatalogRig rig = new CatalogRig(1, new Topology(nodes), 3_000).withAccount();
    rig.shards.load =
        shard ->
            ShardLoad.newBuilder()
                .setShard(shard)
                .setBytes(shard < 7_100 ? CatalogRig.POLICY.fullBytes() : 0)
                .build();
    while (rig.shards.shards.size() <= 6_100) {
      int before = rig.shards.shards.size();
      rig.runSeconds(5);
      assertThat(rig.shards.shards.size()).isGreaterThan(before);
    }
    rig.runSeconds(5);

    Database late = rig.create("late");
    assertThat(late.getRoute().getShard()).isGreaterThanOrEqualTo(7_100);
    rig.churn(50);
    rig.runSeconds(45);
    restartEmpty(rig, "central-a");
    rig.churn(50);
    assertThat(rig.shards.objects()).containsExactly(late);
  }

  @Test
  void aCopyGoesOnFromAnotherSourceThatHasTrimmedMore() {
    CatalogRig rig = CatalogRig.started();
    forEach(
        rig,
        0,
        DATABASES,
        name -> rig.send(rig.creating(name).setIdempotencyKey(name.endsWith("7") ? "key" : "")));
    advanceHorizon(rig);
    restartEmpty(rig, COPIER);
    rig.world.runUntil(() -> rig.status(COPIER).getFeedSequence() > 1_500);

    long reached = rig.status(COPIER).getFeedSequence();
    rig.world.network().isolate(COPIER);
    forEach(rig, 500, 1_200, name -> rig.send(rig.deleting(name)));
    advanceHorizon(rig);

    LongSummaryStatistics sent = new LongSummaryStatistics();
    rig.world
        .network()
        .observe(message -> {
          if (message.to().equals(COPIER) && message.body() instanceof Segment page) {
            page.getEntriesList().forEach(entry -> sent.accept(entry.getSequence()));
          }
        });
    rig.world.network().heal();
    rig.world.runUntil(() -> isPruning(rig));
    rig.world.await(rig.world.context(COPIER).store().sync());
    rig.world.machine(COPIER).restart();
    rig.awaitHealth();
    rig.runSeconds(60);

    assertThat(sent.getMin()).isGreaterThan(reached);
    assertThat(catalogOn(rig, COPIER)).isEqualTo(catalogOn(rig, "site-1-a"));
    assertThat(rig.stuck()).isEmpty();
  }

  @Test
  void aCopyFromTheStoreGoesOnAfterARestart() {
    CatalogRig rig = new CatalogRig(1, Topologies.fleet(3, 1, 1), 3_000).withAccount();
    forEach(rig, 0, DATABASES, name -> rig.send(rig.creating(name)));
    advanceHorizon(rig);
    rig.replicas.forEach(replica -> rig.world.machine(replica).crash());
    restartEmpty(rig, "central-a");
    rig.replicas.forEach(replica -> restartEmpty(rig, replica));
    long before = rig.store.operations();
    rig.world.runUntil(() -> rig.store.operations() > before + 18);
    rig.world.await(rig.world.context("central-a").store().sync());

    rig.world.machine("central-a").restart();

    rig.awaitHealth();
    assertThat(rig.list("site-2-a")).hasSize(DATABASES);
  }

  private static void advanceHorizon(CatalogRig rig) {
    forEach(rig, DATABASES, DATABASES + 800, name -> rig.send(rig.creating(name)));
    forEach(rig, DATABASES, DATABASES + 800, name -> rig.send(rig.deleting(name)));
    rig.runSeconds(60);
  }

  private static void forEach(
      CatalogRig rig, int from, int until, Function<String, CompletableFuture<Database>> call) {
    for (List<Integer> some : Lists.partition(IntStream.range(from, until).boxed().toList(), 500)) {
      some.stream().map(i -> call.apply("db-" + i)).toList().forEach(rig.world::await);
    }
  }

  private static boolean isPruning(CatalogRig rig) {
    LogHeader header =
        Records.get(
            rig.world.context(COPIER).store(), Space.ROUTING, new byte[] {'h'}, LogHeader.parser());
    return header.getPruning().getThrough() > 1_000;
  }

  /** Every record, and the tallies, which are stored only now and then. */
  private static Map<String, Object> catalogOn(CatalogRig rig, String node) {
    NodeContext context = rig.world.context(node);
    Map<String, Object> all =
        new TreeMap<>(Map.of("tallies", new CatalogLog(context, Space.ROUTING).tallies().all()));
    try (View.Scan scan = context.store().scan(Space.ROUTING, new byte[] {'a'}, new byte[] {'{'})) {
      while (scan.next()) {
        if (scan.key()[0] != 'h' && scan.key()[0] != 't') {
          all.put(HexFormat.of().formatHex(scan.key()), ByteString.copyFrom(scan.value()));
        }
      }
    }
    return all;
  }

  private static void restartEmpty(CatalogRig rig, String node) {
    rig.world.machine(node).crash();
    rig.world.machine(node).disk().wipe();
    rig.world.machine(node).restart();
  }
}
