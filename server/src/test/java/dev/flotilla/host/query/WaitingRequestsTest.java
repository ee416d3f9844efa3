package dev.flotilla.host.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.host.HostRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Heap;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Query;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What requests keep, and what becomes of them, while a transaction has the write lock. */
class WaitingRequestsTest extends OneDatabase {
  private static final String READ_4_MB = "SELECT zeroblob(4000000)";

  private final List<CompletableFuture<Answer>> waiting = new ArrayList<>();
  private String holder = "";

  @BeforeEach
  void takeTheLock(@TempDir Path temporary) {
    // With room for idle streams that have stored much.
    rig = new HostRig(temporary, 256 << 20);
    world = rig.world;
    database = rig.create();
    rig.run(database, "CREATE TABLE t(v)");
    holder = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();
  }

  @Test
  void aWriterDoesNotKeepWhatItHadRead() {
    long keptMib =
        Heap.keptMib(() -> {
          for (int i = 0; i < 30; i++) {
            send(rig.query(database, READ_4_MB, INSERT));
          }
        });

    assertThat(waiting).noneMatch(CompletableFuture::isDone);
    assertThat(keptMib).isLessThan(30);
  }

  @Test
  void storedSqlCountsAgainstTheAccountButLeavesRoomForTheCommit() {
    String text = "x".repeat(1_000_000);
    long keptMib =
        Heap.keptMib(() -> {
          for (int i = 0; i < 20; i++) {
            Query.Builder store = rig.open(database);
            for (int id = 0; id < 15; id++) {
              store.addRequestsBuilder().getStoreSqlBuilder().setSqlId(id).setSql(text);
            }
            send(
                rig.open(database, INSERT)
                    .setBaton(
                        world.await(
                            rig.send(store)
                                .handle((answer, _) -> answer == null ? "" : answer.getBaton()))));
          }
        });

    assertThat(keptMib).isLessThan(200);
    assertThat(world.awaitFailure(waiting.getLast()).code()).isEqualTo(Code.OVERLOADED);
    commit();
    assertThat(world.await(waiting.getFirst()).getResults(0).hasOk()).isTrue();
  }

  @Test
  void aStreamWithNoTransactionHasNoMoreRoomThanANewOne() {
    String baton = rig.run(rig.open(database, COUNT)).getBaton();
    for (int i = 0; i < 150; i++) {
      send(rig.query(database, INSERT + " -- " + "x".repeat(1_000_000)));
    }

    assertThat(world.awaitFailure(rig.send(rig.open(database, INSERT).setBaton(baton))).code())
        .isEqualTo(Code.OVERLOADED);
    commit();
    world.await(waiting.getFirst());
    world.runFor(Duration.ofSeconds(1));
    rig.run(rig.open(database, INSERT).setBaton(baton));
  }

  @Test
  void repeatsGetNoCopyOfALargeAnswer() {
    for (int i = 0; i < 3; i++) {
      send(rig.query(database, INSERT, READ_4_MB).setIdempotencyKey("key"));
    }
    commit();

    assertThat(world.await(waiting.getFirst()).getSerializedSize()).isGreaterThan(4_000_000);
    assertThat(world.awaitFailure(waiting.getLast()).code()).isEqualTo(Code.CONFLICT);
    assertThat(rig.number(database, COUNT)).isOne();
  }

  @Test
  void aRepeatOutlivesAFirstRequestWhoseClientHasGone() {
    Query.Builder first = rig.query(database, INSERT).setIdempotencyKey("key");
    send(first);
    send(rig.query(database, INSERT).setIdempotencyKey("key"));
    rig.unawaited = first.getAttempt();
    assertThat(world.awaitFailure(waiting.getFirst()).code()).isEqualTo(Code.UNAVAILABLE);
    commit();

    assertThat(world.await(waiting.getLast()).getResults(0).hasOk()).isTrue();
    assertThat(rig.number(database, COUNT)).isOne();
  }

  @Test
  void aWriteThatWaitsDoesNotOutliveItsToken() {
    send(rig.query(database, INSERT).setGrant(HostRig.GRANT.toBuilder().setTokenGeneration(0)));
    send(rig.query(database, INSERT));
    rig.feed(
        HostRig.SHARD,
        Entry.newBuilder().setDatabaseChanged(database.toBuilder().setTokenGeneration(1)));
    commit();

    assertThat(world.awaitFailure(waiting.getFirst()).code()).isEqualTo(Code.UNAUTHORIZED);
    world.await(waiting.getLast());
    assertThat(rig.number(database, COUNT)).isOne();
  }

  private void send(Query.Builder query) {
    waiting.add(rig.send(query));
    world.runFor(Duration.ofMillis(20));
  }

  private void commit() {
    rig.run(rig.query(database, "COMMIT").setBaton(holder));
  }
}
