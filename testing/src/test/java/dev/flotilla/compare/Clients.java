package dev.flotilla.compare;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Streams;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** The threads that send queries and check their answers. */
final class Clients implements AutoCloseable {
  private final EventLoopGroup group;
  private final List<EventLoop> loops;
  private final int connections;
  private final int requestsPerSocket;

  /**
   * @param connections how many the threads may have open to one server, together
   * @param requestsPerSocket how many one WebSocket may have under way
   */
  Clients(int threads, int connections, int requestsPerSocket) {
    this.group =
        new MultiThreadIoEventLoopGroup(
            threads,
            new DefaultThreadFactory("compare", /* daemon= */ true),
            EpollIoHandler.newFactory());
    this.loops = Streams.stream(group).map(EventLoop.class::cast).toList();
    this.connections = connections;
    this.requestsPerSocket = requestsPerSocket;
  }

  List<EventLoop> loops() {
    return loops;
  }

  /** The loops in turn, for any {@code index}. */
  EventLoop loop(int index) {
    return loops.get(index % loops.size());
  }

  int connectionsPerLoop() {
    return Math.ceilDiv(connections, loops.size());
  }

  int requestsPerSocket() {
    return requestsPerSocket;
  }

  /** The index of the calling loop. Any other thread gets a random one. */
  int current() {
    for (int i = 0; i < loops.size(); i++) {
      if (loops.get(i).inEventLoop()) {
        return i;
      }
    }
    return ThreadLocalRandom.current().nextInt(loops.size());
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
  }
}
