package dev.flotilla.usage;

import static dev.flotilla.usage.ledger.LedgerRig.total;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.sim.Image;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.SimNetwork.Message;
import dev.flotilla.sim.World;
import dev.flotilla.usage.ledger.LedgerRig;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.UsageLimits;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.Total;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class QuotaWatcherTest {
  private final LedgerRig rig = new LedgerRig();
  private final World world = rig.world;
  private final QuotaWatcher watcher = watcherOn(rig.host);

  @BeforeEach
  void blockAnAccount() {
    watcher.start();
    rig.setLimit(7, 100L);
    rig.report(total(1000, 7, 1, 1, 101));
    world.runFor(ofMillis(820));
  }

  @Test
  void hearsOfABlockAndOfItsEnd() {
    assertThat(watcher.isOverLimit(7)).isTrue();
    assertThat(watcher.isOverLimit(8)).isFalse();

    rig.report(total(1000, 7, 2, 2, 100));
    world.runFor(ofMillis(820));
    assertThat(watcher.isOverLimit(7)).isFalse();
  }

  @Test
  void aQuotaCountsItsWholeMonthAndNoOther() {
    rig.report(rowsRead(2, 60));
    Account.Builder account =
        Account.newBuilder()
            .setId(8)
            .setLimitedAtMillis(rig.host.loop().wallMillis())
            .setLimits(UsageLimits.newBuilder().setRowsRead(100));
    rig.change(account);
    assertThat(usedUpQuota()).isEmpty();

    rig.report(rowsRead(3, 100));
    rig.checkpoint();
    rig.crashAndRestart();
    assertThat(usedUpQuota()).isEqualTo("rows_read");
    assertThat(watcherOn(rig.host).standing(8)).as("from disk").isEqualTo(watcher.standing(8));

    world.machine("ledger").jumpWallClock(Duration.ofDays(31));
    rig.report(rowsRead(4, 199));
    assertThat(usedUpQuota()).isEmpty();
    rig.report(rowsRead(5, 200));
    assertThat(usedUpQuota()).isEqualTo("rows_read");

    rig.change(account.clearLimits());
    world.runFor(ofMillis(820));
    assertThat(watcher.standing(8)).isNull();
  }

  private static Total rowsRead(long version, long rows) {
    return total(1000, 8, version, 0, 0).toBuilder()
        .setUsage(Usage.newBuilder().setRowsRead(rows))
        .build();
  }

  private String usedUpQuota() {
    world.runFor(ofMillis(3_000));
    return watcher.standing(8).getExcess().getQuota();
  }

  /** The ledger's site is a round trip of 1.2 s from all others, so a commit takes as long. */
  @Test
  void aSlowLedgerLiftsABlockInTimeWhateverIsUnderWay() {
    world
        .network()
        .setLatency((from, to) -> ofMillis(from.site().equals(to.site()) ? 1 : 600).toNanos());
    rig.replication = ofMillis(1_200);
    Reporter reporter = new Reporter(rig.host);
    AtomicLong version = new AtomicLong(1);
    rig.host
        .loop()
        .repeat(
            ofMillis(0),
            ofMillis(100),
            () -> reporter.record(total(1000, 8, version.incrementAndGet(), 1, 0)));

    for (int phase = 0; phase < 24; phase++) {
      reporter.record(total(1000, 7, version.incrementAndGet(), 1, 101));
      world.runUntil(() -> watcher.isOverLimit(7));
      world.runFor(ofMillis(100L * phase));
      reporter.record(total(1000, 7, version.incrementAndGet(), 1, 100));
      long freedNanos = rig.host.loop().nanoTime();
      world.runUntil(() -> !watcher.isOverLimit(7));

      assertThat(Duration.ofNanos(rig.host.loop().nanoTime() - freedNanos))
          .isLessThan(ofSeconds(4));
    }
  }

  @Test
  void costsLittleWhileNothingChanges() {
    List<Message> messages = new ArrayList<>();
    world.network().observe(messages::add);
    world.runFor(ofSeconds(20));

    assertThat(messages).allMatch(message -> message.body().getSerializedSize() <= 8);
    assertThat(messages)
        .filteredOn(message -> message.from().equals("host"))
        .hasSizeBetween(49, 50);
    assertThat(messages).filteredOn(message -> message.to().equals("ledger")).hasSize(50);
  }

  @Test
  void keepsTheLastSetWhileCutOff() {
    world.network().isolate("host");
    rig.setLimit(7, null);
    world.machine("ledger").restart();
    world.runFor(ofSeconds(30));
    assertThat(watcher.isOverLimit(7)).isTrue();

    world.network().heal();
    world.runFor(ofSeconds(1));
    assertThat(watcher.isOverLimit(7)).isFalse();
  }

  @Test
  void leavesARelayThatCannotReachTheLedger() {
    world.network().cut("relay-1", "ledger");
    rig.setLimit(7, null);

    assertThat(world.runUntil(() -> !watcher.isOverLimit(7), ofSeconds(3))).isTrue();
  }

  @Test
  void aRelayThatMissedAChangeAndItsUndoingStillTellsOfIt() {
    world.network().cut("host", "relay-1");
    world.runFor(ofSeconds(3));
    world.network().heal();
    world.runFor(ofSeconds(15));
    rig.setLimit(7, null);
    world.runUntil(() -> !watcher.isOverLimit(7));
    world.machine("relay-1").crash();
    rig.setLimit(7, 100L);

    assertThat(world.runUntil(() -> watcher.isOverLimit(7), ofSeconds(3))).isTrue();
  }

  @Test
  void ignoresALeaderThatIsBehind() {
    Machine ledger = world.machine("ledger");
    Image blocked = ledger.disk().copy();
    rig.setLimit(7, null);
    world.runUntil(() -> !watcher.isOverLimit(7));

    ledger.crash();
    ledger.disk().restore(blocked);
    ledger.restart();
    assertThat(world.runUntil(() -> watcher.isOverLimit(7), ofSeconds(10))).isFalse();
  }

  @Test
  void remembersWhoIsBlockedAcrossARestart() {
    world.network().isolate("host");
    world.machine("host").powerLoss();
    world.machine("host").restart();

    QuotaWatcher restarted = watcherOn(world.context("host"));

    assertThat(restarted.isOverLimit(7)).isTrue();
    assertThat(world.await(restarted.isOverLimitNow(7, LedgerRig.SHARD))).isTrue();
    assertThat(world.await(restarted.isOverLimitNow(8, LedgerRig.SHARD))).isFalse();
  }

  @Test
  void aNodeWithAnEmptyDiskAsksTheLedgerOrRefuses() {
    QuotaWatcher empty = watcherOn(world.context("other-host"));
    world.network().cut("other-host", "ledger");
    assertThat(world.awaitFailure(empty.isOverLimitNow(7, LedgerRig.SHARD)).code())
        .isEqualTo(Code.UNAVAILABLE);

    world.network().heal();
    world.runFor(ofSeconds(1));

    assertThat(world.await(empty.isOverLimitNow(7, LedgerRig.SHARD))).isTrue();
  }

  @Test
  void aNodeThatWasPausedDoesNotActOnWhatItHeardBefore() {
    world.machine("host").pause();
    rig.setLimit(7, null);
    world.runFor(ofSeconds(6));
    world.machine("host").resume();

    assertThat(world.await(watcher.isOverLimitNow(7, LedgerRig.SHARD))).isFalse();
  }

  private QuotaWatcher watcherOn(NodeContext node) {
    return new QuotaWatcher(node, new ShardClient(node, rig));
  }
}
