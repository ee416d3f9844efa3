package dev.flotilla.sim.fleet.read;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.query.Queries;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.SimNetwork.Message;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.sim.fleet.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A crowd reads at a copy whose host is no member of the shard. A round trip takes 4 to 6 ms. */
class QuickReadIndexTest extends ReadRig {
  private static final Duration UNDER_TWO_TRIPS = ofMillis(8);

  private final List<String> members =
      world
          .await(fleet.edge(home).shards().directory().placement(database.getRoute().getShard()))
          .getMembersList();
  private final Machine copy =
      fleet.edges().stream().filter(it -> !members.contains(it.name())).findFirst().orElseThrow();
  private final Machine follower = world.machine(members.getLast());

  QuickReadIndexTest() {
    super(new Globe(1, 7, 1, HOT_PER_SECOND));
  }

  @BeforeEach
  void makeCopies() {
    heat();
    isHeating = false;
    assertThat(fromCopy(copy, COUNT)).isEqualTo(1);
    world.runFor(PAUSE);
  }

  @Test
  void aCrowdWaitsForOneRoundTripThoughARequestIsUnderWay() {
    send(copy, COUNT);
    world.runFor(ofMillis(2));

    assertThat(longestOfCrowd()).isLessThan(UNDER_TWO_TRIPS);
  }

  @Test
  void answersThatRepeatCommitsKeepThePages() {
    List<CompletableFuture<Reply<Queries.Result>>> reads = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      send(home, "INSERT INTO t VALUES (2)");
      reads.addAll(sendCrowd());
      world.runFor(ofMillis(1));
    }
    world.runFor(ofMillis(100));

    assertThat(reads).allMatch(it -> it.resultNow().value().servedBy().equals(copy.name()));
    assertThat(fromCopy(copy, COUNT)).isEqualTo(101);
  }

  @Test
  void aLeaderThatHasBeenReplacedConfirmsNoRead() {
    world.runFor(Duration.ofMillis(200));
    home.suspend();
    world.network().dropIf(it -> touches(it, home) && !touches(it, copy));
    world.runFor(Duration.ofSeconds(3));
    assertThat(ask(follower, "INSERT INTO t VALUES (2)").ok()).isTrue();
    home.resume();
    world.runFor(Duration.ofMillis(100));

    assertThat(sendCrowd())
        .allSatisfy(it -> assertThat(integerIn(world.await(it).value())).isEqualTo(2));
  }

  @Test
  void aWitnessThatHangsIsLeftOut() {
    follower.pause();

    assertThat(Stream.generate(this::longestOfCrowd).limit(40))
        .filteredOn(it -> it.toMillis() > 50)
        .singleElement()
        .matches(it -> it.toMillis() < 200);
    assertThat(longestOfCrowd()).isLessThan(UNDER_TWO_TRIPS);
  }

  private static boolean touches(Message message, Machine end) {
    return message.from().equals(end.name()) || message.to().equals(end.name());
  }

  private List<CompletableFuture<Reply<Queries.Result>>> sendCrowd() {
    return Stream.generate(() -> send(copy, COUNT)).limit(5).toList();
  }

  private Duration longestOfCrowd() {
    long startNanos = world.nanos();
    assertThat(sendCrowd()).allMatch(it -> world.await(it).value().servedBy().equals(copy.name()));
    return Duration.ofNanos(world.nanos() - startNanos);
  }
}
