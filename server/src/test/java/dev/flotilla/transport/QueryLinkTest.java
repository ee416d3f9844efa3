package dev.flotilla.transport;

import static dev.flotilla.transport.TestNode.ECHO;
import static dev.flotilla.transport.TestNode.HOLD;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.FleetLevel;
import dev.flotilla.runtime.Release;
import dev.flotilla.runtime.netty.NettyLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The connections of the loops beside a node's, on real sockets. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class QueryLinkTest {
  private static final int LEVEL = Release.THIS.oldestLevel();
  private static final Release NEXT = new Release("next", LEVEL, LEVEL + 1);
  private static final BytesValue SMALL = BytesValue.of(ByteString.copyFromUtf8("small"));

  private final List<End> ends = new ArrayList<>();

  @TempDir private Path certificates;

  /** A node. Each of its further loops echoes one method, and never answers another. */
  private final class End {
    final String name;
    final FleetLevel level;
    final TestNode node;
    final List<Side> sides = new ArrayList<>();

    End(String name, int loops, int current, Identity.Tls tls) {
      this.name = name;
      this.level = new FleetLevel(NEXT, current, _ -> {});
      this.node = new TestNode(new Identity(name, "secret", tls), level, 0, Map.of());
      for (int i = 0; i < loops; i++) {
        sides.add(new Side(this));
      }
      for (End other : ends) {
        node.loop.execute(() -> node.network.admit(other.name, other.node.address));
        other.node.loop.execute(() -> other.node.network.admit(name, node.address));
      }
      ends.add(this);
    }

    End(String name, int loops) {
      this(name, loops, LEVEL, null);
    }

    Side side() {
      return sides.getFirst();
    }

    int links() {
      return (int) node.metrics.get("flotilla.transport.query.links").gauge().value();
    }
  }

  private static final class Side {
    final NettyLoop loop;
    final LoopNetwork network;
    final List<Integer> levelsAtEchoes = new CopyOnWriteArrayList<>();
    final BlockingQueue<Long> held = new LinkedBlockingQueue<>();

    Side(End end) {
      loop = new NettyLoop("side", end.node.halts::add);
      network = end.node.onLoop(() -> end.node.network.openOn(loop));
      on(() -> {
        network.serveFlat(
            ECHO,
            (_, request, replies, tag) -> {
              assertThat(loop.group().inEventLoop()).isTrue();
              levelsAtEchoes.add(end.level.get());
              replies.answer(tag, Network.NOBODY, "", request);
            });
        network.serveFlat(HOLD, (_, _, _, tag) -> held.add(tag));
        return true;
      });
    }

    <T> T on(Supplier<T> work) {
      return CompletableFuture.supplyAsync(work, loop).join();
    }

    boolean isOpen(End peer) {
      return on(() -> network.isOpen(peer.name));
    }

    /** It first asks until it has a connection. */
    CompletableFuture<BytesValue> call(End peer, Method<?, BytesValue> method, BytesValue request) {
      TypedCall<BytesValue> call =
          new TypedCall<>(method, request, loop.nanoTime() + Duration.ofHours(1).toNanos());
      await(() ->
          on(() -> {
            boolean isOpen = network.isOpen(peer.name);
            if (isOpen) {
              network.call(peer.name, call);
            }
            return isOpen;
          }));
      return call.result;
    }
  }

  @AfterEach
  void close() {
    for (End end : ends) {
      end.sides.forEach(side -> side.loop.close());
      end.node.close();
      assertThat(end.node.halts).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "true, 20"})
  void bothEndsCallOnOneConnection(boolean usesTls, int addedMillis) throws IOException {
    End a = new End("a", 1, LEVEL, usesTls ? TlsTest.issue("a", certificates) : null);
    End b = new End("b", 1, LEVEL, usesTls ? TlsTest.issue("b", certificates) : null);
    a.node.loop.execute(() -> a.node.network.addRoundTrip("b", Duration.ofMillis(addedMillis)));
    b.node.loop.execute(() -> b.node.network.addRoundTrip("a", Duration.ofMillis(addedMillis)));
    BytesValue large = BytesValue.of(ByteString.copyFromUtf8("large".repeat(1 << 20)));

    assertThat(a.side().call(b, ECHO, SMALL).join()).isEqualTo(SMALL);
    assertThat(b.side().call(a, ECHO, SMALL).join()).isEqualTo(SMALL);
    long startNanos = System.nanoTime();
    a.side().call(b, ECHO, SMALL).join();
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofMillis(addedMillis));
    var there = a.side().call(b, ECHO, large);
    var back = b.side().call(a, ECHO, large);

    assertThat(there.join().equals(large) && back.join().equals(large)).isTrue();
    assertThat(a.side().levelsAtEchoes).hasSize(2);
    assertThat(b.side().levelsAtEchoes).hasSize(3);
    assertThat(a.links()).isOne();
  }

  @Test
  void eachOfThePeersLoopsGetsOne() {
    End a = new End("a", 3);
    End b = new End("b", 3);

    a.sides.forEach(side -> side.call(b, ECHO, SMALL).join());

    assertThat(b.sides).allMatch(side -> side.levelsAtEchoes.size() == 1);
  }

  @Test
  void aLoopDialsOnlySoManyPeers() throws InterruptedException {
    End a = new End("a", 1);
    List<End> peers =
        IntStream.rangeClosed(0, NettyLoopNetwork.MAX_DIALLED)
            .mapToObj(i -> new End("peer-" + i, 0))
            .toList();
    Supplier<Long> countOpen = () -> peers.stream().filter(a.side()::isOpen).count();
    await(() -> countOpen.get() >= NettyLoopNetwork.MAX_DIALLED);

    for (int i = 0; i < 30; i++) {
      assertThat(countOpen.get()).isLessThanOrEqualTo(NettyLoopNetwork.MAX_DIALLED);
      Thread.sleep(50);
    }
  }

  @Test
  void aPeerWithNoFurtherLoopAnswersOnItsOwn() {
    End a = new End("a", 1);
    End b = new End("b", 0);

    assertThat(a.side().call(b, ECHO, SMALL).join()).isEqualTo(SMALL);
  }

  @Test
  void aPeerThatIsSeldomNeededIsNotDialled() throws InterruptedException {
    End a = new End("a", 1);
    End b = new End("b", 1);
    a.node.call("b", ECHO, SMALL).join();
    for (int i = 1; i < NettyLoopNetwork.DEMAND; i++) {
      assertThat(a.side().isOpen(b)).isFalse();
    }
    Thread.sleep(200);

    assertThat(a.links()).isZero();
  }

  @Test
  void aLevelArrivesBeforeTheNextCall() {
    End a = new End("a", 1);
    End b = new End("b", 1);
    a.side().call(b, ECHO, SMALL).join();

    // The node's own connections cannot tell it first, because its loop is held up.
    CountDownLatch hasCalled = new CountDownLatch(1);
    a.node.loop.execute(() -> {
      a.level.raise(LEVEL + 1);
      Uninterruptibles.awaitUninterruptibly(hasCalled);
    });
    await(() -> a.level.get() > LEVEL);
    a.side().call(b, ECHO, SMALL).whenComplete((_, _) -> hasCalled.countDown()).join();

    assertThat(b.side().levelsAtEchoes).containsExactly(LEVEL, LEVEL + 1);
  }

  @Test
  void aLongCallIsNoSilence() throws InterruptedException {
    End a = new End("a", 1);
    End b = new End("b", 1);
    var call = a.side().call(b, HOLD, SMALL);
    Thread.sleep(2_000);

    assertThat(call).isNotDone();
  }

  @Test
  void callsFailIfThePeersNodeLoopHangsThoughItsOtherLoopsAnswer() throws InterruptedException {
    End a = new End("a", 1);
    End b = new End("b", 1);
    var call = a.side().call(b, HOLD, SMALL);
    b.side().held.take();

    b.node.pause();
    assertThat(failureOf(call).code()).isEqualTo(Code.OUTCOME_UNKNOWN);
    assertThat(a.side().isOpen(b)).isFalse();
    b.node.resume();

    assertThat(a.side().call(b, ECHO, SMALL).join()).isEqualTo(SMALL);
    assertThat(a.links()).isOne();
  }

  @Test
  void callsFailIfThePeersLoopHangsAndOthersTakeTheNodesConnection() {
    End a = new End("a", 1);
    End b = new End("b", 1);
    a.side().call(b, ECHO, SMALL).join();
    CountDownLatch resumed = new CountDownLatch(1);
    CountDownLatch paused = new CountDownLatch(1);
    b.side()
        .loop
        .execute(() -> {
          paused.countDown();
          Uninterruptibles.awaitUninterruptibly(resumed);
        });
    Uninterruptibles.awaitUninterruptibly(paused);

    try {
      assertThat(failureOf(a.side().call(b, ECHO, SMALL))).hasMessageContaining("silent");
      assertThat(a.side().isOpen(b)).isFalse();
      assertThat(a.node.call("b", ECHO, SMALL).join()).isEqualTo(SMALL);
    } finally {
      resumed.countDown();
    }
    assertThat(a.side().call(b, ECHO, SMALL).join()).isEqualTo(SMALL);
  }

  @Test
  void aNodeThatLeavesTheFleetLosesItsConnections() throws InterruptedException {
    End a = new End("a", 1);
    End b = new End("b", 1);
    var call = a.side().call(b, HOLD, SMALL);
    b.side().held.take();

    b.node.loop.execute(() -> b.node.network.dismiss("a"));

    assertThat(failureOf(call).code()).isEqualTo(Code.OUTCOME_UNKNOWN);
    await(() -> a.links() + b.links() == 0);
  }

  @Test
  void anIdleConnectionIsClosedAndDialledAgainWhenItIsNeeded() {
    End a = new End("a", 1);
    End b = new End("b", 1);
    a.side().call(b, ECHO, SMALL).join();

    await(() -> a.links() + b.links() == 0);

    assertThat(a.side().call(b, ECHO, SMALL).join()).isEqualTo(SMALL);
  }

  private static Failure failureOf(CompletableFuture<?> call) {
    return (Failure) call.handle((_, thrown) -> thrown).join();
  }

  private static void await(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
    }
  }
}
