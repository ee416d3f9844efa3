package dev.flotilla.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.wire.copy.TakeSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommitTimeTest extends OneDatabase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSlowLeaderKeepsItsPeersPaceBetweenPolls(boolean oneIsSilent) {
    world.machine("a").jumpWallClock(Duration.ofSeconds(-30));
    world.runFor(Duration.ofSeconds(40));
    if (oneIsSilent) {
      world.machine("c").crash();
    }
    List<Long> times = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      world.runFor(Duration.ofMillis(50));
      times.add(world.context("b").loop().wallMillis());
      world.runFor(Duration.ofMillis(50));
      rig.run(database, INSERT);
    }

    for (int i = 1; i < times.size(); i++) {
      var take = TakeSnapshot.newBuilder().setAtMillis(times.get(i));
      assertThat(rig.number(rig.branch(world.await(rig.snapshot(database, take))), COUNT))
          .isEqualTo(i);
    }
  }
}
