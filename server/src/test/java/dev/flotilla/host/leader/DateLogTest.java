package dev.flotilla.host.leader;

import static dev.flotilla.host.HostRig.HISTORY;
import static dev.flotilla.host.HostRig.HOSTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.host.HostRig;
import dev.flotilla.host.MoveRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.wire.pages.DateAnchor;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What date anchors cost while the clocks are right. */
class DateLogTest extends OneDatabase {
  @Test
  void anIdleShardLogsNoAnchorOnceItsHistoryHasExpired() {
    world.runFor(HISTORY.multipliedBy(2));
    List<DateAnchor> before = anchorsAt("a");
    world.runFor(HISTORY);
    world.await(rig.handOver("a"));
    world.runFor(HISTORY);

    String leader = HOSTS.stream().filter(rig::leads).findAny().orElseThrow();
    assertThat(anchorsAt(leader)).isNotEmpty().isEqualTo(before);
  }

  @Test
  void commitsLogNoAnchors() {
    world.runUntil(() -> !anchorsAt("a").isEmpty());
    List<DateAnchor> before = anchorsAt("a");
    rig.run(database, INSERT);
    rig.run(database, INSERT);

    assertThat(anchorsAt("a")).isNotEmpty().isEqualTo(before);
  }

  @Test
  void historyExpiresThoughAllHostsRestartSeveralTimesInEachPeriod() {
    checkHistoryExpiresDespite(() -> HOSTS.forEach(host -> world.machine(host).restart()));
  }

  @Test
  void historyExpiresThoughItsDatabaseMovesSeveralTimesInEachPeriod() {
    MoveRig moves = new MoveRig(rig);
    checkHistoryExpiresDespite(() -> {
      boolean isHome = database.getRoute().getShard() == HostRig.SHARD;
      database = moves.move(database, isHome ? HostRig.OTHER_SHARD : HostRig.SHARD);
    });
  }

  private void checkHistoryExpiresDespite(Runnable event) {
    long floorMillis = rig.describe(database).getHistoryFromMillis();
    for (int i = 0; i < 3; i++) {
      world.runFor(Duration.ofSeconds(42));
      event.run();
    }
    world.runFor(Duration.ofSeconds(25));

    assertThat(rig.describe(database).getHistoryFromMillis()).isGreaterThan(floorMillis);
  }

  private List<DateAnchor> anchorsAt(String leader) {
    return List.copyOf(rig.summary(leader).getDateAnchorsList());
  }
}
