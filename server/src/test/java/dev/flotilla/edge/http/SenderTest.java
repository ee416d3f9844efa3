package dev.flotilla.edge.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.reflect.Reflection;
import dev.flotilla.edge.EdgeRig;
import dev.flotilla.edge.Wire;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.netty.NettyLoop;
import io.netty.channel.Channel;
import io.netty.channel.epoll.Epoll;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** A real socket, at an edge whose monotonic clock misses a suspension as the kernel's does. */
class SenderTest implements Service {
  private final EdgeRig rig = new EdgeRig();
  private final AtomicLong sleptMillis = new AtomicLong();
  private final CompletableFuture<Boolean> mayBegin = new CompletableFuture<>();

  @Test
  void aChangeThatLayUnreadDuringASuspensionNeedsItsClient() throws Exception {
    assumeTrue(Epoll.isAvailable());
    CompletableFuture<Void> asleep = new CompletableFuture<>();
    CompletableFuture<Void> awake = new CompletableFuture<>();
    try (NettyLoop loop = new NettyLoop(mayBegin::completeExceptionally)) {
      HttpServer server = CompletableFuture.supplyAsync(() -> serverOn(loop), loop).join();
      InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
      Channel listener =
          loop.listen(
                  anyPort,
                  null,
                  channel -> {
                    server.serve(channel);
                    asleep.complete(null);
                    awake.join();
                  })
              .sync()
              .channel();
      try (Socket client = new Socket()) {
        client.connect(listener.localAddress());
        asleep.get(60, SECONDS);
        client.getOutputStream().write(Wire.request("DELETE", "/app", "", "").getBytes(US_ASCII));
      } finally {
        sleptMillis.set(60_000);
        awake.complete(null);
      }

      assertThat(mayBegin.get(60, SECONDS)).isFalse();
    }
  }

  private HttpServer serverOn(NettyLoop real) {
    Loop sleeper =
        Reflection.newProxy(
            Loop.class,
            (_, method, arguments) ->
                method.getName().equals("wallMillis")
                    ? real.wallMillis() + sleptMillis.get()
                    : method.invoke(real, arguments));
    NodeContext context = rig.edge.context().on(sleeper, rig.world.random());
    return new HttpServer(context, this, new ConnectionLimit(context.metrics()));
  }

  @Override
  public Handler accept(RequestHead request) {
    return new Handler(
        Budget.SMALL_BYTES,
        () -> {
          Sender sender = request.sender();
          return sender
              .verify()
              .handle((_, refusal) -> {
                mayBegin.complete(refusal == null && sender.age().toSeconds() < 3);
                return Response.json("");
              });
        });
  }

  @Override
  public Budget budget() {
    return rig.api.budget();
  }
}
