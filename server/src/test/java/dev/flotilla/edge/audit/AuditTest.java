package dev.flotilla.edge.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.flotilla.control.store.MemoryCatalogStore;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.node.Roles;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.sim.PlainServices;
import dev.flotilla.sim.World;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.usage.LedgerCalls;
import dev.flotilla.wire.audit.AuditEntry;
import dev.flotilla.wire.audit.AuditQuery;
import dev.flotilla.wire.audit.Caller;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Three sites, each with a host that leads a ledger shard, and with one of the edges a, b and c.
 */
class AuditTest {
  private static final List<String> EDGES = List.of("a", "b", "c");
  private static final List<String> HOSTS = List.of("host-a", "host-b", "host-c");

  private final Map<String, ShardClient> clients = new HashMap<>();
  private final Map<String, AuditLog> logs = new HashMap<>();
  private World world;

  @BeforeEach
  void start(@TempDir Path temporary) {
    List<Topology.Node> nodes = new ArrayList<>();
    nodes.add(new Topology.Node("control", "central", "central", Set.of(Role.CONTROL)));
    for (String site : EDGES) {
      nodes.add(new Topology.Node(site, site, "region", Set.of(Role.EDGE)));
      nodes.add(new Topology.Node("host-" + site, site, "region", Set.of(Role.HOST, Role.ROUTING)));
    }
    world = new World(1, new Topology(nodes));
    MemoryCatalogStore catalog = new MemoryCatalogStore(world);
    world.boot(context ->
        Roles.start(context, PlainServices.of(context, catalog, temporary, 16 << 20))
            .edge()
            .ifPresent(edge -> {
              clients.put(context.name(), edge.shards());
              logs.put(context.name(), AuditLog.ofCalls(context, edge.shards()));
            }));
    runSeconds(15);
  }

  @Test
  void anEdgesCallsOutlastTheDisksOfAllEdgesAndOfEachHostInTurn() {
    add("a", Caller.OPERATOR, "/first");
    runSeconds(1);
    EDGES.forEach(this::replaceDisk);
    HOSTS.forEach(this::replaceDisk);

    assertThat(list(Caller.OPERATOR)).containsExactly("/first");
  }

  @Test
  void aCallerWaitsForNoOtherSyncToShare() {
    world.await(world.context("a").store().sync());
    long before = world.nanos();
    add("a", Caller.OPERATOR, "/first");
    world.await(logs.get("a").save());

    assertThat(Duration.ofNanos(world.nanos() - before)).isLessThan(Duration.ofMillis(4));
  }

  @Test
  void aClockThatIsPutRightDatesLaterCallsRightly() {
    world.machine("a").jumpWallClock(Duration.ofHours(6));
    add("a", Caller.OPERATOR, "/ahead");
    world.machine("a").jumpWallClock(Duration.ofHours(-6));
    add("a", Caller.OPERATOR, "/first");
    runSeconds(5);
    add("b", Caller.OPERATOR, "/second");

    assertThat(read(query(Caller.OPERATOR)).entries())
        .map(AuditEntry::getPath)
        .containsExactly("/ahead", "/second", "/first");
  }

  @Test
  void aSavedCallOutlastsAPowerCut() {
    add("a", Caller.OPERATOR, "/first");
    world.await(logs.get("a").save());
    world.machine("a").powerLoss();
    world.machine("a").restart();
    runSeconds(5);

    assertThat(list(Caller.OPERATOR)).containsExactly("/first");
  }

  /** An edge saves a call's entry before it answers with a success, and no sooner. */
  @Test
  @ExpectedToFail("the audit list")
  void aCallThatHasNotSucceededOutlastsAPowerCut() {
    add("a", Caller.OPERATOR, "/first");
    world.machine("a").powerLoss();
    world.machine("a").restart();
    runSeconds(5);

    assertThat(list(Caller.OPERATOR)).as("the audit list").containsExactly("/first");
  }

  @Test
  void theListShowsThatACutOffEdgesCallsAreMissing() {
    assertThat(read(query(Caller.OPERATOR)).unreported()).isEmpty();
    world.network().isolate("a");
    HOSTS.forEach(host -> world.network().cut("b", host));
    add("b", Caller.OPERATOR, "/second");
    add("a", Caller.OPERATOR, "/first");
    runSeconds(5);

    AuditList partial = read(query(Caller.OPERATOR));
    assertThat(partial.entries()).isEmpty();
    assertThat(partial.unreported()).containsExactly("a", "b");

    world.network().heal();
    runSeconds(10);
    AuditList whole = read(query(Caller.OPERATOR));
    assertThat(whole.entries()).hasSize(2);
    assertThat(whole.unreported()).isEmpty();
  }

  @Test
  void aCallIsListedAtOnceAtAnotherEdge() {
    add("a", Caller.OPERATOR, "/first");

    assertThat(list(Caller.OPERATOR)).containsExactly("/first");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void callsWaitForTheLedgerInBoundedRoomAndRefusalsPushOutNoOthers(boolean restarts) {
    HOSTS.forEach(host -> world.machine(host).crash());
    add("a", Caller.OPERATOR, "/first");
    for (int i = 0; i < 2 * Ring.OTHER_ENTRIES; i++) {
      add("a", Caller.DENIED, "/denied");
    }
    add("a", Caller.OPERATOR, "/second");
    runSeconds(1);
    assertThat(keysAt("a")).isEqualTo(Ring.OTHER_ENTRIES + 2);
    assertThat(read(query(Caller.OPERATOR)).unreachable()).containsExactly(1, 2, 3);
    if (restarts) {
      world.machine("a").restart();
    }
    HOSTS.forEach(host -> world.machine(host).restart());
    runSeconds(20);

    assertThat(list(Caller.OPERATOR)).containsExactly("/second", "/first");
    assertThat(list(Caller.DENIED)).hasSize(Ring.OTHER_ENTRIES);
    assertThat(keysAt("a")).as("a cursor for each ring that was used").isEqualTo(2);
  }

  @Test
  void aCallAfterARestartWithAnEmptyRingIsSent() {
    add("a", Caller.OPERATOR, "/first");
    runSeconds(1);
    world.await(world.context("a").store().sync());
    world.machine("a").restart();
    runSeconds(3);
    add("a", Caller.OPERATOR, "/second");

    assertThat(list(Caller.OPERATOR)).containsExactly("/second", "/first");
  }

  @Test
  void oneBusyEdgeSpreadsItsCallsOverTheLedger() {
    for (int i = 0; i < 3_000; i++) {
      add("a", Caller.ACCOUNT, "/create");
    }
    runSeconds(1);

    for (int shard = 1; shard <= 3; shard++) {
      AuditQuery query = query(Caller.ACCOUNT).setLedgerShard(shard).build();
      var page =
          clients.get("c").read(shard, LedgerCalls.SEARCH_AUDIT, query, Duration.ofSeconds(3));
      assertThat(world.await(page).getEntriesCount()).isEqualTo(1_000);
    }
  }

  @Test
  void theRingsAndCopiesOfFormat3AreSentAndListedOnce() {
    storeInFormat3("a", "a", 1);
    storeInFormat3("b", "a", 1);
    storeInFormat3("b", "forgotten", 2);
    runSeconds(3);
    EDGES.forEach(this::replaceDisk);

    assertThat(list(Caller.OPERATOR)).containsExactly("/at-forgotten", "/at-a");
  }

  @Test
  void anUpgradeKeepsMoreEntriesThanTheLedgerHasRoomFor() {
    // Ring and copy come to 60 MB, and the three shards' rings hold 50.
    String path = "x".repeat(100_000);
    storeInFormat3("a", "a", path, LongStream.rangeClosed(1, 300).toArray());
    storeInFormat3("b", "a", path, LongStream.rangeClosed(1, 300).toArray());
    runSeconds(2);
    for (String edge : EDGES) {
      world.await(world.context(edge).store().sync());
      world.machine(edge).restart();
    }
    runSeconds(15);
    add("a", Caller.OPERATOR, "/new");

    assertThat(list(Caller.OPERATOR).stream().map(String::length)).hasSize(301);
  }

  private void storeInFormat3(String keeper, String origin, long timeMicros) {
    storeInFormat3(keeper, origin, "/at-" + origin, timeMicros);
  }

  private void storeInFormat3(String keeper, String origin, String path, long... times) {
    AuditEntry.Builder entry = AuditEntry.newBuilder().setCaller(Caller.OPERATOR).setEdge(origin);
    entry.setPath(path);
    Batch batch = new Batch();
    Key key = new Key();
    if (!keeper.equals(origin)) {
      key = key.int32(100).text(origin + "/");
      batch.put(Space.AUDIT, new Key().int32(101).text(origin).bytes(), origin.getBytes(UTF_8));
    }
    byte[] ring = key.int32(1).bytes();
    for (int at = 0; at < times.length; at++) {
      batch.put(
          Space.AUDIT,
          Bytes.concat(ring, new Key().int64(~(at + 1L)).bytes()),
          entry.setTimeMicros(times[at]).build().toByteArray());
    }
    world.context(keeper).store().write(batch);
    world.await(world.context(keeper).store().sync());
    world.machine(keeper).restart();
  }

  private void add(String edge, Caller caller, String path) {
    logs.get(edge).add(AuditEntry.newBuilder().setCaller(caller).setPath(path));
  }

  /** The paths on all pages. */
  private List<String> list(Caller caller) {
    AuditQuery.Builder query = query(caller);
    List<String> paths = new ArrayList<>();
    while (true) {
      AuditList page = read(query);
      assertThat(page.unreachable()).isEmpty();
      page.entries().forEach(entry -> paths.add(entry.getPath()));
      if (!page.more()) {
        return paths;
      }
      query.setBeforeMicros(page.entries().getLast().getTimeMicros());
    }
  }

  private AuditList read(AuditQuery.Builder query) {
    return world.await(
        AuditList.read(
            world.context("c").loop(),
            clients.get("c"),
            new Backlogs(world.context("c")),
            query.build()));
  }

  private static AuditQuery.Builder query(Caller caller) {
    return AuditQuery.newBuilder()
        .addCallers(caller)
        .setBeforeMicros(Long.MAX_VALUE)
        .setLimit(3_000);
  }

  private int keysAt(String edge) {
    int keys = 0;
    try (View.Scan scan = world.context(edge).store().scanPrefix(Space.AUDIT, new byte[] {0})) {
      while (scan.next()) {
        keys++;
      }
    }
    return keys;
  }

  private void replaceDisk(String node) {
    world.machine(node).crash();
    world.machine(node).disk().wipe();
    world.machine(node).restart();
    runSeconds(15);
  }

  private void runSeconds(int seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }
}
