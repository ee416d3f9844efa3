package dev.flotilla.raft.driver;

import static dev.flotilla.raft.Rig.SHARD;
import static dev.flotilla.raft.Rig.carries;
import static java.time.Duration.ofHours;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.raft.Rig;
import dev.flotilla.raft.Tally;
import dev.flotilla.raft.core.Tuning;
import dev.flotilla.sim.SimNetwork;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Space;
import dev.flotilla.wire.raft.RaftMessage;
import dev.flotilla.wire.raft.SnapshotChunk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ReplicationTest {
  private static final Duration HOUR = Duration.ofHours(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void groupsOfEachSizeKeepTheirWritesThroughAPowerLoss(int size) {
    String[] nodes = List.of("a", "b", "c").subList(0, size).toArray(String[]::new);
    Rig rig = new Rig(1, Rig.SMALL, nodes);
    rig.found(SHARD, nodes);
    rig.write(100);
    List.of(nodes).forEach(rig::reboot);
    assertThat(rig.world.await(rig.tally(rig.awaitLeader()).read())).isEqualTo(100);
  }

  @Test
  void aWriteWaitsForTwoDisksButNotForTheLeaders() {
    Rig rig = Rig.ofThree();
    rig.machine("a").disk().setSyncTime(Duration.ofSeconds(20));
    CompletableFuture<Void> write = rig.tally("a").write(rig.command());
    rig.runSeconds(1);
    assertThat(write).isCompleted();
    rig.machine("b").disk().setSyncTime(Duration.ofSeconds(20));
    write = rig.tally("a").write(rig.command());
    rig.runSeconds(5);
    assertThat(write).isNotDone();
  }

  @Test
  void shardsShareMessagesAndSyncsAndNoMessageOnlyTellsTheCommit() {
    Rig rig = new Rig(1, Tuning.DEFAULT, "a", "b", "c");
    for (int shard = 1; shard <= 50; shard++) {
      rig.found(shard, "a", "b", "c");
    }
    rig.runSeconds(2);
    List<SimNetwork.Message> sent = new ArrayList<>();
    rig.world.network().observe(sent::add);
    long syncs = rig.machine("b").disk().syncs();

    rig.runSeconds(1);
    assertThat(sent).filteredOn(message -> message.to().equals("b")).hasSizeBetween(9, 11);
    assertThat(rig.machine("b").disk().syncs()).isEqualTo(syncs);

    for (int shard = 1; shard <= 50; shard++) {
      rig.tally("a", shard).orElseThrow().write(rig.command());
    }
    rig.runSeconds(1);
    assertThat(sent)
        .filteredOn(message -> message.method().number() == PeerCalls.REPLICATE.number())
        .hasSize(4);
    assertThat(rig.machine("b").disk().syncs()).isEqualTo(syncs + 1);
    assertThat(rig.tally("b", 50).orElseThrow().count()).isEqualTo(1);
  }

  @Test
  void overlappingWritersShareRoundsAndALoneWriterNeverWaits() {
    Rig rig = Rig.ofThree(1, Tuning.DEFAULT);
    long start = rig.world.nanos();
    rig.write(1);
    long alone = rig.world.nanos() - start;
    rig.write(100);
    assertThat(rig.world.nanos() - start).isLessThan(101 * alone * 3 / 2);

    List<SimNetwork.Message> sent = new ArrayList<>();
    rig.world.network().observe(sent::add);
    CompletableFuture<Void> end = new CompletableFuture<>();
    List<CompletableFuture<Void>> writes = rig.keepWriting(Duration.ofNanos(250_000), end);
    rig.runSeconds(1);
    end.complete(null);
    rig.runSeconds(1);
    assertThat(writes).hasSizeGreaterThan(3_900).allMatch(CompletableFuture::isDone);
    assertThat(sent)
        .filteredOn(message -> message.to().equals("b") && carries(message, RaftMessage::hasAppend))
        .hasSizeBetween(400, 520);
  }

  @Test
  void aFewWritersThatEachWaitForTheirAnswerAreNotHeldToTheGapBetweenRounds() {
    Rig rig = new Rig(1, Tuning.DEFAULT, "a");
    rig.found(SHARD, "a");
    rig.write(1);
    long start = rig.world.nanos();
    for (int round = 0; round < 100; round++) {
      List<CompletableFuture<Void>> writes = new ArrayList<>();
      for (int writer = 0; writer < 4; writer++) {
        writes.add(rig.tally("a").write(rig.command()));
        rig.world.runFor(Duration.ofNanos(20_000));
      }
      writes.forEach(rig.world::await);
    }
    assertThat(Duration.ofNanos(rig.world.nanos() - start)).isLessThan(Duration.ofMillis(60));
  }

  @Test
  void aFollowerCatchesUpFromEntriesThatHaveLeftMemoryAndTheLogsFiles() {
    Rig rig = Rig.ofThree(1, new Tuning(600, 2_000, 5_000, 800, 3_000, 999, 999, 1_000, HOUR));
    rig.machine("c").crash();
    rig.write(3_000);
    rig.machine("a").restart();
    rig.machine("b").restart();
    rig.write(1);
    rig.machine("c").restart();
    rig.awaitAgreement("a", "b", "c");
    assertThat(rig.counter("c", "snapshots.installed")).isZero();
    rig.runSeconds(1);
    assertThat(rig.replica("a").getLogEntries()).isZero();
  }

  @Test
  void aFollowerThatDoesNotAnswerIsSentOnlyAWindow() {
    Rig rig = Rig.ofThree();
    List<SimNetwork.Message> sent = new ArrayList<>();
    rig.world.network().observe(sent::add);
    rig.machine("c").disk().setSyncTime(Duration.ofSeconds(20));
    rig.write(200);
    assertThat(sent)
        .filteredOn(message -> message.to().equals("c") && carries(message, RaftMessage::hasAppend))
        .hasSizeBetween(10, 20);
  }

  @Test
  void theLogStaysBoundedWithAFollowerDownAndItReturnsByASnapshot() {
    Rig rig = Rig.ofThree();
    rig.machine("c").crash();
    rig.runSeconds(2);
    for (int i = 0; i < 50; i++) {
      rig.write(20);
      assertThat(rig.replica("a").getLogEntries()).isLessThan(200);
      assertThat(rig.replica("b").getLogEntries()).isLessThan(200);
    }
    rig.machine("c").restart();
    rig.awaitAgreement("a", "b", "c");
    assertThat(rig.counter("c", "snapshots.installed")).isEqualTo(1);
  }

  @Test
  void aShortAbsenceNeedsNoSnapshot() {
    Rig rig = Rig.ofThree();
    rig.machine("c").crash();
    rig.write(50);
    rig.runSeconds(3);
    rig.machine("c").restart();
    rig.awaitAgreement("a", "b", "c");
    assertThat(rig.counter("c", "snapshots.installed")).isZero();
  }

  @Test
  void oneSlowSnapshotIsEnoughUnderLoad() {
    Rig rig = Rig.ofThree();
    rig.write(50);
    rig.keepWriting(Duration.ofMillis(10), new CompletableFuture<>());
    rig.restartEmpty("c");
    rig.machine("a").setBackgroundTime(Duration.ofSeconds(1));
    rig.runSeconds(15);
    assertThat(rig.counter("c", "snapshots.installed")).isEqualTo(1);
    assertThat(rig.tally("c").count()).isGreaterThan(rig.tally("a").count() - 5);
  }

  @Test
  void aSnapshotDoesNotWaitForTheDiskAfterEachChunk() {
    Rig rig = Rig.ofThree(1, new Tuning(600, 2_000, 5_000, 800, 3_000, 3, 40, 1, ofHours(1)));
    rig.write(50);
    rig.restartEmpty("c");
    rig.machine("c").disk().setSyncTime(Duration.ofMillis(100));
    long start = rig.world.nanos();

    rig.awaitAgreement("a", "b", "c");

    assertThat(Duration.ofNanos(rig.world.nanos() - start))
        .as("41 chunks")
        .isLessThan(Duration.ofSeconds(3));
  }

  @Test
  void aSnapshotFillsALongLink() {
    Rig rig = Rig.ofThree(1, new Tuning(600, 2_000, 5_000, 800, 3_000, 3, 40, 1, ofHours(1)));
    rig.write(50);
    rig.restartEmpty("c");
    rig.world.network().setLatency((_, _) -> Duration.ofMillis(50).toNanos());
    List<Integer> underWay = new ArrayList<>(List.of(0));
    rig.world
        .network()
        .observe(message -> {
          if (message.method().equals(PeerCalls.SNAPSHOT)) {
            underWay.add(underWay.getLast() + (message.isAnswer() ? -1 : 1));
          }
        });

    rig.awaitAgreement("a", "b", "c");

    assertThat(underWay).contains(16);
  }

  @Test
  void aSnapshotGoesOnAfterALostChunk() {
    Rig rig = Rig.ofThree();
    rig.write(50);
    List<SimNetwork.Message> sent = new ArrayList<>();
    rig.world.network().observe(sent::add);
    rig.restartEmpty("c");
    rig.world.runUntil(() -> rig.state("c", SHARD).size() > 10);
    rig.world.network().dropIf(message -> message.body() instanceof SnapshotChunk);
    rig.runSeconds(3);
    rig.loseNoMessages();
    rig.awaitAgreement("a", "b", "c");
    assertThat(sent)
        .filteredOn(message -> message.body() instanceof SnapshotChunk it && it.hasHeader())
        .hasSize(1);
  }

  @Test
  void aCrashHalfWayThroughASnapshotLeavesNoStateThatCounts() {
    Rig rig = Rig.ofThree();
    rig.write(50);
    rig.restartEmpty("c");
    rig.world.runUntil(() -> rig.state("c", SHARD).size() > 10);
    rig.world.await(rig.world.context("c").store().sync());
    rig.machine("c").restart();
    assertThat(rig.state("c", SHARD)).isNotEmpty();
    assertThat(rig.tally("c", SHARD)).isEmpty();
    rig.awaitAgreement("a", "b", "c");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "c"})
  void aSnapshotGoesOnWhereItStoppedWhenEitherEndRestarts(String node) {
    Rig rig = Rig.ofThree();
    rig.write(50);
    int held = interruptSnapshot(rig);
    List<SnapshotChunk> sent = new ArrayList<>();
    rig.world
        .network()
        .observe(message -> {
          if (message.body() instanceof SnapshotChunk chunk) {
            sent.add(chunk);
          }
        });

    rig.reboot(node);
    rig.loseNoMessages();

    rig.awaitAgreement("a", "b", "c");
    assertThat(sent)
        .filteredOn(chunk -> chunk.getTransfer() == sent.getLast().getTransfer())
        .flatMap(SnapshotChunk::getKeysList)
        .hasSize(rig.state("a", SHARD).size() - held);
  }

  @Test
  void aSnapshotThatGoesOnReplacesWhatHasChangedOrGoneMeanwhile() {
    Rig rig = Rig.ofThree();
    rig.write(50);
    interruptSnapshot(rig);
    Batch gone = new Batch();
    for (int i = 0; i < 100; i++) {
      gone.put(Space.STATE, new Key().int32(SHARD).tag('z').int32(i).bytes(), new byte[1]);
    }
    gone.put(Space.STATE, Key.next(Tally.slotKey(SHARD, 20)), new byte[1]);
    rig.world.context("c").store().write(gone);
    rig.world.await(rig.world.context("c").store().sync());
    rig.write(30);

    rig.machine("c").restart();
    rig.loseNoMessages();

    rig.awaitAgreement("a", "b", "c");
    assertThat(rig.tallyState("c")).hasSize(41);
  }

  /** Leaves c with part of a snapshot, and gives the number of its keys. */
  private static int interruptSnapshot(Rig rig) {
    rig.restartEmpty("c");
    rig.world.runUntil(() -> rig.state("c", SHARD).size() > 25);
    rig.world.network().dropIf(message -> message.body() instanceof SnapshotChunk);
    rig.world.await(rig.world.context("c").store().sync());
    assertThat(rig.tally("c", SHARD)).isEmpty();
    return rig.state("c", SHARD).size();
  }

  @Test
  void aDeposedLeadersUncommittedEntriesAreReplaced() {
    Rig rig = Rig.ofThree();
    rig.loseMessagesOf("a");
    for (int i = 0; i < 30; i++) {
      rig.tally("a").write(rig.command());
    }
    rig.awaitLeaderOtherThan("a");
    rig.write(2);
    rig.loseNoMessages();
    rig.awaitAgreement("a", "b", "c");
    rig.machine("a").restart();
    rig.awaitAgreement("a", "b", "c");
    assertThat(rig.tally("a").count()).isEqualTo(5);
  }
}
