package dev.flotilla.runtime;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The production loop: one Netty event loop, which also carries all of the node's sockets. Each
 * turn reads from the sockets, runs tasks, and ends with the tasks of {@link #atEndOfTurn}.
 */
public final class NettyLoop implements Loop, AutoCloseable {
  /** How long a turn runs tasks. With Netty's default, they could delay heartbeats by a second. */
  private static final long TASK_QUANTUM_MILLIS = 1;

  private static final Duration LAST_ACCEPT = Duration.ofMillis(200);

  private static final boolean EPOLL = Epoll.isAvailable();

  private final SingleThreadIoEventLoop eventLoop =
      new SingleThreadIoEventLoop(
          /* parent= */ null,
          new DefaultThreadFactory("loop"),
          EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory(),
          /* maxPendingTasks= */ Integer.MAX_VALUE,
          RejectedExecutionHandlers.reject(),
          TASK_QUANTUM_MILLIS);

  private final Consumer<Throwable> halt;

  /** {@code halt} stops the node. It is given whatever a task throws. */
  public NettyLoop(Consumer<Throwable> halt) {
    this.halt = halt;
  }

  public EventLoop group() {
    return eventLoop;
  }

  /** Accepts connections on this loop, under {@code tls} unless it is null. */
  public ChannelFuture listen(
      InetSocketAddress address, @Nullable SslContext tls, Consumer<Channel> serve) {
    return new ServerBootstrap()
        .group(eventLoop)
        .channel(EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
        .option(ChannelOption.RECVBUF_ALLOCATOR, EPOLL ? new BurstAccepts() : null)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                if (tls != null) {
                  channel.pipeline().addLast(tls.newHandler(channel.alloc()));
                }
                serve.accept(channel);
              }
            })
        .bind(address);
  }

  /**
   * Closes a listener just after it has accepted, or soon if nobody comes. The kernel resets the
   * connections that are still in its queue, whose clients may already have sent a request.
   */
  public void stopListening(Channel listener) {
    listener
        .pipeline()
        .addFirst(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelReadComplete(ChannelHandlerContext context) {
                context.close();
              }
            });
    schedule(LAST_ACCEPT, listener::close);
  }

  public Class<? extends SocketChannel> clientChannel() {
    return EPOLL ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  @Override
  public void execute(Runnable task) {
    eventLoop.execute(() -> runOrHalt(task));
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    Future<?> scheduled = eventLoop.schedule(() -> runOrHalt(task), delay.toNanos(), NANOSECONDS);
    return () -> scheduled.cancel(false);
  }

  /** Runs {@code task} after the rest of this turn's work, so that it can act on all of it. */
  public void atEndOfTurn(Runnable task) {
    eventLoop.executeAfterEventLoopIteration(() -> runOrHalt(task));
  }

  /** Runs {@code task} now. Channel handlers use it, because Netty would only log an exception. */
  public void runOrHalt(Runnable task) {
    try {
      task.run();
    } catch (Throwable thrown) {
      halt.accept(thrown);
    }
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  /** Closes every socket and ends the thread. */
  @Override
  public void close() {
    eventLoop.shutdownGracefully(0, 2, SECONDS).awaitUninterruptibly();
  }
}
