package dev.flotilla.sim.fleet.recovery;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.auth.Claims;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.protocol.ReplicaCalls;
import dev.flotilla.sim.Image;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.SimNetwork.Message;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Demand;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.placer.HostPoll;
import dev.flotilla.wire.routing.Entries;
import dev.flotilla.wire.routing.HeartbeatReply;
import dev.flotilla.wire.shard.Follow;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** A shard on old disks is fed its entries again, before any witness has halted it. */
class ReplayedFeedTest {
  private static final List<Class<?>> FEEDS =
      List.of(Follow.class, HeartbeatReply.class, Entries.class);

  private final Fleet fleet = new Globe(1, 3, 1).boot(1);
  private final World world = fleet.world();
  private final List<Machine> hosts =
      Stream.of("site-1-a", "site-2-a", "site-3-a").map(world::machine).toList();
  private final List<Machine> centre =
      Stream.of("control-1", "control-2").map(world::machine).toList();
  private final Claims.Api account = createAccount();
  private final Database source =
      world.await(NewDatabases.create(edge(), account, NewDatabases.empty("source")));
  private final List<Image> oldDisks = hosts.stream().map(it -> it.disk().copy()).toList();

  @AfterEach
  void close() {
    fleet.close();
  }

  @ParameterizedTest
  @FieldSource("FEEDS")
  void aConfirmedDatabaseIsNotMadeAgainEmpty(Class<?> feed) {
    Database written = createAndWrite();
    world.runFor(ofSeconds(5));

    setBackAndOverride(feed, written);

    assertLost(written);
  }

  @Test
  void norIsOneThatNoPollHasSeen() {
    world
        .network()
        .dropIf(it -> it.body() instanceof HostPoll poll && poll.getObservedCommitsOnly());
    Database written = createAndWrite();
    world.runFor(ofMillis(20)); // A simulated crash also loses the messages that are on the wire.

    setBack();
    world.network().dropIf(_ -> false);
    world.runFor(ofSeconds(10));
    world.awaitFailure(Demand.write(edge(), written));
    override();

    assertLost(written);
  }

  /** No witness is in reach, and no routing replica knows that the shard had the create. */
  @Test
  void norIsOneFromTheLastMoment() {
    Database written = createAndWrite();
    world.runFor(ofMillis(20));

    setBackAndOverride(HeartbeatReply.class, written);

    assertLost(written);
  }

  @Test
  void norIsOneAfterWhichTheCentreLosesPowerToo() {
    world
        .network()
        .dropIf(it -> it.body() instanceof HostPoll poll && poll.getObservedCommitsOnly());
    world.runFor(ofSeconds(1));
    Database written = createAndWrite();
    world.runFor(ofMillis(30));

    centre.forEach(Machine::powerLoss);
    setBack();
    world.runFor(ofSeconds(10));
    centre.forEach(Machine::restart);
    world.network().dropIf(_ -> false);
    world.runFor(ofSeconds(15));

    assertThat(world.awaitFailure(Demand.write(edge(), written)))
        .hasMessageContaining("has lost confirmed writes");
  }

  /** The shard's answer is lost too, so all is as after a power cut just before the delivery. */
  @Test
  @ExpectedToFail("a write to it")
  void norIsOneThatNotEvenTheSequencerHasSeenCommitted() {
    Database written = createAndWrite();

    setBackAndOverride(HeartbeatReply.class, written);

    assertLost(written);
  }

  @Test
  void aCreateThatAPowerCutHeldUpIsMadeOnceTheCentreIsBack() {
    world.network().dropIf(it -> FEEDS.contains(it.body().getClass()));
    world.awaitFailure(NewDatabases.create(edge(), account, NewDatabases.empty("app")));
    world.machines().forEach(Machine::powerLoss);
    world.network().dropIf(_ -> false);
    hosts.forEach(Machine::restart);
    world.runFor(ofSeconds(5));
    world.await(Demand.write(edge(), source));

    centre.forEach(Machine::restart);
    fleet.awaitHealth();

    assertNameIsTaken();
    world.await(NewDatabases.delete(edge(), account, "app", ""));
  }

  @ParameterizedTest
  @FieldSource("FEEDS")
  void aConfirmedBranchIsNotDeleted(Class<?> feed) {
    Database branch = writeAndBranch();
    world.runFor(ofSeconds(5));

    setBackAndOverride(feed, branch);

    assertNameIsTaken();
    assertLost(branch);
  }

  @Test
  void norIsABranchFromTheLastMoment() {
    setBackAndOverride(HeartbeatReply.class, writeAndBranch());

    assertNameIsTaken();
  }

  @ParameterizedTest
  @FieldSource("FEEDS")
  void norIsABranchOfATemplatesLostCopy(Class<?> feed) {
    var create = NewDatabases.branch("app", "", "source");
    Database branch = world.await(NewDatabases.create(edge(), account, create));
    for (int i = 0; branch.getRoute().getShard() == source.getRoute().getShard(); i++) {
      assertThat(i).as("branches beside their source").isLessThan(200);
      world.await(NewDatabases.delete(edge(), account, "app", ""));
      branch = world.await(NewDatabases.create(edge(), account, create));
    }

    setBackAndOverride(feed, branch);

    assertNameIsTaken();
    assertLost(branch);
  }

  private Database createAndWrite() {
    Database made = world.await(NewDatabases.create(edge(), account, NewDatabases.empty("app")));
    world.await(Demand.write(edge(), made));
    return made;
  }

  private Database writeAndBranch() {
    world.await(Demand.write(edge(), source));
    return world.await(
        NewDatabases.create(edge(), account, NewDatabases.branch("app", "", "source")));
  }

  private void setBack() {
    hosts.forEach(Machine::crash);
    hosts.forEach(it -> it.disk().restore(oldDisks.get(hosts.indexOf(it))));
    hosts.forEach(Machine::restart);
  }

  private void setBackAndOverride(Class<?> feed, Database asked) {
    world
        .network()
        .dropIf(it ->
            isOfWitness(it)
                || (FEEDS.contains(it.body().getClass()) && !feed.isInstance(it.body())));
    setBack();
    world.runFor(ofSeconds(10));
    var _ = Demand.write(edge(), asked);
    world.runFor(ofSeconds(2));
    world.network().dropIf(ReplayedFeedTest::isOfWitness);
    world.runFor(ofSeconds(5));
    var _ = NewDatabases.delete(edge(), account, "source", "");
    world.runFor(ofSeconds(5));
    world.network().dropIf(_ -> false);
    world.runFor(ofSeconds(10));
    override();
  }

  private void override() {
    var api = edge().management().fleet();
    world.await(api.status()).shards().forEach(it -> world.await(api.override(it.shard(), now())));
    world.runFor(ofSeconds(5));
  }

  private static boolean isOfWitness(Message message) {
    return message.method().equals(ReplicaCalls.CHECK_OBSERVED_COMMIT)
        || message.method().equals(ReplicaCalls.RECALL_OBSERVED_COMMITS);
  }

  private void assertLost(Database database) {
    var write = Demand.write(edge(), database);
    world.runUntil(write::isDone);
    assertThat(write).as("a write to it").isCompletedExceptionally();
    assertThat(write.exceptionNow()).hasMessageContaining("lost");
  }

  private void assertNameIsTaken() {
    assertThat(world.awaitFailure(NewDatabases.create(edge(), account, NewDatabases.empty("app"))))
        .hasMessageContaining("exists");
  }

  private Claims.Api createAccount() {
    var accounts = edge().management().accounts();
    Account made =
        world.await(accounts.create("acme", OptionalLong.empty(), OptionalLong.empty(), now()));
    return new Claims.Api(made.getId(), "acme", made.getLedgerShard());
  }

  private Deadline now() {
    return new Deadline(edge().context().loop());
  }

  private Edge edge() {
    return fleet.edge(hosts.getFirst());
  }
}
