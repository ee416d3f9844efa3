package dev.flotilla.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WindowTest {
  private static final int PARTS = 200;

  private final World world = new World(1, Topologies.of("a"));
  private final Loop loop;
  private final Window.Budget budget;
  private long linkFreeNanos;
  private int started;
  private int underWay;
  private int mostUnderWay;

  WindowTest() {
    world.boot(_ -> {});
    loop = world.context("a").loop();
    budget = new Window.Budget(loop, /* leastParts= */ 1);
  }

  @Test
  void itFillsALongLink() {
    world.await(transfer(/* sendingMillis= */ 4, /* roundTripMillis= */ 100));

    // One part at a time would take 21 s.
    assertThat(Duration.ofNanos(world.nanos())).isLessThan(Duration.ofSeconds(2));
    assertThat(started).isEqualTo(PARTS);
  }

  @Test
  void itBuildsNoQueueOnAShortOrNarrowLink() {
    world.await(transfer(/* sendingMillis= */ 40, /* roundTripMillis= */ 1));

    assertThat(mostUnderWay).isLessThanOrEqualTo(3);
  }

  @Test
  void manyTransfersShareOneBudgetAndGiveItBack() {
    world.await(Futures.all(Stream.generate(() -> transfer(0, 100)).limit(5).toList()));
    assertThat(mostUnderWay).isEqualTo(5 + 32);

    started = 0;
    mostUnderWay = 0;
    world.await(transfer(0, 100));
    assertThat(mostUnderWay).isEqualTo(16);
  }

  @Test
  void aFailureStopsItOnceThePartsUnderWayHaveEnded() {
    CompletableFuture<Void> transfer =
        budget
            .open()
            .whileTrue(
                () -> true,
                () -> {
                  if (started == 20) {
                    throw Code.BLOCKED.because("the disk is full");
                  }
                  return send(4, 100);
                });

    assertThat(world.awaitFailure(transfer).code()).isEqualTo(Code.BLOCKED);
    assertThat(mostUnderWay).isGreaterThan(4);
    assertThat(underWay).isZero();
  }

  private CompletableFuture<Void> transfer(int sendingMillis, int roundTripMillis) {
    return budget
        .open()
        .whileTrue(() -> started < PARTS, () -> send(sendingMillis, roundTripMillis));
  }

  private CompletableFuture<Void> send(int sendingMillis, int roundTripMillis) {
    started++;
    mostUnderWay = Math.max(mostUnderWay, ++underWay);
    linkFreeNanos = Math.max(linkFreeNanos, world.nanos()) + sendingMillis * 1_000_000L;
    Duration time = Duration.ofNanos(linkFreeNanos - world.nanos()).plusMillis(roundTripMillis);
    return Futures.delay(loop, time).thenRun(() -> underWay--);
  }
}
