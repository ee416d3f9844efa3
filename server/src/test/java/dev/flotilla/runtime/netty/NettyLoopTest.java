package dev.flotilla.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NettyLoopTest {
  private final BlockingQueue<Throwable> halts = new LinkedBlockingQueue<>();
  @AutoClose private final NettyLoop loop = new NettyLoop(halts::add);

  @Test
  void anyKindOfTaskThatThrowsHaltsTheNode() throws InterruptedException {
    RuntimeException broken = new IllegalStateException("broken invariant");
    Runnable task =
        () -> {
          throw broken;
        };

    loop.execute(task);
    loop.schedule(Duration.ofMillis(1), task);
    loop.execute(() -> loop.atEndOfTurn(task));

    assertThat(List.of(halts.take(), halts.take(), halts.take())).containsOnly(broken);
  }

  @Test
  void connectionsThatArriveDuringOneTurnAreAcceptedInTheNext() throws IOException {
    List<Channel> accepted = new ArrayList<>();
    CompletableFuture<Integer> inOneTurn = new CompletableFuture<>();
    Consumer<Channel> serve =
        channel -> {
          accepted.add(channel);
          loop.atEndOfTurn(() -> inOneTurn.complete(accepted.size()));
        };
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    Channel listener = loop.listen(anyPort, null, serve).syncUninterruptibly().channel();
    CompletableFuture<Void> busy = new CompletableFuture<>();
    CompletableFuture<Void> connected = new CompletableFuture<>();
    loop.execute(() -> {
      busy.complete(null);
      connected.join();
    });

    busy.join();
    for (int i = 0; i < 10; i++) {
      SocketChannel.open(listener.localAddress()).close();
    }
    connected.complete(null);

    assertThat(inOneTurn.join()).isEqualTo(10);
  }

  @Test
  void stoppedListenerRefusesNewConnectionsButServesThoseInItsQueue() throws IOException {
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    Consumer<Channel> greet = channel -> channel.writeAndFlush(Unpooled.copyInt(1));
    Channel listener = loop.listen(anyPort, null, greet).syncUninterruptibly().channel();
    CompletableFuture<Void> busy = new CompletableFuture<>();
    CompletableFuture<Void> released = new CompletableFuture<>();
    loop.execute(() -> {
      busy.complete(null);
      released.join();
    });

    busy.join();
    try (SocketChannel queued = SocketChannel.open(listener.localAddress())) {
      loop.stopListening(listener);
      assertThatExceptionOfType(ConnectException.class)
          .isThrownBy(() -> SocketChannel.open(listener.localAddress()).close());
      released.complete(null);

      assertThat(queued.read(ByteBuffer.allocate(Integer.BYTES))).isEqualTo(Integer.BYTES);
      listener.closeFuture().syncUninterruptibly();
    } finally {
      released.complete(null);
    }
  }

  @Test
  void cancelledTimerDoesNotRun() {
    List<String> ran = new ArrayList<>();
    CompletableFuture<Void> done = new CompletableFuture<>();

    loop.execute(() -> {
      loop.schedule(Duration.ofMillis(1), () -> ran.add("cancelled")).cancel();
      loop.schedule(Duration.ofMillis(2), () -> ran.add("kept"));
      loop.schedule(Duration.ofMillis(3), () -> done.complete(null));
    });

    done.join();
    assertThat(ran).containsExactly("kept");
  }
}
