package dev.flotilla.usage.ledger;

import static dev.flotilla.usage.ledger.LedgerRig.total;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.history.HourClock;
import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.usage.Hours;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.UsageLimits;
import dev.flotilla.wire.shard.Command;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.PeriodQuery;
import dev.flotilla.wire.usage.Report;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HoursTest {
  private static final long ACCOUNT = 7;

  private final LedgerRig rig = new LedgerRig();
  private final long firstHour =
      Duration.ofMillis(rig.world.context("ledger").loop().wallMillis()).toHours();

  @Test
  void theHoursAddUpToTheTotalHoweverReportsRepeat() {
    rig.report(total(1000, ACCOUNT, 1, 5, 100));
    jump(1);
    rig.report(total(1000, ACCOUNT, 1, 5, 100), total(1001, ACCOUNT, 1, 2, 50));
    rig.report(total(1000, ACCOUNT, 2, 6, 30), total(1000, 8, 1, 99, 99));
    jump(2);
    rig.report(total(1000, ACCOUNT, 3, 16, 0));

    assertThat(usage(-9, 0)).isEqualTo(of(0, 0));
    assertThat(usage(0, 1)).isEqualTo(of(5, 100));
    assertThat(usage(1, 2)).isEqualTo(of(3, 80));
    assertThat(usage(2, 3)).isEqualTo(of(0, 80));
    assertThat(usage(3, 4)).isEqualTo(of(10, 50));
    assertThat(usage(-9, 9)).isEqualTo(rig.usage(ACCOUNT));
    assertThat(rig.world.await(rig.ledger.usage(until(2).build()))).isEqualTo(of(8, 80));
  }

  @Test
  void aClockThatJumpsMisplacesOnlyTheUsageOfItsTime() {
    rig.report(total(1000, ACCOUNT, 1, 1, 0));
    jump(100_000);
    rig.report(total(1000, ACCOUNT, 2, 3, 0));
    jump(-100_000);
    rig.report(total(1000, ACCOUNT, 3, 7, 0));

    assertThat(usage(0, 1).getWrites()).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {-2, 2})
  void oneWrongClockOfThreeMisplacesNothing(int hours) {
    List<String> others = List.of("host", "other-host");
    others.stream().map(rig.world::context).forEach(HoursTest::tellTime);
    rig.report(total(1000, ACCOUNT, 1, 1, 0));
    rig.members = List.of("ledger", "host", "other-host");
    jump(hours);
    rig.report(total(1000, ACCOUNT, 2, 3, 0));
    jump(-hours);
    rig.report(total(1000, ACCOUNT, 3, 7, 0));

    assertThat(usage(0, 1).getWrites()).isEqualTo(7);
  }

  @Test
  @ExpectedToFail("writes in an hour that was over")
  void norDoThreeThatAreWrongAlike() {
    List.of("host", "other-host").forEach(host -> tellTime(rig.world.context(host)));
    rig.report(total(1000, ACCOUNT, 1, 1, 0));
    rig.members = List.of("ledger", "host", "other-host");
    rig.members.forEach(host -> rig.world.machine(host).jumpWallClock(Duration.ofHours(-2)));
    rig.report(total(1000, ACCOUNT, 2, 3, 0));
    rig.members.forEach(host -> rig.world.machine(host).jumpWallClock(Duration.ofHours(2)));

    assertThat(usage(-9, 0).getWrites()).as("writes in an hour that was over").isZero();
  }

  @Test
  void aNewLeaderBesideAFastAndASilentMemberGoesByItsHostsTime() {
    tellTime(rig.host);
    rig.world.machine("host").jumpWallClock(Duration.ofHours(2));
    rig.members = List.of("ledger", "host", "other-host");
    rig.report(total(1000, ACCOUNT, 1, 5, 0));

    assertThat(usage(0, 1).getWrites()).isEqualTo(5);
  }

  @Test
  void andWaitsForThatIfItsHostIsInDoubtToo() {
    tellTime(rig.host);
    rig.world.machine("host").jumpWallClock(Duration.ofHours(2));
    rig.members = List.of("ledger", "host", "other-host");
    rig.hostsDoubt = Duration.ofHours(2);
    Report report = Report.newBuilder().addTotals(total(1000, ACCOUNT, 1, 5, 0)).build();
    assertThat(rig.world.awaitFailure(rig.ledger.report(report))).hasMessageContaining("disagree");

    rig.world.runFor(Duration.ofSeconds(3));
    rig.world.await(rig.ledger.report(report));
    assertThat(rig.usage(ACCOUNT).getWrites()).isEqualTo(5);
  }

  private static void tellTime(NodeContext host) {
    new HourClock(host).start();
  }

  @Test
  void usageOfFormat1IsInNoHour() {
    log(Report.newBuilder().addTotals(total(1000, ACCOUNT, 1, 50, 10)));
    assertRefused(0);
    rig.report(total(1000, ACCOUNT, 2, 51, 10));
    jump(2);
    rig.report(total(1000, ACCOUNT, 3, 54, 10));

    assertRefused(1);
    assertThat(usage(2, 3)).isEqualTo(of(3, 10));
  }

  @Test
  void aLedgerThatIsFoundedAnewDoesNotBillThePastAgain() {
    log(Report.newBuilder().setAnew(true));
    rig.report(total(1000, ACCOUNT, 9, 5_000, 10));

    assertRefused(0);
    assertThat(usage(2, 9)).isEqualTo(of(0, 10));
  }

  @Test
  void norDoesItCountThePastAgainstAQuota() {
    log(Report.newBuilder().setAnew(true));
    rig.change(
        Account.newBuilder().setId(ACCOUNT).setLimits(UsageLimits.newBuilder().setRowsRead(1)));
    Usage past = Usage.newBuilder().setRowsRead(5_000).build();
    rig.report(total(1000, ACCOUNT, 9, 0, 0).toBuilder().setUsage(past).build());

    assertThat(
            rig.world
                .await(rig.ledger.quotas(0))
                .getStandingsOrThrow(ACCOUNT)
                .getExcess()
                .getQuota())
        .isEmpty();
  }

  @Test
  void theOldestHourGoesAndIsThenRefused() {
    for (int hour = 1; hour <= Hours.KEPT_HOURS + 2; hour++) {
      rig.report(total(1000, ACCOUNT, hour, hour, 0));
      jump(1);
    }

    assertRefused(1);
    assertThat(usage(2, 99_999).getWrites()).isEqualTo(Hours.KEPT_HOURS);
  }

  private void jump(int hours) {
    rig.world.machine("ledger").jumpWallClock(Duration.ofHours(hours));
  }

  private void log(Report.Builder report) {
    Command command = Command.newBuilder().setOwn(report.build().toByteString()).build();
    rig.world.await(rig.propose(command.toByteString()));
  }

  private PeriodQuery.Builder until(long to) {
    return PeriodQuery.newBuilder().setAccount(ACCOUNT).setToHour(firstHour + to);
  }

  private CompletableFuture<Usage> ask(long from, long to) {
    return rig.ledger.usage(until(to).setFromHour(firstHour + from).build());
  }

  private Usage usage(long from, long to) {
    return rig.world.await(ask(from, to));
  }

  private void assertRefused(long from) {
    assertThat(rig.world.awaitFailure(ask(from, 99_999))).hasMessageContaining("known only from");
  }

  private static Usage of(long writes, long storageBytes) {
    return Usage.newBuilder().setWrites(writes).setStorageBytes(storageBytes).build();
  }
}
