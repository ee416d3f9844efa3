package dev.flotilla.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.search.DatabaseSearch;
import dev.flotilla.wire.search.Found;
import org.junit.jupiter.api.Test;

class PrefixSearchTest {
  private final World world = new World(1, Topologies.of("a"));
  private final NodeContext context = world.context("a");

  @Test
  void leapsOverAnAccountsOtherDatabases() {
    for (int i = 0; i < 2 * PrefixSearch.MAX_STEPS; i++) {
      create(1, (i % 2 == 0 ? "a-" : "z-") + i);
    }
    create(1, "needle");
    create(2, "needles");

    Found found = find(ByteString.EMPTY);

    assertThat(found.getDatabasesList())
        .extracting(Database::getName)
        .containsExactly("needle", "needles");
    assertThat(found.getCursor()).isEmpty();
  }

  @Test
  void stopsAmongManyAccountsAndGoesOnFromItsCursor() {
    for (int account = 1; account <= PrefixSearch.MAX_STEPS + 5; account++) {
      create(account, "app");
    }
    create(PrefixSearch.MAX_STEPS + 3, "needle");

    Found first = find(ByteString.EMPTY);
    Found second = find(first.getCursor());

    assertThat(first.getDatabasesList()).isEmpty();
    assertThat(second.getDatabasesList()).extracting(Database::getName).containsExactly("needle");
    assertThat(second.getCursor()).isEmpty();
  }

  private Found find(ByteString cursor) {
    DatabaseSearch search =
        DatabaseSearch.newBuilder().setNamePrefix("needle").setLimit(10).setCursor(cursor).build();
    return world.await(new PrefixSearch(context, Space.ROUTING).databases(search));
  }

  private void create(long account, String name) {
    Entry entry =
        Entry.newBuilder()
            .setDatabaseCreated(Database.newBuilder().setAccount(account).setName(name))
            .build();
    context
        .store()
        .write(
            new Batch()
                .put(Space.ROUTING, CatalogKeys.database(account, name), entry.toByteArray()));
  }
}
