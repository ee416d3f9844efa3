package dev.flotilla.faults;

import static dev.flotilla.check.history.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.check.history.RecordedCall;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CleanStopTest {
  @Test
  void onlyALongRequestAtItsOwnEdgeLetsAStopPassTwentySeconds() {
    assertThat(isTimely(20)).isTrue();
    assertThat(isTimely(21)).isFalse();
    assertThat(isTimely(31, call("a:1", 0, 30))).isTrue();
    assertThat(isTimely(31, call("b:1", 0, 30))).as("at another edge").isFalse();
    assertThat(isTimely(31, call("a:1", 0, 22))).as("long over").isFalse();
    assertThat(isTimely(31, call("a:1", 29, 30))).as("short").isFalse();
    assertThat(isTimely(31, call("a:1", 40, 70))).as("after the restart").isFalse();
  }

  private static boolean isTimely(int seconds, RecordedCall... calls) {
    return new CleanStop("a", "a:1", 0, seconds * SECOND).isTimely(Stream.of(calls));
  }

  private static RecordedCall call(String edge, int from, int to) {
    return new RecordedCall(edge, from * SECOND, to * SECOND, 200, "", "", "", false);
  }
}
