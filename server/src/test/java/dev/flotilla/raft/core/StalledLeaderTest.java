package dev.flotilla.raft.core;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.flotilla.raft.Rig;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node a gives up shards whose home it is. */
final class StalledLeaderTest {
  private final Rig rig = new Rig(1, Tuning.DEFAULT, "a", "b", "c");

  @Test
  void itLeadsAgainSoonAfterOneStallOfItsDiskAndLaterAfterTheNext() {
    rig.found(Rig.SHARD, "a", "b", "c");
    rig.runSeconds(1);

    assertThat(secondsAwayAfterStall()).isBetween(15, 30);
    assertThat(secondsAwayAfterStall()).isBetween(30, 40);
    assertThat(secondsAwayAfterStall()).isBetween(90, 100);
    rig.runSeconds(600);
    assertThat(secondsAwayAfterStall()).isBetween(15, 30);
  }

  @Test
  void theFollowersShareWhatItHandsOver() {
    IntStream.range(0, 4).forEach(i -> rig.found(Rig.SHARD + i, "a", "b", "c"));
    rig.runSeconds(2);

    var _ = rig.driver("a").handOver();
    rig.runSeconds(1);

    assertThat(IntStream.range(0, 4).mapToObj(i -> rig.leader(Rig.SHARD + i).orElseThrow()))
        .containsExactlyInAnyOrder("b", "b", "c", "c");
  }

  private int secondsAwayAfterStall() {
    ByteString large = ByteString.copyFrom(new byte[1 << 20]);
    rig.machine("a").disk().setSyncTime(ofSeconds(6));
    for (int i = 0; i < 100 && isLeading(); i++) {
      rig.tally("a").write(large);
      rig.world.runFor(ofMillis(50));
    }
    rig.machine("a").disk().setSyncTime(ofMillis(1));
    int seconds = 0;
    for (; seconds < 400 && !isLeading(); seconds++) {
      rig.runSeconds(1);
    }
    return seconds;
  }

  private boolean isLeading() {
    return rig.leader(Rig.SHARD).filter("a"::equals).isPresent();
  }
}
