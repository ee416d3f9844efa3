package dev.flotilla.runtime.netty;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.ThreadFactory;

/**
 * An event loop on which neither sockets nor tasks can starve the other. Tasks get a millisecond of
 * a turn, since with Netty's default they could keep heartbeats unread for a second. But busy
 * sockets make tasks faster than that runs them, and timers wait in the same queue. So tasks that
 * were left over get as long as the sockets took.
 */
final class BalancedEventLoop extends SingleThreadIoEventLoop {
  private static final long TASK_QUANTUM_MILLIS = 1;

  private long socketsNanos;

  BalancedEventLoop(ThreadFactory threads, IoHandlerFactory sockets) {
    super(
        /* parent= */ null,
        threads,
        sockets,
        /* maxPendingTasks= */ Integer.MAX_VALUE,
        RejectedExecutionHandlers.reject(),
        TASK_QUANTUM_MILLIS);
  }

  @Override
  protected int runIo() {
    // With tasks waiting, the loop does not sleep, so all of this time is work.
    boolean hasBacklog = hasTasks();
    long startNanos = hasBacklog ? ticker().nanoTime() : 0;
    int handled = super.runIo();
    socketsNanos = hasBacklog ? ticker().nanoTime() - startNanos : 0;
    return handled;
  }

  @Override
  protected boolean runAllTasks(long quantumNanos) {
    return super.runAllTasks(Math.max(quantumNanos, socketsNanos));
  }
}
