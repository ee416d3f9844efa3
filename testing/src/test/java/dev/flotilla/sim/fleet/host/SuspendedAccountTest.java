package dev.flotilla.sim.fleet.host;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import dev.flotilla.auth.Claims;
import dev.flotilla.edge.locate.DatabaseName;
import dev.flotilla.edge.query.Access;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.hrana.Typed;
import dev.flotilla.job.JobCalls;
import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.protocol.ChangeCalls;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.sim.fleet.Sql;
import dev.flotilla.sim.fleet.job.JobsRig;
import dev.flotilla.transport.Method;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.change.AwaitCommits;
import dev.flotilla.wire.control.UpdateAccount;
import dev.flotilla.wire.copy.TakeSnapshot;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.job.JobRecord;
import dev.flotilla.wire.job.RunJob;
import dev.flotilla.wire.shard.Grant;
import dev.flotilla.wire.usage.QuotaUpdates;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What hosts refuse a suspended account, whatever its edge has heard. */
class SuspendedAccountTest extends JobsRig {
  @BeforeEach
  void start() {
    boot(1);
  }

  @Test
  void aKeyedJobKeepsItsFirstAnswerThoughASuspensionBeginsOrEnds() {
    JobRecord made = await(call(JobCalls.CREATE, keyed("before")));
    setSuspended(true);
    assertThat(call(JobCalls.CREATE, keyed("before")).getRef()).isEqualTo(made.getRef());
    assertForbidden(send(JobCalls.CREATE, keyed("during")));

    setSuspended(false);
    coordinator().restart();
    world.runFor(ofSeconds(10));

    assertForbidden(send(JobCalls.CREATE, keyed("during")));
    await(call(JobCalls.CREATE, keyed("after")));
    assertThat(counters()).containsOnly(2L);
  }

  @Test
  void aLeaderRefusesItsTokensAnExportOrARestoreButNotTheOperator() {
    Route route = databases.getFirst().getRoute();
    Grant token = Grant.newBuilder().setAccount(account.account()).setTokenGeneration(0).build();
    TakeSnapshot export = TakeSnapshot.newBuilder().setRoute(route).setGrant(token).build();
    AwaitCommits listen =
        AwaitCommits.newBuilder()
            .setRoute(route)
            .setGrant(token)
            .setKnown(databases.getFirst())
            .build();
    setSuspended(true);

    assertForbidden(toLeader(route, CopyCalls.SNAPSHOT, export));
    assertForbidden(toLeader(route, ChangeCalls.AWAIT, listen.toBuilder().clearKnown().build()));
    assertForbidden(toLeader(route, ChangeCalls.AWAIT, listen.toBuilder().clearGrant().build()));
    assertForbidden(restore(0, name(1), Optional.empty()));
    account = Claims.Api.ofOperator(account.account(), account.slug(), account.ledgerShard());
    world.await(restore(0, name(1), Optional.empty()));

    setSuspended(false);
    assertThat(world.await(toLeader(route, CopyCalls.SNAPSHOT, export)).getRoute())
        .isEqualTo(route);
  }

  @Test
  void theOperatorsJobStillRuns() {
    setSuspended(true);

    assertThat(run(INCREMENT, PLAIN).getDone())
        .as("the databases that it has migrated")
        .isEqualTo(DATABASES);
  }

  @Test
  void theOperatorCanRetryWhatTheSuspensionFailed() {
    AtomicBoolean holdsChunks = new AtomicBoolean(true);
    world.network().dropIf(it -> holdsChunks.get() && it.body() instanceof RunJob);
    JobRecord job = call(JobCalls.CREATE, keyed("tenant's"));
    setSuspended(true);
    holdsChunks.set(false);
    long failed = await(job).getFailed();
    assertThat(failed).isPositive();

    assertThat(await(call(JobCalls.RETRY, job.getRef())).getFailed()).isEqualTo(failed);
    assertThat(await(call(JobCalls.OPERATORS_RETRY, job.getRef())).getDone()).isEqualTo(DATABASES);
    assertThat(run("SELECT n FROM t", READ_ONLY).getDone()).isEqualTo(DATABASES);
    setSuspended(false);
    assertThat(counters()).containsOnly(1L);
  }

  @Test
  void aRegionThatReachesOnlyTheCentreHearsOfItAndOfItsEnd() {
    Route route = cutOffFromLedger();

    setSuspended(true);
    assertForbidden(export(route));
    setSuspended(false);
    world.await(export(route));
    setSuspended(true);
    assertForbidden(export(route));

    world.network().heal();
    for (int i = 0; i < 100; i++) {
      world.runFor(ofMillis(100));
      assertForbidden(export(route));
    }
    setSuspended(false);
    world.await(export(route));
  }

  @Test
  void andHearsOfItAgainAfterAllItsNodesHaveRestarted() {
    Route route = cutOffFromLedger();
    setSuspended(true);

    membersOf(route.getShard()).forEach(Machine::restart);
    world.runFor(ofSeconds(10));

    assertForbidden(export(route));
    setSuspended(false);
    world.await(export(route));
  }

  @Test
  void andHearsOfAnEndThatCameWhileItsRoutingReplicasWereRestarting() {
    Route route = cutOffFromLedger();
    List<Machine> members = membersOf(route.getShard());
    String leader = leaderOf(route);
    // The leader's only relay is another node, which forgets its notices.
    Machine relay = members.stream().filter(it -> !it.name().equals(leader)).findFirst().get();
    world
        .network()
        .dropIf(it ->
            it.body() instanceof QuotaUpdates
                && it.to().equals(leader)
                && !it.from().equals(relay.name()));
    setSuspended(true);
    world.runFor(ofSeconds(10));
    assertForbidden(export(route));

    client = world.machine(leader);
    relay.crash();
    setSuspended(false);
    relay.restart();
    world.runFor(ofSeconds(20));

    world.await(export(route));
    assertThat(leaderOf(route)).isEqualTo(leader);
  }

  /** Gives the route of a database in the region that is cut off. */
  private Route cutOffFromLedger() {
    fleet.close();
    databases.clear();
    boot(new Globe(2, 3, 1), 1);
    List<Machine> ledger = membersOf(account.ledgerShard());
    List<Machine> others = fleet.edges().stream().filter(it -> !ledger.contains(it)).toList();
    Route route =
        databases.stream()
            .map(Database::getRoute)
            .filter(it -> others.containsAll(membersOf(it.getShard())))
            .findFirst()
            .orElseThrow();
    client = others.getFirst();
    for (Machine one : ledger) {
      for (Machine other : others) {
        world.network().cut(one.name(), other.name());
        world.network().cut(other.name(), one.name());
      }
    }
    return route;
  }

  @Test
  @ExpectedToFail("the export from a leader that is cut off")
  void aLeaderThatIsCutOffFromTheLedgerRefusesToo() {
    List<String> ledger = membersOf(account.ledgerShard()).stream().map(Machine::name).toList();
    Route route =
        databases.stream()
            .map(Database::getRoute)
            .filter(it -> !ledger.contains(leaderOf(it)))
            .findFirst()
            .orElseThrow();
    String leader = leaderOf(route);
    world.network().cut(leader, coordinator().name());
    world.network().cut(coordinator().name(), leader);
    // Its relay would still bring the news.
    world.network().dropIf(it -> it.body() instanceof QuotaUpdates && it.to().equals(leader));
    setSuspended(true);

    CompletableFuture<?> export = export(route);
    Throwable refusal = world.await(export.handle((_, failure) -> failure));
    assertThat(refusal).as("the export from a leader that is cut off").isNotNull();
    assertForbidden(export);
  }

  @Test
  void anEdgeThatKnowsOfItSendsNoQueryToALeaderThatDoesNot() {
    List<String> ledger = membersOf(account.ledgerShard()).stream().map(Machine::name).toList();
    Database database =
        databases.stream()
            .filter(it -> !ledger.contains(leaderOf(it.getRoute())))
            .findFirst()
            .orElseThrow();
    Route route = database.getRoute();
    String leader = leaderOf(route);
    client =
        fleet.edges().stream()
            .filter(it -> !it.name().equals(leader) && !it.equals(coordinator()))
            .findFirst()
            .orElseThrow();
    Grant grant = Grant.newBuilder().setAccount(account.account()).build();
    Access access =
        new Access(new DatabaseName(account.account(), database.getName()), grant, route, 0);
    Stmt write = Stmt.newBuilder().setSql(INCREMENT).build();
    Supplier<CompletableFuture<?>> query =
        () ->
            edge()
                .queries()
                .run(
                    access,
                    "",
                    Typed.encode(List.of(Sql.chain(List.of(write)), Sql.CLOSE)),
                    Queries.THE_EDGE);
    world.await(query.get());
    world.network().cut(leader, coordinator().name());
    world.network().cut(coordinator().name(), leader);
    world.network().dropIf(it -> it.body() instanceof QuotaUpdates && it.to().equals(leader));
    setSuspended(true);
    assertForbidden(edge().queries().checkToken(access));

    Throwable refusal = world.await(query.get().handle((_, failure) -> failure));
    assertThat(refusal).as("the refusal of a write").hasMessageContaining("suspended");
  }

  private String leaderOf(Route route) {
    world.await(export(route));
    return edge().shards().lastLeader(route.getShard());
  }

  private CompletableFuture<?> export(Route route) {
    Grant token = Grant.newBuilder().setAccount(account.account()).setTokenGeneration(0).build();
    return toLeader(
        route,
        CopyCalls.SNAPSHOT,
        TakeSnapshot.newBuilder().setRoute(route).setGrant(token).build());
  }

  private <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> toLeader(
      Route route, Method<Q, A> method, Q request) {
    return edge().shards().call(route.getShard(), method, request, Fleet.PATIENCE);
  }

  private void setSuspended(boolean suspended) {
    var change = UpdateAccount.newBuilder().setAccount(account.account()).setSuspended(suspended);
    world.await(edge().management().accounts().update(change.build(), now()));
    world.runFor(ofSeconds(5));
  }

  private void assertForbidden(CompletableFuture<?> call) {
    Failure failure = world.awaitFailure(call);
    assertThat(failure.code()).isEqualTo(Code.FORBIDDEN);
    assertThat(failure).hasMessageContaining("suspended");
  }
}
