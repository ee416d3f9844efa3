package dev.flotilla.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.BytesValue;
import dev.flotilla.fleet.Limits;
import dev.flotilla.limits.HeapPool;
import dev.flotilla.runtime.FleetLevel;
import dev.flotilla.runtime.Release;
import dev.flotilla.runtime.netty.NettyLoop;
import dev.flotilla.transport.Method.Lane;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;

/** A real loop and network, which echoes one method and leaves another for the test to answer. */
final class TestNode implements AutoCloseable {
  static final int MAX_MESSAGE_BYTES = 40 << 20;
  static final Method<BytesValue, BytesValue> ECHO = method(1, Lane.REQUEST);
  static final Method<BytesValue, BytesValue> HOLD = method(2, Lane.REQUEST);
  static final Method<BytesValue, BytesValue> NOTE = method(3, Lane.URGENT);

  final List<Throwable> halts = new CopyOnWriteArrayList<>();
  final BlockingQueue<CompletableFuture<BytesValue>> held = new LinkedBlockingQueue<>();
  final BlockingQueue<String> notes = new LinkedBlockingQueue<>();
  final NettyLoop loop = new NettyLoop(halts::add);
  final SimpleMeterRegistry metrics = new SimpleMeterRegistry();
  final HeapPool heap = Limits.DEFAULT.newHeapPool();
  final NettyNetwork network;
  final InetSocketAddress address;
  private final CountDownLatch resumed = new CountDownLatch(1);

  TestNode(Identity identity, int port, Map<String, InetSocketAddress> peers) {
    this(identity, FleetLevel.inMemory(Release.THIS), port, peers);
  }

  TestNode(Identity identity, FleetLevel level, int port, Map<String, InetSocketAddress> peers) {
    network = new NettyNetwork(loop, identity, level, MAX_MESSAGE_BYTES, heap, metrics);
    loop.execute(() -> peers.forEach(network::admit));
    network.serve(ECHO, (_, request) -> completedFuture(request));
    network.serve(
        HOLD,
        (_, _) -> {
          CompletableFuture<BytesValue> answer = new CompletableFuture<>();
          held.add(answer);
          return answer;
        });
    network.listen(NOTE, (from, note) -> notes.add(from + ": " + note.getValue().toStringUtf8()));
    address =
        (InetSocketAddress)
            network
                .bind(new InetSocketAddress("127.0.0.1", port))
                .syncUninterruptibly()
                .channel()
                .localAddress();
  }

  static Method<BytesValue, BytesValue> method(int number, Lane lane) {
    return new Method<>(number, "test." + number, lane, BytesValue.parser(), BytesValue.parser());
  }

  CompletableFuture<BytesValue> call(
      String node, Method<BytesValue, BytesValue> method, BytesValue request) {
    return onLoop(() -> network.call(node, method, request, Duration.ofHours(1)));
  }

  <T> T onLoop(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, loop).join();
  }

  /** Stops the loop as SIGSTOP would: the kernel still takes connections and bytes. */
  void pause() {
    CountDownLatch paused = new CountDownLatch(1);
    loop.execute(() -> {
      paused.countDown();
      Uninterruptibles.awaitUninterruptibly(resumed);
    });
    Uninterruptibles.awaitUninterruptibly(paused);
  }

  void resume() {
    resumed.countDown();
  }

  @Override
  public void close() {
    resume();
    loop.close();
  }
}
