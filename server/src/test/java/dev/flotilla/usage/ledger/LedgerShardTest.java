package dev.flotilla.usage.ledger;

import static dev.flotilla.usage.ledger.LedgerRig.total;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.storage.Batch;
import dev.flotilla.usage.QuotaSet;
import dev.flotilla.wire.usage.CountedQuery;
import dev.flotilla.wire.usage.QuotaUpdate;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LedgerShardTest {
  private final LedgerRig rig = new LedgerRig();

  @Test
  void sumsTheLatestTotalOfEachShard() {
    rig.report(total(1000, 7, 1, 3, 100), total(1001, 7, 1, 4, 50), total(1000, 8, 2, 9, 9));
    rig.report(total(1000, 7, 5, 6, 20));

    assertThat(rig.usage(7).getWrites()).isEqualTo(10);
    assertThat(rig.usage(7).getStorageBytes()).isEqualTo(70);
    assertThat(rig.usage(8).getWrites()).isEqualTo(9);
  }

  @Test
  void repeatedAndReorderedTotalsInTheLogChangeNothing() {
    rig.startReport(total(1000, 7, 4, 4, 0), total(1000, 7, 5, 5, 0), total(1000, 7, 2, 2, 0));
    rig.startReport(total(1000, 7, 5, 5, 0));
    rig.report(total(1000, 7, 3, 3, 0));

    assertThat(rig.index).isEqualTo(3);
    assertThat(rig.usage(7).getWrites()).isEqualTo(5);
  }

  @Test
  void aReportWithNoNewsCostsNoLogEntry() {
    rig.report(total(1000, 7, 5, 5, 0));
    rig.report(total(1000, 7, 5, 5, 0));

    assertThat(rig.index).isEqualTo(1);
  }

  @Test
  void usageMayArriveBeforeItsAccount() {
    rig.report(total(1000, 7, 1, 1, 101));
    assertThat(since(0).getOverList()).isEmpty();

    rig.setLimit(7, 100L);
    assertThat(since(0).getOverList()).containsExactly(7L);
    assertThat(rig.usage(7).getWrites()).isEqualTo(1);
  }

  @Test
  void anAccountIsOverOnlyWhileItExceedsALimit() {
    rig.setLimit(7, 100L);
    rig.report(total(1000, 7, 1, 1, 100));
    assertThat(since(0).getOverList()).isEmpty();

    rig.report(total(1001, 7, 1, 1, 1));
    QuotaUpdate over = since(0);
    assertThat(over.getOverList()).containsExactly(7L);

    rig.setLimit(7, null);
    assertThat(since(over.getVersion()).getNoLongerOverList()).containsExactly(7L);
  }

  @Test
  void aWatcherIsSentOnlyWhatItLacks() {
    block(1);
    long version = since(0).getVersion();
    block(2);

    assertThat(since(version).getWhole()).isFalse();
    assertThat(since(version).getOverList()).containsExactly(2L);
  }

  @Test
  void aWatcherThatMissedTooMuchIsSentTheWholeSet() {
    block(1);
    long version = since(0).getVersion();
    for (int i = 0; i <= QuotaSet.RECENT_CHANGES; i++) {
      block(2 + i);
    }

    assertThat(since(version).getWhole()).isTrue();
    assertThat(since(version).getOverCount()).isEqualTo(QuotaSet.RECENT_CHANGES + 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void everythingSurvivesARestart(int entriesInCheckpoint) {
    List<Runnable> steps =
        new ArrayList<>(
            List.of(() -> rig.setLimit(7, 0L), () -> rig.report(total(1000, 7, 1, 1, 1))));
    steps.add(entriesInCheckpoint, rig::checkpoint);
    steps.forEach(Runnable::run);
    QuotaUpdate before = since(0);
    rig.crashAndRestart();

    assertThat(since(0)).isEqualTo(before);
    assertThat(rig.usage(7).getWrites()).isEqualTo(1);
    rig.report(total(1000, 7, 1, 1, 1));
    assertThat(rig.usage(7).getWrites()).isEqualTo(1);
  }

  @Test
  void reportsOfKnownSourcesStoreNothingUntilTheCheckpoint() {
    rig.report(total(1000, 7, 1, 1, 10), total(1001, 7, 1, 1, 10));
    List<Batch.Change> changes = new ArrayList<>();
    rig.world.machine("ledger").disk().observe(batch -> changes.addAll(batch.changes()));
    for (int version = 2; version <= 50; version++) {
      rig.report(total(1000, 7, version, version, 10), total(1001, 7, version, version, 10));
    }
    assertThat(changes).isEmpty();

    rig.restart();
    assertThat(rig.usage(7).getWrites()).isEqualTo(100);
    rig.report(total(1000, 7, 51, 51, 10));
    assertThat(rig.usage(7).getWrites()).isEqualTo(101);
  }

  @Test
  void scansSeeWhatHasChangedOnlyInMemory() {
    rig.report(total(1000, 7, 1, 1, 10));
    rig.report(total(1000, 7, 2, 5, 10));

    CountedQuery query = CountedQuery.newBuilder().setShard(1000).build();
    assertThat(rig.world.await(rig.ledger.counted(query)).getTotalsList())
        .containsExactly(total(1000, 7, 2, 5, 10));
  }

  private void block(long account) {
    rig.setLimit(account, 0L);
    rig.report(total(1000, account, 1, 1, 1));
  }

  private QuotaUpdate since(long version) {
    return rig.world.await(rig.ledger.quotas(version));
  }
}
