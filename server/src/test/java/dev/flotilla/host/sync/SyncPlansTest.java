package dev.flotilla.host.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import dev.flotilla.host.HostRig;
import dev.flotilla.host.MoveRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.transport.Method;
import dev.flotilla.wire.catalog.Database;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a leader sends libSQL replicas. Each sync also checks the replica's pages. */
class SyncPlansTest extends OneDatabase implements ModelReplica.Leaders {
  private static final String TOUCH =
      "UPDATE t SET v = printf('%.*c', 4000, char(97 + (unicode(v) + 1) % 26)) WHERE rowid = 1";

  @Override
  public <Q extends MessageLite, A extends MessageLite> A call(
      int shard, Method<Q, A> method, Q request) {
    return world.await(rig.call(shard, method, request));
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 400})
  void aSmallWriteSendsItsPageAndTheHeader(int rows) {
    rig.run(database, fill(rows));
    database = rig.branch(rig.snapshot(database));
    ModelReplica replica = new ModelReplica(this, database, 1);
    assertThat(replica.sync(database)).isZero();
    rig.run(database, TOUCH);

    assertThat(replica.sync(database)).isEqualTo(2);
  }

  @Test
  void anEarlierReplicaIsMarkedReadOnlyWithOnePageThoughNothingHasChanged() {
    rig.run(database, fill(20));
    ModelReplica resting = new ModelReplica(this, database, 100);
    ModelReplica unanswered = new ModelReplica(this, database, 200);
    assertThat(resting.sync(database)).isZero();
    assertThat(resting.isReadOnly()).isFalse();
    raiseLevel();

    assertThat(resting.sync(database)).isEqualTo(1);
    assertThat(resting.isReadOnly()).isTrue();
    assertThat(resting.sync(database)).isZero();
    assertThat(new ModelReplica(this, database, 300).isReadOnly()).isTrue();
    unanswered.loseAnswer(database);
    assertThat(unanswered.sync(database)).isEqualTo(1);
    assertThat(unanswered.isReadOnly()).isTrue();
  }

  /** The replica may have stored it, and then compares the two. */
  @Test
  void aStepFromBeforeThatIsRepeatedAsItWas() {
    rig.run(database, fill(20));
    ModelReplica replica = new ModelReplica(this, database, 1);
    rig.run(database, TOUCH);
    replica.share().sync(database);
    assertThat(replica.isReadOnly()).isFalse();
    raiseLevel();

    assertThat(replica.sync(database)).isEqualTo(2 + 1);
    assertThat(replica.isReadOnly()).isTrue();
  }

  @Test
  void aReplicaWhoseHistoryHasExpiredGetsEveryPageOnce() {
    rig.run(database, fill(20));
    ModelReplica replica = new ModelReplica(this, database, 1);
    rig.run(database, TOUCH);
    replica.loseAnswer(database);
    rig.run(database, TOUCH);
    world.runFor(HostRig.HISTORY.multipliedBy(2));

    assertThat(replica.sync(database)).isEqualTo(22);
    rig.run(database, TOUCH);
    assertThat(replica.sync(database)).isEqualTo(2);
  }

  @Test
  void aBusyReplicaDoesNotDisplaceOneThatRestsInItsSlot() {
    rig.run(database, fill(20));
    ModelReplica resting = new ModelReplica(this, database, 100);
    ModelReplica busy = new ModelReplica(this, database, 200);
    for (int i = 0; i < 100; i++) {
      rig.run(database, TOUCH);
      busy.sync(database);
    }

    assertThat(resting.sync(database)).isEqualTo(2);
  }

  @Test
  void aMoveInTheMiddleOfASyncCostsNoWholeDownload() {
    rig.run(database, fill(20));
    ModelReplica chasing = new ModelReplica(this, database, 100);
    ModelReplica unanswered = new ModelReplica(this, database, 200);
    do {
      rig.run(database, TOUCH);
    } while (chasing.ask(database) && !chasing.isInTransaction());
    unanswered.loseAnswer(database);
    database = new MoveRig(rig).move(database, HostRig.OTHER_SHARD);
    rig.run(database, TOUCH);

    assertThat(List.of(chasing.sync(database), unanswered.sync(database))).containsExactly(2, 4);
  }

  @Test
  void theStepsGoWithTheirDatabase() {
    new ModelReplica(this, database, 1).sync(database);
    assertThat(rig.keys("a", HostRig.SHARD, 'y')).isOne();
    rig.delete(database);

    assertThat(rig.keys("a", HostRig.SHARD, 'y')).isZero();
  }

  @Test
  void copiesThatAreAStepApartBothBecomeTheNextDatabase() {
    ModelReplica behind = new ModelReplica(this, database, 1);
    rig.run(database, INSERT);
    behind.sync(database);
    ModelReplica ahead = behind.copy();
    rig.run(database, INSERT);
    ahead.sync(database);
    Database next = rig.create();
    rig.run(next, "CREATE TABLE other(v)");

    assertThat(behind.sync(next)).isEqualTo(2);
    assertThat(ahead.sync(next)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void replicasStayRightWhateverHappensBetweenTheirSyncs(long seed) {
    Random random = new Random(seed);
    MoveRig moves = new MoveRig(rig);
    List<ModelReplica> replicas =
        Stream.of(1, 1_000, 1 << 30).map(it -> new ModelReplica(this, database, it)).toList();
    for (int step = 0; step < 300; step++) {
      ModelReplica replica = replicas.get(random.nextInt(1 + random.nextInt(replicas.size())));
      switch (random.nextInt(20)) {
        case 0 ->
            database =
                moves.move(
                    database, HostRig.SHARD + HostRig.OTHER_SHARD - database.getRoute().getShard());
        case 1 -> world.runFor(HostRig.HISTORY.dividedBy(2));
        case 2 -> rig.run(database, "DELETE FROM t WHERE rowid % 3", "VACUUM");
        case 3, 4 -> rig.run(database, "DELETE FROM t WHERE rowid % 2");
        case 5, 6 -> replica.loseAnswer(database);
        case 7, 8, 9, 10 -> rig.run(database, fill(1 + random.nextInt(60)));
        case 11, 12 -> rig.run(database, INSERT);
        default -> replica.sync(database);
      }
    }

    assertThat(replicas.getFirst().generation()).isGreaterThan(1);
  }
}
