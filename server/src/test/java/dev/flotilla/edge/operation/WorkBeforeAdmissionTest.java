package dev.flotilla.edge.operation;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.flotilla.auth.Claims;
import dev.flotilla.auth.EndUser;
import dev.flotilla.edge.ClientLoop;
import dev.flotilla.edge.EdgeRig;
import dev.flotilla.edge.FakePeers;
import dev.flotilla.edge.Wire;
import dev.flotilla.edge.api.route.Callers;
import dev.flotilla.edge.api.route.Endpoint;
import dev.flotilla.edge.api.route.Routes;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.edge.http.Budget;
import dev.flotilla.edge.http.RequestHead;
import dev.flotilla.edge.http.Service;
import dev.flotilla.edge.query.Access;
import dev.flotilla.edge.query.Address;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.limits.QueryScheduler;
import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.hrana.DescribeResult;
import dev.flotilla.wire.hrana.Param;
import dev.flotilla.wire.shard.TableRules;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A small request that stands for much work has none of it done before it is let in. */
class WorkBeforeAdmissionTest {
  private static final int MIB = 1 << 20;

  private final EdgeRig rig = new EdgeRig();
  private final Database app = rig.peers.create("app", 1000);
  private final ClientLoop clientLoop = rig.ownLoop;
  private final OperationCache cache = new OperationCache();
  private final EndUser user = new EndUser("ann", ApiJson.object("teams", "x".repeat(4_000)));
  private final Access access = accessOf(user);

  @Test
  void aCallThatHasNoRoomBuildsNothing() {
    cache.put(app.getRoute().getId(), naming("$claim_teams", 3_000, 1));
    clientLoop.budget().holdRequest(access.tenant(), 80 * MIB);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    for (int i = 0; i < 10; i++) {
      assertThat(rig.world.awaitFailure(call()).code()).isEqualTo(Code.OVERLOADED);
    }

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(12 * MIB);
  }

  @Test
  void whatCallsBuildCountsAsLargeRequests() {
    cache.put(app.getRoute().getId(), naming("$claim_teams", 3_000, 1));
    rig.runUpDebt(access.tenant());

    assertThat(rig.world.awaitFailure(call())).hasMessageContaining("large requests waiting");
  }

  @ParameterizedTest
  @CsvSource({
    "$claim_teams, 1, 1",
    "$claim_teams, 30, 100",
    "$claim_none, 5000, 1",
    "$uid, 1, 100"
  })
  void theSizeThatIsAskedForCoversTheBatch(String parameter, int times, int steps) {
    PreparedOperation operation = naming(parameter, times, steps);
    PreparedOperation.Binding binding = operation.bind(user, Map.of(), 16 * MIB);
    Buffer batch = new Buffer();

    operation.write(binding, batch);

    assertThat(binding.batchBytes()).isBetween(batch.size(), 2 * batch.size());
  }

  @Test
  void anOverloadedLoopRefusesTheFloodsWorkAndDoesAnothers() {
    rig.flood(1, 20_000);
    int bytes = 2 * QueryScheduler.LIGHT_BYTES;

    CompletableFuture<String> flood = clientLoop.work(Tenant.of(1), bytes, () -> "done");
    CompletableFuture<String> other = clientLoop.work(Tenant.of(2), bytes, () -> "done");

    assertThat(rig.world.awaitFailure(flood)).isSameAs(QueryScheduler.OVERLOADED);
    assertThat(rig.world.await(other)).isEqualTo("done");
  }

  @Test
  void andLikewiseAManagementCallWithALongBody() {
    QueryScheduler overloaded = new QueryScheduler(rig.world.context("standby").loop());
    rig.world.machine("standby").pause();
    rig.flood(overloaded, FakePeers.ACCOUNT, 20_000);
    Routes routes = new Routes(new Callers(rig.edge.management()), /* auditor= */ null, overloaded);
    routes.forAccount(
        Endpoint.get(Routes.ORGANIZATION + "/echo"),
        (_, _) -> CompletableFuture.completedFuture("done"));
    Wire wire =
        rig.connect(
            new Service() {
              @Override
              public Handler accept(RequestHead request) {
                return routes.accept(request, clientLoop);
              }

              @Override
              public Budget budget() {
                return clientLoop.budget();
              }
            });
    String path = "/v1/organizations/acme/echo";

    assertThat(wire.call("GET", path, rig.apiToken(), "{}").status()).isEqualTo(200);
    assertThat(wire.call("GET", path, rig.apiToken(), "{}" + " ".repeat(60_000)).status())
        .isEqualTo(429);
  }

  private CompletableFuture<OperationCall.Done> call() {
    return new OperationCall(
            clientLoop, cache, new Callee(access, "check"), new TreeMap<>(), Queries.THE_EDGE)
        .run();
  }

  private static PreparedOperation naming(String parameter, int times, int steps) {
    StoredOperation stored =
        new StoredOperation("check", PreparedOperation.text("user"), PreparedOperation.text("[]"));
    DescribeResult described =
        DescribeResult.newBuilder()
            .addAllParams(nCopies(times, Param.getDefaultInstance()))
            .build();
    return new PreparedOperation(
        stored,
        nCopies(
            steps, new StoredOperation.StepText("SELECT", Optional.of(nCopies(times, parameter)))),
        nCopies(steps, described));
  }

  private Access accessOf(EndUser identity) {
    var database = (Claims.ForDatabase) rig.edge.tokens().verify(rig.token(app));
    String token =
        rig.edge.tokens().mint(new Claims.User(database, List.of(), identity), Optional.empty());
    return rig.edge
        .queries()
        .authorize(token, new Address("acme", "app"), _ -> TableRules.getDefaultInstance());
  }
}
