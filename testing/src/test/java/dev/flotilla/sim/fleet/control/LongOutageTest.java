package dev.flotilla.sim.fleet.control;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.auth.Claims;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.Management;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Demand;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.sim.fleet.judge.FeedInvariants;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.NodeRecord.State;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.control.ChangeDatabase;
import dev.flotilla.wire.control.UpdateAccount;
import dev.flotilla.wire.move.Pulled;
import dev.flotilla.wire.shard.ObjectInfo;
import dev.flotilla.wire.shard.Usage;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Outages that outlast the random storms, with the production roles in three regions. */
class LongOutageTest {
  private static final List<String> THIRD_REGION = List.of("site-7-a", "site-8-a", "site-9-a");

  private final Fleet fleet = new Globe(3, 3, 1).boot(1);
  private final World world = fleet.world();

  @AfterEach
  void close() {
    fleet.close();
  }

  @Test
  void aShardThatReturnsAfterItsDeleteWasTrimmedStillAppliesIt() {
    FeedInvariants.watch(world);
    Claims.Api account = newAccount("acme", OptionalLong.empty());
    Database doomed =
        world.await(NewDatabases.create(edge("site-7-a"), account, NewDatabases.empty("doomed")));
    Demand demand = new Demand(fleet, 1, 0);
    demand.avoid(THIRD_REGION);
    THIRD_REGION.forEach(node -> world.machine(node).crash());
    assertThat(
            world.awaitFailure(NewDatabases.delete(edge("site-1-a"), account, "doomed", "")).code())
        .isEqualTo(Code.OUTCOME_UNKNOWN);

    demand.start(10, 0);
    world.runFor(ofSeconds(120));
    demand.stop();
    assertThat(fleet.store().copy().rows()).doesNotContainKey(doomed.getRoute().getSequence());
    THIRD_REGION.forEach(node -> world.machine(node).restart());
    fleet.awaitHealth();
    world.runFor(ofSeconds(5));

    assertThat(world.awaitFailure(at("site-7-a").databases().describe(account, "doomed")).code())
        .isEqualTo(Code.NOT_FOUND);
    assertThat(world.await(at("site-1-a").accounts().usage(account)).getDatabases()).isZero();
    fleet.awaitHealth();
  }

  @Test
  void aMoveToAShardThatIsFoundedAnewIsCalledOff() {
    Claims.Api account = newAccount("acme", OptionalLong.empty());
    Database app =
        world.await(NewDatabases.create(edge("site-1-a"), account, NewDatabases.empty("app")));
    int target =
        world
            .await(NewDatabases.create(edge("site-7-a"), account, NewDatabases.empty("far")))
            .getRoute()
            .getShard();
    world.network().dropIf(message -> message.body() instanceof Pulled);
    world.await(at("site-1-a").databases().move(account, "app", target, now("site-1-a")));
    for (String node : THIRD_REGION) {
      world.machine(node).crash();
      world.machine(node).disk().wipe();
    }
    THIRD_REGION.forEach(node -> world.machine(node).restart());
    world.runFor(ofSeconds(20));

    world.await(at("site-1-a").fleet().override(target, now("site-1-a")));
    world.runFor(ofSeconds(5));

    Database after = world.await(at("site-1-a").databases().watchMove(account, "app"));
    assertThat(after.hasMovingTo()).isFalse();
    assertThat(after.getRoute()).isEqualTo(app.getRoute());
  }

  @Test
  void aLedgerShardThatIsFoundedAnewCountsAndBlocksAgain() {
    Claims.Api account = accountWithLedgerOn("site-7-a");
    Demand.write(
        fleet.edge(world.machine("site-1-a")),
        world.await(NewDatabases.create(edge("site-1-a"), account, NewDatabases.empty("app"))));
    world.runFor(ofSeconds(3));
    Usage before = world.await(at("site-1-a").accounts().usage(account));
    assertThat(before.getStorageBytes()).isGreaterThan(1);
    for (String node : THIRD_REGION) {
      world.machine(node).crash();
      world.machine(node).disk().wipe();
    }
    THIRD_REGION.forEach(node -> world.machine(node).restart());
    world.runFor(ofSeconds(20));

    world.await(at("site-1-a").fleet().override(account.ledgerShard(), now("site-1-a")));
    world.runFor(ofSeconds(6));

    assertThat(world.await(at("site-1-a").accounts().usage(account))).isEqualTo(before);
    assertThat(
            world
                .awaitFailure(
                    NewDatabases.create(edge("site-2-a"), account, NewDatabases.empty("more")))
                .code())
        .isEqualTo(Code.BLOCKED);
    world.await(
        at("site-1-a")
            .accounts()
            .update(
                UpdateAccount.newBuilder().setAccount(account.account()).build(), now("site-1-a")));
    world.runFor(ofSeconds(3));
    world.await(NewDatabases.create(edge("site-2-a"), account, NewDatabases.empty("more")));
  }

  @Test
  void aLoneReplicaFindsAShardThatHasMovedOffEveryMemberItKnows() {
    Claims.Api account = newAccount("acme", OptionalLong.empty());
    Database database =
        world.await(NewDatabases.create(edge("site-7-a"), account, NewDatabases.empty("app")));
    world.runFor(ofSeconds(1));
    world.machine("site-1-a").crash();
    for (String node : THIRD_REGION) {
      world.await(
          at("site-2-a")
              .fleet()
              .putNode(
                  world.topology().node(node).toRecord().setState(State.DRAINING).build(),
                  now("site-2-a")));
    }
    world.runFor(ofSeconds(90));
    THIRD_REGION.forEach(node -> world.machine(node).uninstall());
    world
        .network()
        .dropIf(message ->
            message.method().name().startsWith("feed.")
                || (message.method().name().startsWith("routing.")
                    && message.from().equals("site-1-a")
                    && !message.to().equals("site-1-a")));

    world.machine("site-1-a").restart();
    world.runFor(ofSeconds(3));

    CompletableFuture<ObjectInfo> found =
        at("site-1-a")
            .databases()
            .describe(account, "app")
            .exceptionallyCompose(_ -> at("site-1-a").databases().describe(account, "app"));
    assertThat(world.await(found).getDatabase().getRoute()).isEqualTo(database.getRoute());
  }

  @Test
  void aRotationIsAnsweredInTimeThoughItsShardGoesOutOfReach() {
    Claims.Api account = newAccount("acme", OptionalLong.empty());
    world.await(NewDatabases.create(edge("site-7-a"), account, NewDatabases.empty("app")));
    AtomicBoolean made = new AtomicBoolean();
    world
        .network()
        .dropIf(message -> {
          made.compareAndSet(false, message.body() instanceof Route);
          return false;
        });
    long startNanos = world.nanos();
    Deadline deadline = now("site-1-a");
    world.runFor(ofSeconds(1));

    var rotate = ChangeDatabase.newBuilder().setRotateTokens(true);
    var rotated = at("site-1-a").databases().change(account, "app", rotate, deadline);
    world.runUntil(made::get);
    THIRD_REGION.forEach(node -> world.machine(node).pause());

    assertThat(world.awaitFailure(rotated)).hasMessageContaining("the change was made");
    assertThat(world.nanos() - startNanos).isLessThan(ofSeconds(3).toNanos());
  }

  private Claims.Api accountWithLedgerOn(String node) {
    for (int i = 0; ; i++) {
      Claims.Api account = newAccount("org-" + i, OptionalLong.of(1));
      if (fleet.reports().get(node).getReplicasList().stream()
          .anyMatch(it -> it.getShard() == account.ledgerShard())) {
        return account;
      }
    }
  }

  private Deadline now(String node) {
    return new Deadline(edge(node).context().loop());
  }

  private Claims.Api newAccount(String slug, OptionalLong limit) {
    Account made =
        world.await(
            at("site-1-a").accounts().create(slug, limit, OptionalLong.empty(), now("site-1-a")));
    return new Claims.Api(made.getId(), slug, made.getLedgerShard());
  }

  private Management at(String node) {
    return edge(node).management();
  }

  private Edge edge(String node) {
    return fleet.edge(world.machine(node));
  }
}
