package dev.flotilla.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.wire.status.NodeStatus;
import dev.flotilla.wire.transport.Hello;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class TwinsTest {
  private long nanos;
  private final Twins twins = new Twins(() -> nanos);

  @Test
  void restartsAreNoTwins() {
    dial(1, 1, 2, 3, 3);

    assertThat(stuck()).isEmpty();
  }

  @Test
  void aProcessThatDialsAfterItsSuccessorIsNamedUntilThatStops() {
    dial(1, 2, 2, 1);
    assertThat(stuck())
        .singleElement()
        .asString()
        .contains("a runs twice", "10.0.0.1 and 10.0.0.2");

    nanos += Duration.ofSeconds(31).toNanos();
    assertThat(stuck()).isEmpty();
  }

  private void dial(long... processes) {
    for (long process : processes) {
      twins.onDialled(
          Hello.newBuilder().setFrom("a").setProcess(process).build(), "10.0.0." + process);
    }
  }

  private List<String> stuck() {
    NodeStatus.Builder status = NodeStatus.newBuilder();
    twins.describe(status);
    return status.getStuckList();
  }
}
