package dev.flotilla.host.usage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.host.HostRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.UsageLimits;
import dev.flotilla.wire.shard.Answer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DatabaseQuotasTest extends OneDatabase {

  @Test
  void aQuotaOutlastsACrashAndEndsWithItsMonth() {
    rig.run(database, fill(10));
    limit(UsageLimits.newBuilder().setRowsRead(25));
    for (int month = 0; month < 2; month++) {
      for (int scan = 0; scan < 3; scan++) {
        assertThat(rig.number(database, COUNT)).isEqualTo(10);
        pass(Duration.ofSeconds(2));
      }
      assertRefused(COUNT, Code.QUOTA_EXCEEDED);
      passHours(0);
      assertRefused(COUNT, Code.QUOTA_EXCEEDED);
      passHours(31 * 24);
    }
  }

  @Test
  void countsThatWereInTheLogAtTheLastUseStillUseItUp() {
    rig.run(database, fill(10));
    limit(UsageLimits.newBuilder().setRowsRead(25));
    world.machines().forEach(it -> it.disk().setSyncTime(Duration.ofSeconds(2)));
    for (int scan = 0; scan < 3; scan++) {
      assertThat(rig.number(database, COUNT)).isEqualTo(10);
      pass(Duration.ofMillis(600));
    }
    pass(Duration.ofSeconds(10));

    assertRefused(COUNT, Code.QUOTA_EXCEEDED);
  }

  @Test
  void aScriptThatMayOnlyReadIsRefusedWhole() {
    useUpWrites();

    assertRefused(INSERT, Code.QUOTA_EXCEEDED);
    assertRefused("CREATE TABLE u (x)", Code.QUOTA_EXCEEDED);
    assertThat(rig.number(database, COUNT)).isEqualTo(2);
  }

  @Test
  void aWriteTransactionIsRefusedEvenIfItCommitsNothing() {
    useUpWrites();
    assertRefused("BEGIN IMMEDIATE", Code.QUOTA_EXCEEDED);
  }

  @Test
  void aStreamWithATemporaryTableOutlastsARefusedWrite() {
    useUpWrites();
    String baton = rig.run(rig.open(database, "CREATE TEMP TABLE report (n)")).getBaton();

    assertThat(world.awaitFailure(rig.send(rig.open(database, INSERT).setBaton(baton))).code())
        .isEqualTo(Code.QUOTA_EXCEEDED);
    Answer mixed =
        world.await(
            rig.send(rig.open(database, "INSERT INTO report VALUES (7)", INSERT).setBaton(baton)));

    assertThat(mixed.getResults(1).getError().getCode()).isEqualTo("QUOTA_EXCEEDED");
    Answer report = rig.run(rig.query(database, "SELECT n FROM report").setBaton(mixed.getBaton()));
    assertThat(HostRig.number(report)).isEqualTo(7);
    assertThat(rig.number(database, COUNT)).isEqualTo(2);
  }

  @Test
  void theRepeatOfAWriteThatWasAppliedIsNeverRefused() {
    limit(UsageLimits.newBuilder().setRequestsPerSecond(1));
    rig.run(rig.query(database, INSERT).setIdempotencyKey("once"));

    assertRefused(INSERT, Code.RATE_LIMITED);
    rig.run(rig.query(database, INSERT).setIdempotencyKey("once"));
    pass(Duration.ofSeconds(1));
    assertThat(rig.number(database, COUNT)).isOne();
  }

  @Test
  void oneFastClockDoesNotEndTheMonth() {
    useUpWrites();

    world.machine("a").jumpWallClock(Duration.ofDays(32));

    assertRefused(INSERT, Code.QUOTA_EXCEEDED);
    pass(Duration.ofSeconds(5));
    assertRefused(INSERT, Code.QUOTA_EXCEEDED);
  }

  private void useUpWrites() {
    limit(UsageLimits.newBuilder().setRowsWritten(1));
    rig.run(database, INSERT, INSERT);
    pass(Duration.ofSeconds(2));
  }

  private void limit(UsageLimits.Builder limits) {
    Database.Builder changed = database.toBuilder();
    changed.getConfigurationBuilder().setLimits(limits);
    rig.feed(HostRig.SHARD, Entry.newBuilder().setDatabaseChanged(changed));
  }

  private void pass(Duration time) {
    world.runFor(time);
  }

  private void assertRefused(String sql, Code code) {
    assertThatThrownBy(() -> rig.run(database, COUNT, sql))
        .isInstanceOfSatisfying(Failure.class, it -> assertThat(it.code()).isEqualTo(code));
  }
}
