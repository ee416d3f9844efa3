package dev.flotilla.host.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.flotilla.host.HostRig;
import dev.flotilla.host.MoveRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.runtime.Failure;
import dev.flotilla.transport.Method;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Several connections to one libSQL replica's file, or to copies of it. */
class SharedFileTest extends OneDatabase implements ModelReplica.Leaders {
  private static final int ROWS = 120;

  private MoveRig moves;
  private int edits;

  @Override
  public <Q extends MessageLite, A extends MessageLite> A call(
      int shard, Method<Q, A> method, Q request) {
    return world.await(rig.call(shard, method, request));
  }

  /** Within the generation, past its end, past several, and past all that is remembered. */
  @ParameterizedTest
  @CsvSource({"1, 1", "20, 1", "14, 100", "28, 100", "40, 1", "60, 100"})
  void anIdleConnectionCatchesUpAndNeverTakesTheFileBack(int writes, int rows) {
    ModelReplica busy = open();
    edit(0, 10);
    busy.sync(database);
    ModelReplica idle = busy.share();
    for (int write = 0; write < writes; write++) {
      edit(0, rows);
      busy.sync(database);
    }

    while (idle.ask(database)) {
      assertThat(busy.hasLatest(database)).isTrue();
    }
    busy.sync(database);
    for (ModelReplica replica : List.of(busy, idle, busy, idle)) {
      edit(0, 1);
      assertThat(replica.sync(database)).isLessThanOrEqualTo(4);
    }
  }

  @Test
  void aStepLongerThanAGenerationIsNotSentForEver() {
    ModelReplica first = open();
    ModelReplica second = first.share();
    rig.run(database, fill(1_100));
    first.sync(database);
    second.sync(database);
    first.sync(database);

    assertThat(List.of(second.sync(database), first.sync(database))).containsOnly(0);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void wholeSyncsInAnyOrderNeverConflict(long seed) {
    Random random = new Random(seed);
    ModelReplica first = open();
    List<ModelReplica> all = List.of(first, first.share(), first.share(), first.copy());
    for (int step = 0; step < 150; step++) {
      disturb(random);
      all.get(random.nextInt(1 + random.nextInt(all.size()))).sync(database);
    }

    assertThat(first.generation()).isGreaterThan(2);
  }

  /** Those leave the log out of line, so a sync can fail. The file must stay right, and recover. */
  @ParameterizedTest
  @ValueSource(longs = {1, 7, 12})
  void syncsThatBreakOffCostAFewErrors(long seed) {
    Random random = new Random(seed);
    ModelReplica first = open();
    List<ModelReplica> all =
        List.of(first, first.share(), first.share(), first.copy(), first.copy());
    for (int step = 0; step < 200; step++) {
      disturb(random);
      ModelReplica replica = all.get(random.nextInt(1 + random.nextInt(all.size())));
      switch (random.nextInt(4)) {
        case 0 -> replica.loseAnswer(database);
        case 1 -> ask(replica, 1 + random.nextInt(3));
        default -> assertSyncsWithin(4, replica);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 40})
  void aLockThatAnIdleConnectionKeepsStopsNoOtherAndIsGivenUp(int writes) {
    ModelReplica busy = open();
    edit(0, 10);
    busy.sync(database);
    ModelReplica idle = busy.share();
    idle.keepReadersLock();
    int errors = 0;
    for (int write = 0; write < writes; write++) {
      edit(0, ROWS);
      errors += ask(busy, 500) ? 0 : 1;
    }

    assertThat(errors).isOne();
    assertSyncsWithin(4, idle);
    edit(0, 1);
    assertSyncsWithin(4, busy);
  }

  private void assertSyncsWithin(int tries, ModelReplica replica) {
    for (int tried = 1; !ask(replica, 500); tried++) {
      assertThat(tried).isLessThan(tries);
    }
    assertThat(replica.hasLatest(database)).isTrue();
  }

  /** Says whether the sync has ended well within that many requests. */
  private boolean ask(ModelReplica replica, int requests) {
    try {
      for (int request = 0; request < requests; request++) {
        Map<Integer, ByteString> before = replica.content();
        if (!replica.ask(database)) {
          return true;
        }
        assertThat(replica.content().equals(before) || replica.hasLatest(database)).isTrue();
      }
      return false;
    } catch (ModelFile.Conflict _) {
      return false;
    } catch (Failure nudged) {
      assertThat(nudged.code()).isEqualTo(Failure.Code.CONFLICT);
      return false;
    } finally {
      replica.hangUp();
    }
  }

  private ModelReplica open() {
    raiseLevel();
    moves = new MoveRig(rig);
    rig.run(database, fill(ROWS));
    return new ModelReplica(this, database, 1);
  }

  private void disturb(Random random) {
    switch (random.nextInt(40)) {
      case 0 -> {
        int other = HostRig.SHARD + HostRig.OTHER_SHARD - database.getRoute().getShard();
        database = moves.move(database, other);
      }
      case 1 -> world.runFor(HostRig.HISTORY.dividedBy(2));
      case 2 -> rig.run(database, "DELETE FROM t WHERE rowid > " + ROWS, "VACUUM");
      case 3, 4 -> rig.run(database, fill(10));
      case 5, 6, 7, 8 -> {}
      default -> edit(random.nextInt(ROWS), 1 + random.nextInt(1 + random.nextInt(ROWS)));
    }
  }

  private void edit(int after, int rows) {
    rig.run(
        database,
        "UPDATE t SET v = printf('%%4000d', %d) WHERE rowid BETWEEN %d AND %d"
            .formatted(++edits, after + 1, after + rows));
  }
}
