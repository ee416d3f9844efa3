package dev.flotilla.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.wire.shard.Answer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** How long each writer keeps the others from a database's write lock. */
class WriteLockTest extends OneDatabase {
  @Test
  void aLoneBeginIsAnsweredBeforeTheLastCommitIsStoredButNothingThatShowsIt() {
    CompletableFuture<Answer> write = sendWriteThatIsStoredLate();

    String baton = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
    assertThat(write).isNotDone();

    CompletableFuture<Answer> read = rig.send(rig.open(database, COUNT).setBaton(baton));
    world.runFor(Duration.ofMillis(100));
    assertThat(read).isNotDone();
    assertThat(HostRig.number(world.await(read))).isOne();
  }

  @Test
  void aBeginThatComesWithAReadWaitsForIt() {
    sendWriteThatIsStoredLate();

    CompletableFuture<Answer> read = rig.send(rig.open(database, "BEGIN IMMEDIATE", COUNT));
    world.runFor(Duration.ofMillis(100));
    assertThat(read).isNotDone();
  }

  @Test
  void aQueueOfManyTurnsDrainsWhole() {
    String holder = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
    List<CompletableFuture<Answer>> writes =
        Stream.generate(() -> rig.send(rig.query(database, INSERT))).limit(200).toList();
    world.runFor(Duration.ofSeconds(1));

    rig.run(rig.query(database, "COMMIT").setBaton(holder));
    world.runFor(Duration.ofMillis(100));
    assertThat(writes).allMatch(CompletableFuture::isDone);
    assertThat(rig.number(database, COUNT)).isEqualTo(200);
  }

  @Test
  void aWriteThatGetsTheLockOnlyAsItsTimeRunsOutIsToldThatItWasLocked() {
    rig.run(rig.open(database, "BEGIN IMMEDIATE"));
    var write = rig.send(rig.query(database, INSERT).setPatienceMillis(2_000));
    world.runFor(Duration.ofMillis(700));

    world.machine("a").pause();
    world.runFor(Duration.ofMillis(310));
    world.machine("a").resume();

    assertThat(world.await(write).getResults(0).getError().getCode()).isEqualTo("SQLITE_BUSY");
  }

  @Test
  void afterAFailoverFewOfTheWaitingWritersNeedAWorker() {
    rig.run(database, fill(60));
    world.machine("a").crash();
    world.runFor(Duration.ofSeconds(3));
    String holder = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
    List<CompletableFuture<Answer>> writes = new ArrayList<>();
    for (int row = 1; row <= 60; row++) {
      writes.add(rig.send(rig.query(database, "UPDATE t SET v = upper(v) WHERE rowid = " + row)));
      world.runFor(Duration.ofMillis(2));
    }

    rig.run(rig.query(database, "COMMIT").setBaton(holder));
    writes.forEach(world::await);
    assertThat(overruns("b") + overruns("c")).isLessThan(10);
    assertThat(rig.number(database, COUNT + " WHERE v GLOB 'X*'")).isEqualTo(60);
  }

  private double overruns(String host) {
    return world.context(host).metrics().counter("flotilla.objects.overruns").count();
  }

  private CompletableFuture<Answer> sendWriteThatIsStoredLate() {
    world.machine("b").disk().setSyncTime(Duration.ofMillis(300));
    world.machine("c").disk().setSyncTime(Duration.ofMillis(300));
    CompletableFuture<Answer> write = rig.send(rig.query(database, INSERT));
    world.runFor(Duration.ofMillis(20));
    return write;
  }
}
