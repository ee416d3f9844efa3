package dev.flotilla.edge.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.protocol.NodeCalls;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.audit.AuditEntry;
import dev.flotilla.wire.audit.AuditPage;
import dev.flotilla.wire.audit.AuditQuery;
import dev.flotilla.wire.audit.Caller;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuditTest {
  private static final List<String> EDGES = List.of("a", "b");

  @Test
  void floodOfRefusalsTakesBoundedRoomAndPushesOutNothingElse() {
    World world = new World(1, Topologies.of("a"));
    NodeContext context = world.context("a");
    AuditLog log = new AuditLog(context);
    log.add(AuditEntry.newBuilder().setCaller(Caller.OPERATOR).setOrganization("acme"));
    for (int i = 0; i < 2 * AuditLog.OTHER_ENTRIES; i++) {
      log.add(AuditEntry.newBuilder().setCaller(Caller.DENIED));
    }

    AuditQuery query =
        AuditQuery.newBuilder()
            .setOrganization("acme")
            .setBeforeMicros(Long.MAX_VALUE)
            .setLimit(5)
            .build();
    AuditPage page =
        world.await(context.network().call("a", NodeCalls.AUDIT, query, Duration.ofSeconds(5)));

    assertThat(page.getEntriesList())
        .extracting(AuditEntry::getCaller)
        .containsExactly(Caller.OPERATOR);
    int stored = 0;
    try (View.Scan scan = context.store().scanPrefix(Space.AUDIT, new byte[] {0})) {
      while (scan.next()) {
        stored++;
      }
    }
    assertThat(stored).isEqualTo(AuditLog.OTHER_ENTRIES + 1);
  }

  @Test
  void anEdgesCallsOutlastItAndAreListedOnce() {
    World world = fleetWithACallAtA("b");
    world.machine("c").restart();
    assertThat(list(world, "a", "c")).containsExactly("/first");

    world.machine("a").crash();
    assertThat(list(world, "c")).containsExactly("/first");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCallThatHadToWaitForItsCopyGetsIt(boolean restarts) {
    World world = fleetWithACallAtA("b", "c");
    world.machine("a").restart();
    AuditLog log = new AuditLog(world.context("a"));
    for (int i = 0; i <= AuditLog.OTHER_ENTRIES; i++) {
      log.add(AuditEntry.newBuilder().setCaller(Caller.DENIED));
    }
    log.add(AuditEntry.newBuilder().setCaller(Caller.OPERATOR).setPath("/second"));
    world.runFor(Duration.ofSeconds(1));
    if (restarts) {
      world.machine("a").restart();
      var _ = new AuditLog(world.context("a"));
    }
    world.machine("c").restart();
    world.runFor(Duration.ofSeconds(15));
    world.machine("a").crash();

    assertThat(list(world, "c")).startsWith("/second");
  }

  @Test
  @ExpectedToFail("the calls")
  void anEdgesCallsOutlastItAndThenItsKeeper() {
    World world = fleetWithACallAtA();
    world.machine("a").crash();
    world.runFor(Duration.ofHours(1));
    world.machine("b").crash();

    assertThat(list(world, "c")).as("the calls").containsExactly("/first");
  }

  private static World fleetWithACallAtA(String... down) {
    Stream<Topology.Node> edges =
        Stream.of("a", "b", "c").map(it -> new Topology.Node(it, it, "region", Set.of(Role.EDGE)));
    World world = new World(1, new Topology(edges.toList()));
    Stream.of("b", "c").forEach(it -> world.machine(it).boot(AuditLog::new));
    Stream.of(down).forEach(it -> world.machine(it).crash());
    new AuditLog(world.context("a"))
        .add(AuditEntry.newBuilder().setCaller(Caller.OPERATOR).setPath("/first"));
    world.runFor(Duration.ofSeconds(5));
    return world;
  }

  private static List<String> list(World world, String... edges) {
    AuditQuery query = AuditQuery.newBuilder().setBeforeMicros(Long.MAX_VALUE).setLimit(5).build();
    Map<String, AuditPage> pages = new HashMap<>();
    for (String edge : edges) {
      var page =
          world.context("c").network().call(edge, NodeCalls.AUDIT, query, Duration.ofSeconds(5));
      pages.put(edge, world.await(page));
    }
    return AuditList.merge(List.of(edges), pages, 5).entries().stream()
        .map(AuditEntry::getPath)
        .toList();
  }

  @Test
  void listEndsWhereBusyEdgesPageDoes() {
    AuditList list =
        AuditList.merge(EDGES, Map.of("a", page(true, 9, 7), "b", page(false, 8, 2)), 10);

    assertThat(list.entries()).extracting(AuditEntry::getTimeMicros).containsExactly(9L, 8L, 7L);
    assertThat(list.more()).isTrue();
  }

  @Test
  void entriesOfOneTimeShareTheirPage() {
    AuditList list =
        AuditList.merge(EDGES, Map.of("a", page(false, 9, 7), "b", page(false, 7, 2)), 2);

    assertThat(list.entries()).extracting(AuditEntry::getTimeMicros).containsExactly(9L, 7L, 7L);
    assertThat(list.more()).isTrue();
  }

  private static AuditPage page(boolean more, long... times) {
    AuditPage.Builder page = AuditPage.newBuilder().setMore(more);
    String edge = Arrays.toString(times);
    Arrays.stream(times)
        .forEach(time -> page.addEntriesBuilder().setTimeMicros(time).setEdge(edge));
    return page.build();
  }
}
