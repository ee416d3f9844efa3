package dev.flotilla.edge.sync;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.runtime.Pieces;
import dev.flotilla.wire.sync.SyncPlan;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class WalFramesTest {
  @Test
  void itOwnsUpToThePlansOfAllItsSteps() {
    SyncPlan step =
        SyncPlan.newBuilder().addAllPages(IntStream.range(1, 10_001).boxed().toList()).build();
    Pieces unread =
        new Pieces() {
          @Override
          public boolean hasNext() {
            return true;
          }

          @Override
          public CompletableFuture<byte[]> next() {
            return new CompletableFuture<>();
          }
        };

    WalFrames frames = new WalFrames(step.toBuilder().addLater(step).build(), _ -> unread);

    assertThat(frames.keptBytes()).isGreaterThan(2 * 10_000 * Integer.BYTES);
  }
}
