package dev.flotilla.runtime.netty;

import static dev.flotilla.runtime.netty.LoopBalance.WINDOW_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.runtime.netty.LoopBalance.Member;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LoopBalanceTest {
  private final long[] idleNanos = new long[3];
  private final LoopBalance<Integer> balance =
      new LoopBalance<>(0, List.of(0, 1, 2), loop -> idleNanos[loop], 0);

  @Test
  void aFullLoopSendsPartOfItsConnectionsToTheIdlest() {
    assertThat(movesAfter(40, 1, 0.8, 0.5)).containsExactly(2, 2, 2, 2, 2);
  }

  @Test
  void loopsThatAreAboutAsBusyKeepTheirs() {
    assertThat(movesAfter(400, 0.9, 0.85, 1)).isEmpty();
  }

  @Test
  void aLoopThatIsMostlyIdleKeepsItsOwn() {
    assertThat(movesAfter(400, 0.3, 0, 0)).isEmpty();
  }

  @Test
  void oneBusyConnectionIsNotPassedAround() {
    assertThat(movesAfter(1, 1, 0, 0)).isEmpty();
  }

  /** Where the first loop's connections go, after a window in which each was answered often. */
  private List<Integer> movesAfter(int count, double... busy) {
    List<Member> connections = Stream.generate(Member::new).limit(count).toList();
    for (int i = 0; i < 10; i++) {
      connections.forEach(it -> assertThat(balance.onAnswered(it, 1)).isNull());
    }
    for (int loop = 0; loop < busy.length; loop++) {
      idleNanos[loop] = (long) (WINDOW_NANOS * (1 - busy[loop]));
    }
    return connections.stream()
        .map(it -> balance.onAnswered(it, WINDOW_NANOS))
        .filter(Objects::nonNull)
        .toList();
  }
}
