package dev.flotilla.host;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import dev.flotilla.raft.driver.PeerCalls;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.raft.Envelope;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Host a leads, and its links carry a megabyte of log a second, as TCP does under loss. */
class NarrowLinkTest extends OneDatabase {
  private static final long NANOS_PER_BYTE = 1_000;

  /** By follower, the last entry that it has acknowledged. */
  private final Map<String, Long> matched = new HashMap<>();

  private int writeBytes = 200_000;
  private Duration pause = ofMillis(500);
  private int largeWrites;
  private Duration slowestWrite = Duration.ZERO;
  private long delayNanos;

  @Test
  void aFollowerThatNoCommitNeedsStillKeepsUp() {
    writeOverNarrowLinksTo("c");
    world.runFor(ofSeconds(10));
    long committed = matched.getOrDefault("b", Long.MAX_VALUE);
    world.runFor(ofSeconds(1));

    assertThat(matched.get("c")).as("the far follower's log").isGreaterThanOrEqualTo(committed);
    assertThat(largeWrites).isGreaterThan(30);
  }

  @Test
  void alsoUnderManySmallerWrites() {
    writeBytes = 20_000;
    pause = ofMillis(100);

    aFollowerThatNoCommitNeedsStillKeepsUp();
  }

  @Test
  void noWriterWaitsForSuchAFollower() {
    writeOverNarrowLinksTo("c");
    world.runFor(ofSeconds(3));
    long start = world.nanos();
    rig.run(database, "INSERT INTO t VALUES (randomblob(4000000))");

    assertThat(ofNanos(world.nanos() - start)).isLessThan(ofSeconds(1));
  }

  @Test
  void aFollowerThatReturnsSlowsNoWriter() {
    writeBytes = 20_000;
    writeOverNarrowLinksTo("c");
    returnAfter(ofSeconds(10), "c");
    world.runFor(ofSeconds(40));

    assertThat(slowestWrite).isLessThan(ofMillis(200));
    assertThatKeepsUp("c");
  }

  @Test
  void unlessItCouldNeverCatchUp() {
    writeBytes = 50_000;
    writeOverNarrowLinksTo("c");
    returnAfter(ofSeconds(5), "c");
    world.runFor(ofSeconds(90));

    assertThatKeepsUp("c");
  }

  private void returnAfter(Duration absence, String follower) {
    world.machine(follower).pause();
    world.runFor(absence);
    world.machine(follower).resume();
    slowestWrite = Duration.ZERO;
  }

  private void assertThatKeepsUp(String follower) {
    long committed = matched.getOrDefault("b", Long.MAX_VALUE);
    world.runFor(ofSeconds(1));
    assertThat(matched.get(follower)).as("its log").isGreaterThanOrEqualTo(committed);
  }

  @Test
  void aChangeDoesNotWaitBehindTheLargeWritesOfManyDatabases() {
    writeOverNarrowLinksTo("b", "c");
    world.runFor(ofSeconds(10));
    long start = world.nanos();
    rig.delete(database);

    assertThat(ofNanos(world.nanos() - start)).as("the delete's time").isLessThan(ofSeconds(1));
    assertThat(largeWrites).isGreaterThan(30);
  }

  @Test
  void aFollowerThatStopsHoldsALargeWriteUpForUnderASecond() {
    world.machine("c").pause();
    long start = world.nanos();
    rig.run(database, "INSERT INTO t VALUES (randomblob(5000000))");

    assertThat(ofNanos(world.nanos() - start)).isLessThan(ofSeconds(1));
  }

  @Test
  void aFollowerWithASlowDiskIsNotTakenForANarrowLink() {
    world.machine("c").disk().setSyncTime(ofSeconds(1));
    long start = world.nanos();
    rig.run(
        database,
        "WITH n (i) AS (VALUES (1) UNION ALL SELECT i FROM n LIMIT 240)"
            + " INSERT INTO t SELECT randomblob(100000) FROM n");

    assertThat(ofNanos(world.nanos() - start)).isLessThan(ofSeconds(2));
  }

  private void writeOverNarrowLinksTo(String... followers) {
    List<Database> writers = Stream.generate(rig::create).limit(16).toList();
    writers.forEach(it -> rig.run(it, "CREATE TABLE t AS SELECT 0 AS v"));
    Map<String, Long> busyUntil = new HashMap<>();
    // The network draws a message's delay right after it has shown that message.
    world.network().setLatency((_, _) -> 100_000 + delayNanos);
    world
        .network()
        .observe(it -> {
          delayNanos = 0;
          if (it.method().equals(PeerCalls.REPLICATE) && List.of(followers).contains(it.to())) {
            delayNanos =
                Math.max(0, busyUntil.getOrDefault(it.to(), world.nanos()) - world.nanos())
                    + NANOS_PER_BYTE * it.body().getSerializedSize();
            busyUntil.put(it.to(), world.nanos() + delayNanos);
          } else if (it.body() instanceof Envelope envelope) {
            envelope.getMessagesList().stream()
                .filter(each -> each.getShard() == HostRig.SHARD)
                .forEach(each ->
                    matched.merge(it.from(), each.getAppendReply().getMatched(), Math::max));
          }
        });
    writers.forEach(this::keepWriting);
  }

  private void keepWriting(Database writer) {
    long start = world.nanos();
    rig.send(rig.query(writer, "UPDATE t SET v = randomblob(%d)".formatted(writeBytes)))
        .thenAccept(answer -> {
          largeWrites += answer.getResults(0).hasOk() ? 1 : 0;
          slowestWrite = Comparators.max(slowestWrite, ofNanos(world.nanos() - start));
          world.after(pause, () -> keepWriting(writer));
        });
  }
}
