package dev.flotilla.host.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.host.history.HistoryBounds.Holder;
import dev.flotilla.pages.Page;
import dev.flotilla.wire.host.ObjectRecord;
import org.junit.jupiter.api.Test;

class HistoryBoundsTest {
  private static final long BASE = 1_000_000;

  private final HistoryBounds bounds = new HistoryBounds(BASE);

  @Test
  void anAccountPastItsBoundHasItsLargestHistoriesCutToOneLevel() {
    add(/* account= */ 1, /* sequence= */ 1, 50_000);
    add(1, 2, 600_000);
    add(1, 3, 900_000);
    add(2, 4, BASE);

    assertThat(bounds.cuts(2_550_000)).isEmpty();
    assertThat(bounds.cuts(2 * BASE))
        .containsExactly(new Holder(2, 350_000), new Holder(3, 350_000));
    assertThat(bounds.isFarOver(1, BASE)).isFalse();
  }

  @Test
  void anAccountPastItsBoundKeepsWhatTheOthersLeave() {
    add(1, 1, 8 * BASE);
    add(2, 2, BASE);

    assertThat(bounds.cuts(8 * BASE)).containsExactly(new Holder(1, 5 * BASE));
    assertThat(bounds.isFarOver(1, 7 * BASE)).isFalse();
    assertThat(bounds.isFarOver(1, 6 * BASE)).isTrue();
  }

  @Test
  void aShardPastItsAllowanceCutsByAccountHoweverManyDatabasesOneHas() {
    add(1, 1, 200_000);
    for (long sequence = 2; sequence <= 101; sequence++) {
      add(2, sequence, 9_000);
    }

    assertThat(bounds.cuts(800_000)).hasSize(100).allMatch(cut -> cut.bytes() == 4_000);
  }

  @Test
  void storageRaisesTheBound() {
    ObjectRecord.Builder large = record(1, 1, 3 * BASE);
    large.getVolumeBuilder().getHeadBuilder().setPagesInUse(200);
    bounds.add(large.build(), () -> 0);
    add(2, 2, 2 * BASE);

    assertThat(bounds.cuts(4 * BASE)).containsExactly(new Holder(2, 750_000));
  }

  @Test
  void whatOneDatabaseHasDroppedIsKeptButNotWhatManyHave() {
    addEmptied(1, 1);
    add(2, 9, 20 * BASE);
    assertThat(bounds.cuts(20 * BASE)).map(Holder::sequence).containsExactly(9L);

    addEmptied(1, 2);
    addEmptied(1, 3);
    assertThat(bounds.cuts(20 * BASE)).map(Holder::sequence).containsExactly(1L, 2L, 3L, 9L);
  }

  private void addEmptied(long account, long sequence) {
    ObjectRecord.Builder emptied = record(account, sequence, 1_000 * Page.BYTES);
    emptied.getVolumeBuilder().getHeadBuilder().setPageCount(1_000);
    bounds.add(emptied.build(), () -> 0);
  }

  private void add(long account, long sequence, long historyBytes) {
    bounds.add(record(account, sequence, historyBytes).build(), () -> 0);
  }

  private static ObjectRecord.Builder record(long account, long sequence, long historyBytes) {
    ObjectRecord.Builder record = ObjectRecord.newBuilder();
    record.getDatabaseBuilder().setAccount(account).getRouteBuilder().setSequence(sequence);
    record.getVolumeBuilder().getHeadBuilder().setHistoryBytes(historyBytes);
    return record;
  }
}
