package dev.flotilla.transport.socket;

import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.netty.DirectSocket;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Imitates distance on one machine, by holding back all that a socket receives for a fixed time.
 * The end of the connection is held back too. Bytes are delayed where they arrive, so that those on
 * their way still come when their sender is paused or killed.
 */
public final class DelayLine extends ChannelInboundHandlerAdapter {
  /** The socket is not read while this much is held. It is twice Linux's largest TCP window. */
  private static final long MAX_HELD_BYTES = 64 << 20;

  private record Arrival(long dueNanos, int bytes, Runnable delivery) {}

  private final Loop loop;
  private final Channel channel;
  private final Queue<Arrival> held = new ArrayDeque<>();
  private long heldBytes;
  private long delayNanos;
  private boolean isTimerSet;

  private DelayLine(Loop loop, Channel channel, Duration delay) {
    this.loop = loop;
    this.channel = channel;
    this.delayNanos = delay.toNanos();
  }

  /** Puts a line between the socket and all its handlers. */
  public static DelayLine install(Loop loop, Channel channel, Duration delay) {
    DelayLine line = new DelayLine(loop, channel, delay);
    // Netty would otherwise close the channel, and remove its handlers, with bytes still held.
    channel.config().setAutoClose(false).setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    channel.pipeline().addFirst(line);
    DirectSocket socket = DirectSocket.of(channel);
    if (socket != null) {
      socket.stopReading();
    }
    return line;
  }

  /**
   * Takes away the channel's line, which must be empty. Gives its delay, or zero if it has none.
   */
  public static Duration remove(Channel channel) {
    DelayLine line = channel.pipeline().get(DelayLine.class);
    if (line == null) {
      return Duration.ZERO;
    }
    channel.pipeline().remove(line);
    return Duration.ofNanos(line.delayNanos);
  }

  public void halve() {
    delayNanos /= 2;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    hold(
        ((ByteBuf) bytes).capacity(),
        () -> context.fireChannelRead(bytes).fireChannelReadComplete());
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    // The handlers hear of it once the bytes have been delivered.
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      hold(0, context::close);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    hold(
        0,
        () -> {
          if (channel.isOpen()) {
            context.fireExceptionCaught(cause);
          }
        });
  }

  /** This end has closed the channel. Its handlers get what is left, so that they release it. */
  @Override
  public void channelInactive(ChannelHandlerContext context) {
    while (!held.isEmpty()) {
      held.remove().delivery().run();
    }
    context.fireChannelInactive();
  }

  private void hold(int bytes, Runnable delivery) {
    held.add(new Arrival(loop.nanoTime() + delayNanos, bytes, delivery));
    heldBytes += bytes;
    awaitNext();
  }

  private void deliverDue() {
    long nowNanos = loop.nanoTime();
    while (!held.isEmpty() && held.element().dueNanos() - nowNanos <= 0) {
      Arrival due = held.remove();
      heldBytes -= due.bytes();
      due.delivery().run();
    }
    isTimerSet = false;
    awaitNext();
  }

  private void awaitNext() {
    if (channel.isOpen()) {
      channel.config().setAutoRead(heldBytes < MAX_HELD_BYTES);
    }
    if (!isTimerSet && !held.isEmpty()) {
      isTimerSet = true;
      loop.schedule(
          Duration.ofNanos(held.element().dueNanos() - loop.nanoTime()), this::deliverDue);
    }
  }
}
