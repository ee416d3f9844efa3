package dev.flotilla.object;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.object.RequestState.Dropped;
import dev.flotilla.object.RequestState.Ended;
import dev.flotilla.object.RequestState.Finished;
import dev.flotilla.object.RequestState.OnWorker;
import dev.flotilla.object.RequestState.Parked;
import dev.flotilla.object.RequestState.Ready;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestStateTest {
  private static final List<RequestState> STATES =
      List.of(
          new Ready(),
          new OnWorker(1),
          new Parked(0),
          new Finished(0, false, null),
          new Dropped(),
          new Ended());

  @Test
  void allowsOnlyTheMovesThatItDocuments() {
    assertThat(STATES).hasSize(RequestState.class.getPermittedSubclasses().length);
    assertThat(STATES.stream().map(RequestStateTest::movesFrom))
        .containsExactly(
            "Ready: OnWorker Parked Finished Dropped Ended",
            "OnWorker: Ready Ended",
            "Parked: Ready OnWorker Dropped Ended",
            "Finished: Ended",
            "Dropped: Ended",
            "Ended: ");
  }

  private static String movesFrom(RequestState last) {
    return STATES.stream()
        .filter(next -> next.mayFollow(last))
        .map(next -> next.getClass().getSimpleName())
        .collect(joining(" ", last.getClass().getSimpleName() + ": ", ""));
  }
}
