package dev.flotilla.runtime;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.netty.NettyLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BridgeTest {
  @AutoClose private final NettyLoop near = new NettyLoop("near", Throwable::printStackTrace);
  @AutoClose private final NettyLoop far = new NettyLoop("far", Throwable::printStackTrace);
  private final Bridge bridge = new Bridge(near, far);

  @Test
  void workRunsFarAndItsResultComesNear() {
    String threads =
        fromNear(() ->
            bridge.call(() -> completedFuture(thread())).thenApply(it -> it + " " + thread()));

    assertThat(threads).isEqualTo("far near");
  }

  @Test
  void callsKeepTheirOrderAcrossBatches() {
    List<Integer> sent = IntStream.range(0, 1_000).boxed().toList();
    List<Integer> arrived = new ArrayList<>();

    List<Integer> seen =
        fromNear(() -> {
          sent.forEach(number -> bridge.send(() -> arrived.add(number)));
          return bridge.call(() -> completedFuture(List.copyOf(arrived)));
        });

    assertThat(seen).isEqualTo(sent);
  }

  @Test
  void workThatThrowsFailsOnlyItsOwnCall() {
    Failure failure = Code.NOT_FOUND.because("gone");

    List<Object> outcomes =
        fromNear(() ->
            bridge
                .call(() -> {
                  throw failure;
                })
                .handle((_, thrown) -> Failure.of(thrown))
                .thenCombine(bridge.call(() -> completedFuture("fine")), List::of));

    assertThat(outcomes).containsExactly(failure, "fine");
  }

  private <T> T fromNear(Supplier<CompletableFuture<T>> work) {
    return supplyAsync(work, near).thenCompose(it -> it).join();
  }

  private static String thread() {
    return Thread.currentThread().getName();
  }
}
