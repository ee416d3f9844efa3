package dev.flotilla.control.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.catalog.StoredRefusals;
import dev.flotilla.control.CatalogRig;
import dev.flotilla.protocol.ControlCalls;
import dev.flotilla.protocol.OrderReceiver;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.wire.catalog.AccountState;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.control.ChangeDatabase;
import dev.flotilla.wire.control.DeleteAccount;
import dev.flotilla.wire.control.DeletedDatabase;
import dev.flotilla.wire.order.Order;
import dev.flotilla.wire.routing.AccountQuery;
import dev.flotilla.wire.shard.Follow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What was given up on, or was refused, is not carried out later. */
class LateOrdersTest {
  private static final Duration LATE = Duration.ofSeconds(20);

  private final CatalogRig rig = CatalogRig.started();
  private final World world = rig.world;

  @ParameterizedTest
  @ValueSource(ints = {-72, 0, 72})
  void aLateDeleteSparesALaterDatabaseWhateverTheWallClockSays(int jumpHours) {
    rig.create("app");
    holdUp(() -> rig.send(rig.deleting("app")));
    world.machine(rig.sequencer()).jumpWallClock(Duration.ofHours(jumpHours));
    rig.delete("app");
    Database later = rig.create("app");

    world.runFor(LATE);

    assertThat(rig.list(rig.replicas.getFirst())).containsExactly(later);
  }

  @Test
  void aLateCreateBringsNoNameBack() {
    holdUp(() -> rig.send(rig.creating("app")));

    world.runFor(LATE);

    assertThat(rig.list(rig.replicas.getFirst())).isEmpty();
  }

  @Test
  void aLateChangeSetsNoExpiry() {
    Database app = rig.create("app");
    ChangeDatabase.Builder change =
        ChangeDatabase.newBuilder().setAccount(app.getAccount()).setName("app");
    holdUp(() ->
        rig.call(
            rig.sequencer(), ControlCalls.CHANGE_DATABASE, change.setLifetimeSeconds(1).build()));

    world.runFor(LATE.multipliedBy(2));

    assertThat(rig.list(rig.replicas.getFirst())).containsExactly(app);
  }

  /** Its caller may go on to anything once it has the answer. */
  @Test
  void anUnknownOutcomeIsToldOnlyOnceTheOrderCannotOvertakeTheNext() {
    rig.create("app");
    world
        .network()
        .deliverLate(it -> it.body() instanceof Order ? Duration.ofSeconds(1) : Duration.ZERO);
    assertThat(codeOf(rig.send(rig.deleting("app")))).isEqualTo(Code.OUTCOME_UNKNOWN);
    world.network().deliverLate(_ -> Duration.ZERO);
    Database later = rig.create("app");

    world.runFor(LATE);

    assertThat(rig.list(rig.replicas.getFirst())).containsExactly(later);
  }

  @Test
  void aRefusedDeleteStaysRefusedUnderItsKeyAcrossSequencers() {
    var delete = rig.deleting("app").setIdempotencyKey("k");
    assertThat(codeOf(rig.send(delete))).isEqualTo(Code.NOT_FOUND);
    Database later = rig.create("app");
    world.machine(rig.sequencer()).crash();
    rig.runSeconds(60);

    assertThat(codeOf(rig.send(delete))).isEqualTo(Code.NOT_FOUND);
    assertThat(rig.list(rig.replicas.getFirst())).containsExactly(later);
  }

  @Test
  void aRefusedCreateStaysRefusedUnderItsKey() {
    rig.create("app");
    var taken = rig.creating("app").setIdempotencyKey("taken");
    var blocked = rig.creating("other").setIdempotencyKey("blocked");
    var orphan = rig.creating("other").setIdempotencyKey("orphan");
    var noSource = StoredRefusals.of(Code.NOT_FOUND.because("no source"));
    assertThat(codeOf(rig.send(taken))).isEqualTo(Code.CONFLICT);
    assertThat(codeOf(rig.send(blocked.clone().setOverLimit(true)))).isEqualTo(Code.BLOCKED);
    assertThat(codeOf(rig.send(orphan.clone().setRefusal(noSource)))).isEqualTo(Code.NOT_FOUND);
    rig.delete("app");

    assertThat(codeOf(rig.send(taken))).isEqualTo(Code.CONFLICT);
    assertThat(codeOf(rig.send(blocked))).isEqualTo(Code.BLOCKED);
    assertThat(codeOf(rig.send(orphan))).isEqualTo(Code.NOT_FOUND);
    assertThat(rig.list(rig.replicas.getFirst())).isEmpty();
  }

  @Test
  void anOperatorsRepeatedDeleteSparesALaterOrganizationOfTheName() {
    rig.reachNewestLevel();
    rig.create("app");
    world.await(rig.send(rig.deleting("app").setIdempotencyKey("k")));
    rig.manage(
        ControlCalls.DELETE_ACCOUNT,
        DeleteAccount.newBuilder().setAccount(rig.account.getId()).build());
    rig.runSeconds(3);
    rig.account = rig.createAccount(rig.account.getSlug());
    Database later = rig.create("app");

    assertThat(codeOf(rig.send(rig.deleting("app").setIdempotencyKey("k"))))
        .isEqualTo(Code.CONFLICT);
    assertThat(rig.list(rig.replicas.getFirst())).containsExactly(later);
  }

  @Test
  void anOrganizationLastsUntilItsShardsHaveItsDeletes() {
    rig.create("app");
    world
        .network()
        .dropIf(it ->
            it.body() instanceof Follow follow
                && follow.getEntriesList().stream().anyMatch(Entry::hasDatabaseDeleted));
    world.await(rig.send(rig.deleting("app").setAwaitsShard(true)));
    var _ =
        rig.call(
            rig.sequencer(),
            ControlCalls.DELETE_ACCOUNT,
            DeleteAccount.newBuilder().setAccount(rig.account.getId()).build());
    rig.runSeconds(10);
    AccountQuery query = AccountQuery.newBuilder().setId(rig.account.getId()).build();
    Supplier<AccountState> state =
        () ->
            world
                .await(rig.call(rig.replicas.getLast(), RoutingCalls.ACCOUNT, query))
                .getAccount()
                .getState();
    assertThat(state.get()).isEqualTo(AccountState.DELETING);

    world.network().dropIf(_ -> false);
    rig.await(() -> state.get() == AccountState.DELETED);
  }

  @Test
  void anOrderExpiresWhileItsReceiversMonotonicClockStandsStill() {
    List<String> carriedOut = serveDeletes();
    Machine receiver = world.machine(rig.replicas.getFirst());
    world.await(
        rig.call(receiver.name(), ControlCalls.DELETE_DATABASE, rig.deleting("timely").build()));

    receiver.suspend();
    world.awaitFailure(
        rig.call(receiver.name(), ControlCalls.DELETE_DATABASE, rig.deleting("late").build()));
    receiver.resume();
    rig.runSeconds(3);

    assertThat(carriedOut).containsExactly("timely");
  }

  /** The first order of all is turned away, since it has no expiry yet. */
  @Test
  void andWhileItsSendersDoes() {
    List<String> carriedOut = serveDeletes();
    var late =
        rig.call(
            rig.replicas.getFirst(), ControlCalls.DELETE_DATABASE, rig.deleting("late").build());
    world.machine(CatalogRig.CLIENT).suspend();
    rig.runSeconds(4);
    world.machine(CatalogRig.CLIENT).resume();
    rig.runSeconds(4);

    assertThat(carriedOut).isEmpty();
    assertThat(late).isCompletedExceptionally();
  }

  private List<String> serveDeletes() {
    List<String> carriedOut = new ArrayList<>();
    new OrderReceiver(world.context(rig.replicas.getFirst()))
        .serve(
            ControlCalls.DELETE_DATABASE,
            (delete, validity) -> {
              validity.check();
              carriedOut.add(delete.getName());
              return CompletableFuture.completedFuture(DeletedDatabase.getDefaultInstance());
            });
    return carriedOut;
  }

  private void holdUp(Supplier<CompletableFuture<?>> order) {
    world.network().deliverLate(it -> it.body() instanceof Order ? LATE : Duration.ZERO);
    assertThat(codeOf(order.get())).isEqualTo(Code.OUTCOME_UNKNOWN);
    world.network().deliverLate(_ -> Duration.ZERO);
  }

  private Code codeOf(CompletableFuture<?> call) {
    return world.awaitFailure(call).code();
  }
}
