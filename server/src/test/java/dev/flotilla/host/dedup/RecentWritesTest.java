package dev.flotilla.host.dedup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.wire.shard.Attempt;
import dev.flotilla.wire.shard.Receipt;
import dev.flotilla.wire.shard.Settlement;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RecentWritesTest {
  private final World world = new World(1, Topologies.of("host"));
  private final RecentWrites writes = new RecentWrites(world.context("host").loop(), Map.of());

  @Test
  void largeAnswersPushOutNoOtherReceipt() {
    world.runFor(Duration.ofSeconds(10));
    add(1, 1, 20);
    for (int number = 3; number < 200; number++) {
      add(1, number, 50_000);
    }

    assertThat(settle(1, 1).getApplied().getAnswer()).hasSize(20);
    assertThat(settle(1, 2).getNotAppliedWithinNanos())
        .isGreaterThan(Duration.ofSeconds(9).toNanos());
    assertThat(settle(1, 3).hasApplied()).isTrue();
    assertThat(settle(1, 199).getApplied().getAnswer()).hasSize(50_000);
  }

  @Test
  void whetherAReceiptMayHaveBeenDroppedDoesNotRestOnClocks() {
    add(1, 7, 20);
    for (int number = 1; number < 10_000; number++) {
      add(2, number, 400);
    }
    world.runFor(Duration.ofSeconds(10));

    assertThat(settle(1, 7).hasApplied()).isFalse();
    assertThat(settle(1, 7).getNotAppliedWithinNanos()).isZero();
    assertThat(settle(1, 8).getNotAppliedWithinNanos()).isPositive();
  }

  @Test
  void aReceiptIsFoundThoughItCameAfterASearch() {
    add(1, 1, 20);
    assertThat(settle(1, 2).hasApplied()).isFalse();
    add(1, 2, 21);
    assertThat(settle(1, 2).getApplied().getAnswer()).hasSize(21);
  }

  @Test
  void eachAttemptGetsItsOwnLastReceiptAmongThoseWithTheSameHash() {
    for (int number = 1; number < 2_000; number++) {
      add(2_000 - number, number, 1);
      add(2_000 - number, number, number % 100);
    }

    for (int number = 1; number < 2_000; number += 7) {
      Receipt found = settle(2_000 - number, number).getApplied();
      assertThat(found.getAttempt()).isEqualTo(attempt(2_000 - number, number));
      assertThat(found.getAnswer()).hasSize(number % 100);
    }
    assertThat(settle(-1, 2_001).hasApplied()).isFalse();
  }

  private void add(long edge, long number, int answerBytes) {
    writes.add(
        Receipt.newBuilder()
            .setAttempt(attempt(edge, number))
            .setAnswer(ByteString.copyFrom(new byte[answerBytes]))
            .build()
            .toByteString());
  }

  private Settlement settle(long edge, long number) {
    return writes.settle(attempt(edge, number));
  }

  private static Attempt attempt(long edge, long number) {
    return Attempt.newBuilder().setEdge(edge).setNumber(number).build();
  }
}
