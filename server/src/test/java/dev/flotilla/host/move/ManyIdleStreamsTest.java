package dev.flotilla.host.move;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.host.HostRig;
import dev.flotilla.host.MoveRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.shard.Query;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** More idle streams than one message takes, when their database gets another leader. */
class ManyIdleStreamsTest extends OneDatabase {
  @Override
  protected long objectMemoryBytes() {
    return 256 << 20;
  }

  @Test
  void plainOnesDoNotHoldAMoveOff() {
    String first = rig.run(rig.open(database, fill(3))).getBaton();
    for (int i = 0; i < 17_000; i++) {
      rig.run(rig.open(database, "SELECT 1"));
    }

    Database moved = new MoveRig(rig).move(database, HostRig.OTHER_SHARD);

    Query.Builder next = rig.query(moved, "SELECT last_insert_rowid()").setBaton(first);
    assertThat(HostRig.number(rig.run(next))).isEqualTo(3);
  }

  @Test
  void allStoredSqlFollowsAMove() {
    List<String> batons = leaveStreamsWithStoredSql(10);

    assertStoredSqlRuns(new MoveRig(rig).move(database, HostRig.OTHER_SHARD), batons);
  }

  @Test
  void allStoredSqlFollowsAHandOver() {
    List<String> batons = leaveStreamsWithStoredSql(10);

    preferLeader("b", 2);
    world.runUntil(() -> rig.leads("b"));

    assertStoredSqlRuns(database, batons);
  }

  /** Leaves streams whose statement 1 is {@link #COUNT}, of a megabyte each. Gives their batons. */
  private List<String> leaveStreamsWithStoredSql(int count) {
    Query.Builder store = Query.newBuilder();
    store.addRequestsBuilder().getStoreSqlBuilder().setSqlId(1).setSql(COUNT);
    store.addRequestsBuilder().getStoreSqlBuilder().setSqlId(2).setSql("x".repeat(1_000_000));
    return Stream.generate(() -> rig.run(rig.open(database).mergeFrom(store.build())).getBaton())
        .limit(count)
        .toList();
  }

  private void assertStoredSqlRuns(Database at, List<String> batons) {
    for (String baton : batons) {
      Query.Builder next = rig.open(at).setBaton(baton);
      next.addRequestsBuilder().getExecuteBuilder().getStmtBuilder().setSqlId(1);
      assertThat(HostRig.number(rig.run(next))).isZero();
    }
  }
}
