package dev.flotilla.sim.fleet.control;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.auth.Claims;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.runtime.Failure;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Census;
import dev.flotilla.sim.fleet.Demand;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.sim.fleet.Traffic;
import dev.flotilla.wire.catalog.Account;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What callers see of a fleet of 40 sites in eight regions, while some regions are away. */
class RegionsAwayTest {
  private final Fleet fleet = new Globe(8, 5, 2).boot(1);
  private final World world = fleet.world();
  private final Claims.Api account = createAccount();
  private int names;

  @AfterEach
  void close() {
    fleet.close();
  }

  @Test
  void twoRegionsAwayStopNoCallAndDoNotMultiplyTheCostOfMissingNames() {
    double usual = messagesWithMissingNames();
    inRegions("region-3", "region-6").forEach(Machine::powerLoss);
    world.runFor(ofSeconds(5));

    assertThat(messagesWithMissingNames()).isLessThan(2 * usual);
    assertEverySiteServes();

    world.machine(Census.kinds(fleet).get("sequencer").getFirst()).powerLoss();
    world.runFor(ofSeconds(8));
    assertEverySiteServes();
  }

  @Test
  void callsWorkAfterAPowerCutThatOneRegionDoesNotSurvive() {
    world.machines().forEach(Machine::powerLoss);
    inRegions("region-3").forEach(Machine::uninstall);
    world.machines().forEach(Machine::restart);
    world.runFor(ofSeconds(20));

    assertEverySiteServes();
  }

  @Test
  void aPlannedHandoverFailsNoCallWithTheTwoNearestRegionsAway() {
    Demand demand = new Demand(fleet, 1, 0);
    List<Machine> away = inRegions("region-2", "region-8");
    away.forEach(Machine::powerLoss);
    demand.avoid(away.stream().map(Machine::name).toList());
    world.runFor(ofSeconds(5));
    demand.start(200, 0);
    world.runFor(ofSeconds(2));

    Machine sequencer = world.machine("control-1");
    world.await(fleet.handOver(sequencer));
    sequencer.crash();
    world.runFor(ofSeconds(3));

    assertThat(Census.kinds(fleet).get("sequencer")).containsExactly("control-2");
    assertThat(demand.failures).isEmpty();
  }

  /** A second's messages in the whole fleet, while 100 missing names a second are asked for. */
  private double messagesWithMissingNames() {
    List<Machine> edges = edges();
    List<String> outcomes = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      Machine edge = edges.get(i % edges.size());
      world.after(
          ofMillis(10L * i),
          () ->
              outcome(edge, it -> it.management().databases().describe(account, "no-" + names++))
                  .thenAccept(outcomes::add));
    }
    Traffic traffic = new Traffic(world, ofSeconds(2));
    double messages =
        world.machines().stream().mapToDouble(it -> traffic.of(it.name()).messages / 2).sum();
    world.runUntil(() -> outcomes.size() == 200);
    assertThat(outcomes).containsOnly("NOT_FOUND");
    return messages;
  }

  private void assertEverySiteServes() {
    Function<Edge, String> name = edge -> "of-" + edge.context().name();
    assertAtEveryEdge(
        "ok", it -> NewDatabases.create(it, account, NewDatabases.empty(name.apply(it))));
    assertAtEveryEdge("ok", it -> it.management().databases().describe(account, "of-site-1-a"));
    assertAtEveryEdge("ok", it -> it.management().databases().list(account, "", 10));
    assertAtEveryEdge("ok", it -> NewDatabases.delete(it, account, name.apply(it), ""));
    assertAtEveryEdge(
        "NOT_FOUND", it -> it.management().databases().describe(account, "of-site-1-a"));
  }

  private void assertAtEveryEdge(String expected, Function<Edge, CompletableFuture<?>> call) {
    List<CompletableFuture<String>> calls = edges().stream().map(it -> outcome(it, call)).toList();
    assertThat(calls.stream().map(world::await)).containsOnly(expected);
  }

  private CompletableFuture<String> outcome(
      Machine edge, Function<Edge, CompletableFuture<?>> call) {
    return at(edge, it -> call.apply(it).thenApply(_ -> "ok"))
        .exceptionally(thrown -> Failure.of(thrown).code().name());
  }

  private <T> CompletableFuture<T> at(Machine edge, Function<Edge, CompletableFuture<T>> call) {
    return CompletableFuture.completedFuture(fleet.edge(edge))
        .thenComposeAsync(call, edge.context().loop());
  }

  private Claims.Api createAccount() {
    OptionalLong none = OptionalLong.empty();
    Account made =
        world.await(
            at(
                edges().getFirst(),
                it ->
                    it.management()
                        .accounts()
                        .create("quillmark", none, none, new Deadline(it.context().loop()))));
    return new Claims.Api(made.getId(), made.getSlug(), made.getLedgerShard());
  }

  private List<Machine> edges() {
    return fleet.edges().stream().filter(Machine::isUp).toList();
  }

  private List<Machine> inRegions(String... regions) {
    return world.machines().stream()
        .filter(machine -> List.of(regions).contains(machine.node().region()))
        .toList();
  }
}
