package dev.flotilla.control.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.runtime.Release;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.feed.Horizon;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a store in a real database does besides. */
abstract class JdbcCatalogStoreContract extends CatalogStoreContract {
  private final List<JdbcCatalogStore> clients = new ArrayList<>();

  abstract String url();

  @Override
  CatalogStore connect() {
    return connect("ours");
  }

  private CatalogStore connect(String fleet) {
    clients.add(new JdbcCatalogStore(url(), fleet));
    return clients.getLast();
  }

  @Override
  <T> T await(CompletableFuture<T> future) {
    return future.join();
  }

  @AfterEach
  void disconnectAndEmpty() throws SQLException {
    clients.forEach(JdbcCatalogStore::close);
    dropTables();
  }

  @Test
  void aDamagedRowIsNeverReturned() throws SQLException {
    CatalogStore store = claimed(1);
    await(store.append(1, 0, entries(1, 1, 3)));
    execute("UPDATE flotilla_feed SET entry = substr(entry, 1, 4) WHERE sequence = 2");

    assertThat(failureOf(store.read(0))).hasMessageContaining("entry 2 fails its checksum");
  }

  @Test
  void droppedTablesComeBackEmpty() throws SQLException {
    CatalogStore store = claimed(1);
    dropTables();

    assertThat(failureOf(store.append(1, 0, entries(1, 1, 1))).mayHaveApplied()).isTrue();
    assertThat(await(store.head()).epoch()).isZero();
  }

  @Test
  void theFirstClaimShutsOtherFleetsOut() {
    CatalogStore store = claimed(1);
    await(store.append(1, 0, entries(1, 1, 2)));
    CatalogStore other = connect("theirs");

    assertThat(failureOf(other.head())).hasMessageContaining("belongs to fleet ours");
    assertRefused(other.claim(2));
    assertRefused(other.append(1, 2, entries(1, 3, 3)));
    assertRefused(other.trim(1, Horizon.getDefaultInstance(), List.of(1L)));
    assertRefused(other.clear(1, Horizon.getDefaultInstance()));
    assertThat(await(store.head()).epoch()).isEqualTo(1);
    assertThat(await(store.read(0))).isEqualTo(entries(1, 1, 2));
  }

  @Test
  void aStoreOfFormatOneIsBoundByItsNextClaim() throws SQLException {
    await(claimed(1).append(1, 0, entries(1, 1, 2)));
    execute("DROP TABLE flotilla_fleet");
    execute("UPDATE flotilla_head SET format = 1");
    assertThat(await(connect().head()).bound()).isFalse();

    CatalogStore store = claimed(2);

    assertThat(await(store.head()).bound()).isTrue();
    assertThat(await(store.read(0))).isEqualTo(entries(1, 1, 2));
    assertRefused(connect("theirs").claim(3));
  }

  @Test
  void aLaterFormatIsRefused() throws SQLException {
    CatalogStore store = claimed(1);
    execute("UPDATE flotilla_head SET format = " + (Release.THIS.newestLevel() + 1));

    assertThat(failureOf(store.head())).hasMessageContaining("later release");
  }

  @Test
  void theEntryOfALaterLevelShutsThisReleaseOutForGood() {
    CatalogStore store = claimed(1);
    Entry finalized =
        entries(1, 1, 1).getFirst().toBuilder().setLevel(Release.THIS.newestLevel() + 1).build();

    await(store.append(1, 0, List.of(finalized)));

    assertThat(failureOf(store.head())).hasMessageContaining("later release");
    await(store.claim(2));
    assertThat(failureOf(store.head())).hasMessageContaining("later release");
  }

  @Test
  void ofTwoSequencersThatRaceOnlyOneWritesEachNumber() {
    CatalogStore one = claimed(1);
    CatalogStore other = connect();
    for (long epoch = 2; epoch < 80; epoch += 2) {
      long last = await(one.head()).last().getSequence();
      long next = epoch;
      CompletableFuture<Void> old =
          one.append(epoch - 1, last, entries(epoch - 1, last + 1, last + 5));
      CompletableFuture<Void> rival =
          other
              .claim(next)
              .thenCompose(_ -> other.append(next, last, entries(next, last + 1, last + 1)));
      await(CompletableFuture.allOf(old, rival).exceptionally(_ -> null));

      assertThat(old.isCompletedExceptionally()).isNotEqualTo(rival.isCompletedExceptionally());
      assertThat(await(one.read(last))).hasSize(old.isCompletedExceptionally() ? 1 : 5);
      await(one.claim(epoch + 1));
    }
  }

  private void dropTables() throws SQLException {
    execute("DROP TABLE IF EXISTS flotilla_feed");
    execute("DROP TABLE IF EXISTS flotilla_head");
    execute("DROP TABLE IF EXISTS flotilla_fleet");
  }

  private void execute(String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url());
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
