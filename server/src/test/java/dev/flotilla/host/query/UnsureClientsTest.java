package dev.flotilla.host.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.host.OneDatabase;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Query;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that wait for the lock, from an edge that would not see their clients hang up. */
class UnsureClientsTest extends OneDatabase {
  @BeforeEach
  void beUnsureOfAll() {
    rig.isEdgeUnsure = true;
  }

  @Test
  void aWriteWhoseClientLeftUnnoticedIsDroppedAsItGetsTheLock() {
    String holder = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
    Query.Builder ghost = rig.query(database, INSERT);
    rig.silentlyGone = ghost.getAttempt();
    var dropped = rig.send(ghost);
    var awaited = Stream.generate(() -> rig.send(rig.query(database, INSERT))).limit(3).toList();
    world.runFor(Duration.ofSeconds(8));

    rig.run(rig.query(database, "ROLLBACK").setBaton(holder));
    world.runFor(Duration.ofMillis(500));

    assertThat(awaited).allSatisfy(it -> assertThat(it).isCompleted());
    assertThat(rig.number(database, COUNT)).isEqualTo(3);
    assertThat(world.awaitFailure(dropped).code()).isEqualTo(Code.UNAVAILABLE);
  }

  @Test
  void soIsOneWhoseClientLeftWhileItWaitedAgainAfterAnEarlyLook() {
    String holder = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
    var first = queue(rig.open(database, INSERT));
    var second = queue(rig.open(database, "BEGIN IMMEDIATE"));
    Query.Builder ghost = rig.open(database, INSERT);
    var dropped = queue(ghost);
    rig.run(rig.query(database, "ROLLBACK").setBaton(holder));
    world.runFor(Duration.ofSeconds(5));
    assertThat(first).isCompleted();
    assertThat(rig.lookedFor).contains(ghost.getAttempt());

    rig.silentlyGone = ghost.getAttempt();
    rig.run(rig.query(database, "ROLLBACK").setBaton(world.await(second).getBaton()));

    assertThat(world.awaitFailure(dropped).code()).isEqualTo(Code.UNAVAILABLE);
    assertThat(rig.number(database, COUNT)).isOne();
    rig.run(database, INSERT);
  }

  @Test
  void andOneThatWaitedOnlyAtItsEdge() {
    Query.Builder ghost = rig.query(database, INSERT).setClientInDoubt(true);
    rig.silentlyGone = ghost.getAttempt();

    assertThat(world.awaitFailure(rig.send(ghost)).code()).isEqualTo(Code.UNAVAILABLE);
    assertThat(rig.number(database, COUNT)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 200, 5000})
  void aWriteWhoseClientStaysKeepsItsPlaceAmongTransactions(int transactionMillis) {
    String holder = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
    var first = queue(rig.open(database, INSERT));
    var second = queue(rig.open(database, "BEGIN IMMEDIATE"));
    var third = queue(rig.open(database, INSERT));
    var fourth = queue(rig.open(database, "BEGIN IMMEDIATE"));

    rig.run(rig.query(database, "ROLLBACK").setBaton(holder));
    String next = world.await(second).getBaton();
    world.runFor(Duration.ofMillis(transactionMillis));
    assertThat(first).isCompleted();
    rig.run(rig.query(database, "ROLLBACK").setBaton(next));
    world.runFor(Duration.ofMillis(200));

    assertThat(third).isCompleted();
    assertThat(fourth).isCompleted();
  }

  @Test
  void aQueueOfDistantClientsSharesOneRoundTrip() {
    rig.lookTime = Duration.ofMillis(300);
    String holder = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
    var writes = Stream.generate(() -> queue(rig.query(database, INSERT))).limit(20).toList();

    rig.run(rig.query(database, "ROLLBACK").setBaton(holder));
    world.runFor(Duration.ofMillis(500));

    assertThat(writes).allSatisfy(it -> assertThat(it).isCompleted());
  }

  private CompletableFuture<Answer> queue(Query.Builder query) {
    var answer = rig.send(query);
    world.runFor(Duration.ofMillis(200));
    return answer;
  }
}
