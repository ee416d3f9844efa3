package dev.flotilla.host.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.auth.Claims;
import dev.flotilla.control.store.MemoryCatalogStore;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.Management;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.fleet.Role;
import dev.flotilla.node.Roles;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.PlainServices;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.Database;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plants drift in every replica of a shard, in a whole fleet of the production roles. */
class DriftTest implements ShardState.Listener {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final World world = new World(1, Topologies.fleet(3, 1, 1));
  private final MemoryCatalogStore catalog = new MemoryCatalogStore(world);
  private final Map<String, Roles> roles = new TreeMap<>();
  private Claims.Api account;
  private Database database;

  @BeforeEach
  void start(@TempDir Path temporary) {
    world.boot(context ->
        roles.put(
            context.name(),
            Roles.start(context, PlainServices.of(context, catalog, temporary, 1 << 20))));
    world.runFor(Duration.ofSeconds(15));
    world.await(
        management()
            .accounts()
            .create(
                "acme",
                OptionalLong.empty(),
                OptionalLong.empty(),
                new Deadline(edge().context().loop())));
    account = world.await(management().accounts().identify("acme"));
    database = world.await(NewDatabases.create(edge(), account, NewDatabases.empty("one")));
  }

  @Test
  void aLostDatabaseIsReportedAndNeverServedEmpty() {
    plant((state, batch) -> state.delete(1, database, batch));

    assertThat(world.runUntil(this::isHeld, PATIENCE)).isTrue();
    world.runFor(Duration.ofSeconds(10));
    Failure refusal = world.awaitFailure(management().databases().describe(account, "one"));
    assertThat(refusal.code()).isEqualTo(Code.UNAVAILABLE);
    assertThat(stuck()).singleElement().asString().contains("has lost the data of 1 databases");

    world.await(NewDatabases.delete(edge(), account, "one", ""));
    world.await(NewDatabases.create(edge(), account, NewDatabases.empty("one")));
    world.runFor(Duration.ofSeconds(10));
    assertThat(stuck()).isEmpty();
  }

  @Test
  void aMissedDeleteIsRepeated() {
    world.await(NewDatabases.delete(edge(), account, "one", ""));
    plant((state, batch) -> state.create(1, database, batch));

    assertThat(world.runUntil(() -> !isHeld(), PATIENCE)).isTrue();
    world.runFor(Duration.ofSeconds(10));
    assertThat(world.awaitFailure(management().databases().describe(account, "one")).code())
        .isEqualTo(Code.NOT_FOUND);
    assertThat(stuck()).isEmpty();
  }

  @Test
  void anObjectThatTheCatalogNeverKnewIsKeptAndReported() {
    Database.Builder stranger = database.toBuilder().setName("stranger");
    stranger.getRouteBuilder().setId("stranger-id").setSequence(1);
    database = stranger.build();
    plant((state, batch) -> state.create(1, database, batch));

    world.runFor(PATIENCE);
    assertThat(isHeld()).isTrue();
    assertThat(stuck()).anyMatch(reason -> reason.contains("stranger-id"));
  }

  private void plant(BiConsumer<ShardState, Batch> change) {
    world.runFor(Duration.ofSeconds(2));
    List<Machine> hosts = world.machines().stream().filter(it -> it.node().has(Role.HOST)).toList();
    hosts.forEach(host -> host.disk().flushSoon());
    world.runFor(Duration.ofMillis(500));
    for (Machine host : hosts) {
      host.crash();
      Batch batch = new Batch();
      ShardState state =
          new ShardState(host.disk().copy(), database.getRoute().getShard(), () -> 1, this);
      change.accept(state, batch);
      state.checkpoint(batch);
      host.disk().tamper(batch);
    }
    hosts.forEach(Machine::restart);
  }

  private boolean isHeld() {
    View store = world.context("site-1-a").store();
    return new StoredRecords(store, database.getRoute().getShard())
        .get(database.getRoute().getSequence())
        .isPresent();
  }

  private List<String> stuck() {
    return roles.values().stream().flatMap(node -> node.status().getStuckList().stream()).toList();
  }

  private Management management() {
    return edge().management();
  }

  private Edge edge() {
    return roles.get("site-1-a").edge().orElseThrow();
  }
}
