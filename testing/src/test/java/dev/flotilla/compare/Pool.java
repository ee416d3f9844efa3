package dev.flotilla.compare;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * A bounded set of connections to one port, opened as they are needed. A request takes the first
 * that has least to do, so that the fewest stay warm. Any thread may send; the state is one loop's.
 *
 * @param <A> the answers, which the codec gives one for each request, in order
 */
final class Pool<A> {
  /**
   * @param connections the most that are open
   * @param depth the most requests in flight on each. Beyond both limits, requests wait here.
   */
  record Limits(int connections, int depth) {}

  private record Exchange<A>(Object request, CompletableFuture<A> answer) {}

  private final EventLoop loop;
  private final int port;
  private final Limits limits;
  private final Class<A> answerType;
  private final Consumer<ChannelPipeline> codec;
  private final List<Connection> connections = new ArrayList<>();
  private final Deque<Exchange<A>> waiting = new ArrayDeque<>();

  Pool(EventLoop loop, int port, Limits limits, Class<A> answer, Consumer<ChannelPipeline> codec) {
    this.loop = loop;
    this.port = port;
    this.limits = limits;
    this.answerType = answer;
    this.codec = codec;
  }

  /** The answer arrives on this pool's loop, and is released once its callbacks have run. */
  void send(Object request, CompletableFuture<A> answer) {
    if (!loop.inEventLoop()) {
      loop.execute(() -> send(request, answer));
      return;
    }
    waiting.add(new Exchange<>(request, answer));
    dispatch();
  }

  private void dispatch() {
    while (!waiting.isEmpty()) {
      Connection connection = leastBusy();
      if (connection.inFlight.size() == limits.depth()) {
        return;
      }
      connection.send(waiting.remove());
    }
  }

  private Connection leastBusy() {
    Connection best = null;
    for (Connection connection : connections) {
      if (connection.inFlight.isEmpty()) {
        return connection;
      }
      if (best == null || connection.inFlight.size() < best.inFlight.size()) {
        best = connection;
      }
    }
    if (best == null || connections.size() < limits.connections()) {
      best = new Connection();
      connections.add(best);
    }
    return best;
  }

  private final class Connection extends SimpleChannelInboundHandler<A> {
    private final Deque<CompletableFuture<A>> inFlight = new ArrayDeque<>();
    private final ChannelFuture connected;

    Connection() {
      super(answerType);
      connected =
          new Bootstrap()
              .group(loop)
              .channel(EpollSocketChannel.class)
              .handler(
                  new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                      codec.accept(channel.pipeline());
                      channel.pipeline().addLast(Connection.this);
                    }
                  })
              .connect(InetAddress.getLoopbackAddress(), port);
    }

    void send(Exchange<A> exchange) {
      inFlight.add(exchange.answer());
      connected.addListener(_ -> {
        if (connected.isSuccess()) {
          connected.channel().writeAndFlush(exchange.request());
        } else {
          fail(connected.cause());
        }
      });
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, A answer) {
      CompletableFuture<A> oldest = inFlight.remove();
      dispatch();
      oldest.complete(answer);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      fail(cause);
      context.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      fail(new IOException("port " + port + " closed a connection"));
    }

    private void fail(Throwable cause) {
      connections.remove(this);
      while (!inFlight.isEmpty()) {
        inFlight.remove().completeExceptionally(cause);
      }
      while (connections.isEmpty() && !waiting.isEmpty()) {
        waiting.remove().answer().completeExceptionally(cause);
      }
    }
  }
}
