package dev.flotilla.edge.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BudgetTest {
  private static final int MIB = 1 << 20;

  private final World world = new World(1, Topologies.of("edge"));
  private final Budget budget =
      new Budget(world.context("edge"), new Budget.Pool(world.context("edge")));

  @Test
  void answersThatGrowAsTheyAreEncodedStopLaterLargeOnesButNoSmallRequest() {
    List<CompletableFuture<Void>> answers =
        Stream.generate(() -> budget.encode(30 * MIB, () -> 180L * MIB).thenAccept(budget::hold))
            .limit(5)
            .toList();
    world.await(answers.getFirst());
    assertThat(world.awaitFailure(answers.get(1)).code()).isEqualTo(Code.OUTCOME_UNKNOWN);
    world.runUntil(() -> answers.stream().allMatch(CompletableFuture::isDone));
    assertThat(budget.heldBytes()).isEqualTo(2 * 180L * MIB);
    assertThat(world.await(budget.holding(1_000, () -> completedFuture("small"))))
        .isEqualTo("small");
  }
}
