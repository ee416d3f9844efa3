package dev.flotilla.sim.fleet.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.auth.Claims;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.sim.Image;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Demand;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.NodeRecord;
import dev.flotilla.wire.raft.Envelope;
import dev.flotilla.wire.status.ReplicaStatus;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whom an override counts on. The shard is on a, b and c, which a leads, and d is spare. */
class OverrideReachTest {
  private static final List<String> HOSTS = List.of("site-1-a", "site-2-a", "site-3-a", "site-4-a");

  private final Fleet fleet = new Globe(1, 4, 1).boot(1);
  private final World world = fleet.world();
  private Database database;
  private int shard;
  private String a;
  private String b;
  private String c;
  private String d;

  @BeforeEach
  void create() {
    Edge edge = edge(HOSTS.getFirst());
    Account made =
        world.await(
            edge.management()
                .accounts()
                .create("org", OptionalLong.empty(), OptionalLong.empty(), now(edge)));
    Claims.Api account = new Claims.Api(made.getId(), "org", made.getLedgerShard());
    database = world.await(NewDatabases.create(edge, account, NewDatabases.empty("app")));
    world.await(Demand.write(edge, database));
    world.runFor(ofSeconds(20));
    shard = database.getRoute().getShard();
    List<String> members = HOSTS.stream().filter(it -> replica(it).isPresent()).toList();
    a = replica(members.getFirst()).orElseThrow().getLeader();
    List<String> followers = members.stream().filter(it -> !it.equals(a)).toList();
    b = followers.getFirst();
    c = followers.getLast();
    d = HOSTS.stream().filter(it -> !members.contains(it)).findFirst().orElseThrow();
  }

  @AfterEach
  void close() {
    fleet.close();
  }

  @Test
  void theSoundCopyWinsThoughItsDiskIsSlow() {
    Image old = world.machine(c).disk().copy();
    for (int i = 0; i < 30; i++) {
      world.await(Demand.write(edge(a), database));
    }
    long applied = replica(a).orElseThrow().getAppliedIndex();
    world.machine(b).crash();
    world.machine(c).crash();
    world.machine(b).disk().wipe();
    world.machine(c).disk().restoreUnderMark(old);
    world.machine(b).restart();
    world.machine(c).restart();
    world.runFor(ofSeconds(10));
    world.machine(a).disk().setSyncTime(ofSeconds(3));

    override(b);
    world.runFor(ofSeconds(15));
    world.machine(a).disk().setSyncTime(ofSeconds(1).dividedBy(1_000));
    world.runFor(ofSeconds(10));

    world.await(Demand.write(edge(a), database));
    assertThat(List.of(a, b, c))
        .allSatisfy(
            it -> assertThat(replica(it).orElseThrow().getAppliedIndex()).isGreaterThan(applied));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFollowerThatIsCutOffDoesNotDeposeItsLeader(boolean withItsEdge) {
    long term = replica(a).orElseThrow().getTerm();
    world
        .network()
        .dropIf(it ->
            withItsEdge
                ? it.from().equals(c) != it.to().equals(c)
                : it.body() instanceof Envelope
                    && Set.of(a, c).containsAll(List.of(it.from(), it.to())));
    world.runFor(ofSeconds(4));

    override(withItsEdge ? c : b);
    world.runFor(ofSeconds(10));
    world.network().dropIf(_ -> false);
    world.runFor(ofSeconds(10));

    assertThat(List.of(a, b, c))
        .allSatisfy(it -> assertThat(replica(it).orElseThrow().getTerm()).isEqualTo(term));
  }

  @Test
  void aMoveThatTheCopyHasNotSeenIsMadeAgain() {
    Image old = world.machine(a).disk().copy();
    NodeRecord.Builder drained =
        edge(a).context().topology().records().stream()
            .filter(it -> it.getName().equals(c))
            .findFirst()
            .orElseThrow()
            .toBuilder()
            .setState(NodeRecord.State.DRAINING);
    world.await(edge(a).management().fleet().putNode(drained.build(), now(edge(a))));
    world.runFor(ofSeconds(90));
    assertThat(replica(a).orElseThrow().getMembersList()).containsExactlyInAnyOrder(a, b, d);
    List.of(a, b, c, d).forEach(it -> world.machine(it).crash());
    world.machine(a).disk().restoreUnderMark(old);
    List.of(b, d).forEach(it -> world.machine(it).disk().wipe());
    List.of(a, b, d).forEach(it -> world.machine(it).restart());
    world.runFor(ofSeconds(15));

    world.await(override(a));
    world.runFor(ofSeconds(30));

    assertThat(replica(a).orElseThrow().getMembersList()).containsExactlyInAnyOrder(a, b, d);
  }

  @Test
  void aSecondOverrideIsInALaterEraThoughTheClocksHaveGoneBack() {
    world.machine(a).crash();
    long first = termAfterLosingB(c);
    world.machine(c).crash();
    HOSTS.forEach(it -> world.machine(it).jumpWallClock(Duration.ofHours(-1)));
    world.machine(a).restart();

    assertThat(termAfterLosingB(a) >>> 32).isGreaterThan(first >>> 32);
  }

  private long termAfterLosingB(String survivor) {
    world.machine(b).crash();
    world.machine(b).disk().wipe();
    world.machine(b).restart();
    world.runFor(ofSeconds(10));
    world.await(override(survivor));
    world.runFor(ofSeconds(5));
    return replica(survivor).orElseThrow().getTerm();
  }

  private CompletableFuture<?> override(String at) {
    return edge(at).management().fleet().override(shard, now(edge(at)));
  }

  private Optional<ReplicaStatus> replica(String node) {
    return fleet.reports().get(node).getReplicasList().stream()
        .filter(it -> it.getShard() == shard)
        .findFirst();
  }

  private static Deadline now(Edge edge) {
    return new Deadline(edge.context().loop());
  }

  private Edge edge(String node) {
    return fleet.edge(world.machine(node));
  }
}
