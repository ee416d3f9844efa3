package dev.flotilla.runtime.netty;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.SqlThread;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultithreadEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The production loop: one Netty event loop, which also carries sockets. Each turn reads from the
 * sockets, runs tasks, and ends with the tasks of {@link #atEndOfTurn}.
 */
public final class NettyLoop implements Loop, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NettyLoop.class);

  /**
   * Time for the handshakes that have begun to end. It is shorter than a stopping edge's notice.
   */
  private static final Duration LAST_ACCEPT = Duration.ofMillis(500);

  /** A listener that is bound to a missing interface matches no new SYN, but keeps its queue. */
  private static final ChannelOption<Integer> SO_BINDTOIFINDEX =
      new IntegerUnixChannelOption("SO_BINDTOIFINDEX", /* level= */ 1, /* optname= */ 62);

  private static final int NO_SUCH_INTERFACE = Integer.MAX_VALUE;

  /** Tests of real processes turn it on. As a constant, it costs a compiled query nothing. */
  private static final boolean CHECKS_OWNER = Boolean.getBoolean("flotilla.checkOwners");

  private final IdleTime idle = new IdleTime();
  private final SingleThreadIoEventLoop eventLoop;
  private final Consumer<Throwable> halt;
  private volatile boolean isNodeBusy;

  /** {@code halt} stops the node. It is given whatever a task throws. */
  public NettyLoop(Consumer<Throwable> halt) {
    this("loop", halt);
  }

  public NettyLoop(String name, Consumer<Throwable> halt) {
    this.eventLoop =
        new BalancedEventLoop(
            task -> new FastThreadLocalThread(null, task, name, SqlThread.STACK_BYTES),
            WatchedSockets.newFactory(idle));
    this.halt = halt;
  }

  public EventLoop group() {
    return eventLoop;
  }

  /** How long it has had nothing to do since this was first asked. Any thread may ask. */
  public long idleNanos() {
    return idle.nanos();
  }

  @Override
  public boolean isNodeBusy() {
    return isNodeBusy;
  }

  /** For any thread. */
  public void setNodeBusy(boolean busy) {
    isNodeBusy = busy;
  }

  /** Accepts connections on this loop, under {@code tls} unless it is null. */
  public ChannelFuture listen(
      InetSocketAddress address, @Nullable SslContext tls, Consumer<Channel> serve) {
    return listen(address, tls, Map.of(this, serve));
  }

  /** Accepts connections on this loop, and deals them in turn to the loops of {@code servers}. */
  public ChannelFuture listen(
      InetSocketAddress address,
      @Nullable SslContext tls,
      Map<NettyLoop, Consumer<Channel>> servers) {
    Map<EventLoop, Consumer<Channel>> serve = new HashMap<>();
    servers.forEach((loop, server) -> serve.put(loop.eventLoop, server));
    return new ServerBootstrap()
        .group(eventLoop, groupOf(serve.keySet()))
        .channel(EpollServerSocketChannel.class)
        .option(ChannelOption.RECVBUF_ALLOCATOR, new BurstAccepts())
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                if (tls != null) {
                  channel.pipeline().addLast(tls.newHandler(channel.alloc()));
                }
                requireNonNull(serve.get(channel.eventLoop())).accept(channel);
              }
            })
        .bind(address);
  }

  private static EventLoopGroup groupOf(Set<EventLoop> loops) {
    Iterator<EventLoop> children = loops.iterator();
    return new MultithreadEventLoopGroup(loops.size(), (Executor) Runnable::run) {
      @Override
      protected EventLoop newChild(Executor unused, Object... arguments) {
        return children.next();
      }
    };
  }

  /**
   * Refuses new connections at once, and closes the listener after those under way are accepted.
   * Closing alone would reset them, though their clients may already have sent a request.
   */
  public void stopListening(Channel listener) {
    try {
      listener.config().setOption(SO_BINDTOIFINDEX, NO_SUCH_INTERFACE);
    } catch (ChannelException e) {
      LOG.warn("This kernel cannot refuse new connections early, so a few may be reset", e);
    }
    schedule(LAST_ACCEPT, listener::close);
  }

  /**
   * Takes a channel from the loop on which this is called. Then {@code onArrived} runs on this
   * loop, unless the channel has closed, and {@code onLost} runs on either.
   */
  public void adopt(Channel channel, Runnable onArrived, Runnable onLost) {
    channel
        .deregister()
        .addListener(_ -> {
          if (channel.isOpen()) {
            execute(() -> register(channel, onArrived, onLost));
          } else {
            runOrHalt(onLost);
          }
        });
  }

  private void register(Channel channel, Runnable onArrived, Runnable onLost) {
    eventLoop
        .register(channel)
        .addListener(done -> runOrHalt(done.isSuccess() && channel.isOpen() ? onArrived : onLost));
  }

  public Class<? extends SocketChannel> clientChannel() {
    return EpollSocketChannel.class;
  }

  @Override
  public void execute(Runnable task) {
    try {
      eventLoop.execute(() -> runOrHalt(task));
    } catch (RejectedExecutionException closed) {
      // Other threads go on for a moment while the node stops.
    }
  }

  @Override
  public void checkOwner() {
    if (CHECKS_OWNER && !eventLoop.inEventLoop()) {
      halt.accept(
          new IllegalStateException(
              "the thread " + Thread.currentThread().getName() + " touches another loop's state"));
    }
  }

  @Override
  public boolean checksOwner() {
    return CHECKS_OWNER;
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    Future<?> scheduled = eventLoop.schedule(() -> runOrHalt(task), delay.toNanos(), NANOSECONDS);
    return () -> scheduled.cancel(false);
  }

  @Override
  public Duration untilTick(Duration period) {
    return Ticks.until(nanoTime(), period);
  }

  @Override
  public void atEndOfTurn(Runnable task) {
    checkOwner();
    eventLoop.executeAfterEventLoopIteration(() -> runOrHalt(task));
  }

  @Override
  public void runOrHalt(Runnable task) {
    try {
      task.run();
    } catch (Throwable thrown) {
      halt.accept(thrown);
    }
  }

  /** Stops the node, for a caller that has caught what {@link #runOrHalt} would have. */
  public void halt(Throwable broken) {
    halt.accept(broken);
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
