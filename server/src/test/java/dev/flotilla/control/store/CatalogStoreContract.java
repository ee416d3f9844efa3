package dev.flotilla.control.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.catalog.CatalogPositions;
import dev.flotilla.control.store.CatalogStore.Head;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.feed.Horizon;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What every central store does. */
abstract class CatalogStoreContract {
  private static final Horizon HORIZON = Horizon.newBuilder().setTrimmed(250).setExpired(7).build();

  /** A new client of the test's one store, which starts empty. */
  abstract CatalogStore connect();

  abstract <T> T await(CompletableFuture<T> future);

  @Test
  void anEmptyStoreHasNoEpochAndTakesNoEntries() {
    CatalogStore store = connect();

    assertThat(await(store.head()))
        .isEqualTo(new Head(0, CatalogPositions.START, Horizon.getDefaultInstance(), false));
    assertThat(await(store.read(0))).isEmpty();
    assertRefused(store.append(1, 0, entries(1, 1, 1)));
  }

  @Test
  void anotherClientReadsWhatWasAppended() {
    CatalogStore store = claimed(1);
    await(store.append(1, 0, entries(1, 1, 100)));
    await(store.append(1, 100, entries(1, 101, 130)));

    CatalogStore other = connect();
    assertThat(await(other.head()).last())
        .isEqualTo(CatalogPositions.of(entries(1, 130, 130).getFirst()));
    assertThat(await(other.read(0))).isEqualTo(entries(1, 1, 100));
    assertThat(await(other.read(100))).isEqualTo(entries(1, 101, 130));
  }

  @Test
  void aClaimFencesEveryWriteOfEarlierEpochs() {
    CatalogStore old = claimed(1);
    await(old.append(1, 0, entries(1, 1, 2)));
    CatalogStore current = claimed(2);

    assertRefused(old.append(1, 2, entries(1, 3, 3)));
    assertRefused(old.trim(1, HORIZON, List.of(1L)));
    assertRefused(old.clear(1, HORIZON));
    assertRefused(old.claim(2));
    await(current.append(2, 2, entries(2, 3, 3)));
    assertThat(await(old.read(0))).extracting(Entry::getEpoch).containsExactly(1L, 1L, 2L);
  }

  @Test
  void anAppendMustFollowTheLastEntry() {
    CatalogStore store = claimed(1);
    await(store.append(1, 0, entries(1, 1, 2)));

    assertRefused(store.append(1, 5, entries(1, 6, 6)));
    assertRefused(store.append(1, 1, entries(1, 2, 3)));
    assertThat(await(store.read(0))).hasSize(2);
  }

  @Test
  void aReadStopsAtTheByteLimit() {
    CatalogStore store = claimed(1);
    for (Entry entry : entries(1, 1, 3)) {
      Entry.Builder large = entry.toBuilder();
      large.getOpeningBuilder().setNode("x".repeat(25_000));
      await(store.append(1, entry.getSequence() - 1, List.of(large.build())));
    }

    assertThat(await(store.read(0))).hasSize(2);
  }

  @Test
  void aTrimRemovesRowsAndMovesTheHorizon() {
    CatalogStore store = claimed(1);
    for (int first = 1; first < 300; first += 100) {
      await(store.append(1, first - 1, entries(1, first, first + 99)));
    }

    await(store.trim(1, HORIZON, LongStream.rangeClosed(2, 250).boxed().toList()));

    assertThat(await(connect().head()).horizon()).isEqualTo(HORIZON);
    assertThat(await(connect().read(0))).hasSize(51).startsWith(entries(1, 1, 1).getFirst());
  }

  @Test
  void aClearedStoreTakesALogWithGaps() {
    CatalogStore store = claimed(1);
    await(store.append(1, 0, entries(1, 1, 9)));

    await(store.clear(1, HORIZON));

    assertThat(await(store.head())).isEqualTo(new Head(1, CatalogPositions.START, HORIZON, true));
    await(store.append(1, 0, entries(1, 40, 41)));
    assertThat(await(connect().read(0))).isEqualTo(entries(1, 40, 41));
  }

  CatalogStore claimed(long epoch) {
    CatalogStore store = connect();
    await(store.claim(epoch));
    return store;
  }

  static List<Entry> entries(long epoch, long first, long last) {
    return LongStream.rangeClosed(first, last)
        .mapToObj(sequence ->
            Entry.newBuilder()
                .setEpoch(epoch)
                .setSequence(sequence)
                .setDatabaseCreated(Database.newBuilder().setName("app-" + sequence))
                .build())
        .toList();
  }

  Failure failureOf(CompletableFuture<?> call) {
    Throwable thrown = await(call.handle((_, failure) -> failure));
    assertThat(thrown).isNotNull();
    return Failure.of(thrown);
  }

  void assertRefused(CompletableFuture<?> write) {
    assertThat(failureOf(write).code()).isEqualTo(Code.NOT_LEADER);
  }
}
