package dev.flotilla.transport;

import static java.util.Comparator.comparingInt;

import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.NettyLoop;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.epoll.EpollChannelOption;
import java.time.Duration;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The sending half of a {@link Connection}. The frames written in one turn of the loop leave in one
 * system call. A large call or answer goes in parts, a part in each turn, and others pass it.
 */
final class FrameWriter {
  static final int PART_BYTES = 128 << 10;

  private static final int FIRST_BUFFER_BYTES = 8 << 10;

  private static final class Large {
    final byte kind;
    final long tag;
    final int method;
    final Buffer body;
    int sentBytes;

    Large(byte kind, long tag, int method, Buffer body) {
      this.kind = kind;
      this.tag = tag;
      this.method = method;
      this.body = body;
    }

    int leftBytes() {
      return body.size() - sentBytes;
    }
  }

  private final NettyLoop loop;
  private final Channel channel;
  private final Runnable flush = this::flush;

  /** The shortest goes first, so that few are ever half sent, for the peer to hold. */
  private final Queue<Large> large = new PriorityQueue<>(comparingInt(Large::leftBytes));

  private long largeBytes;
  private boolean sendingParts;
  private boolean callsMayPass;

  private @Nullable ByteBuf unflushed;
  private boolean flushScheduled;
  private long paceNanos;
  private long flushedNanos;

  FrameWriter(NettyLoop loop, Channel channel) {
    this.loop = loop;
    this.channel = channel;
  }

  void suit(Method.Lane lane) {
    paceNanos = lane.paceNanos();
    flushedNanos = loop.nanoTime() - paceNanos;
    callsMayPass = lane == Method.Lane.REQUEST;
    if (callsMayPass) {
      // Or a small frame would wait behind the megabytes of parts that the kernel had taken.
      channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, (long) PART_BYTES);
    }
  }

  /** It may {@link Buffer#take} the body. */
  void write(byte kind, long tag, int method, Buffer body) {
    boolean mayBePassed = kind == Connection.ANSWER || (kind == Connection.CALL && callsMayPass);
    if (body.size() > PART_BYTES && mayBePassed) {
      largeBytes += body.size();
      large.add(new Large(kind, tag, method, body.take()));
      if (!sendingParts) {
        sendingParts = true;
        loop.execute(this::sendPart);
      }
      return;
    }
    begin(kind, tag, method, body.size()).writeBytes(body.array(), 0, body.size());
    if (!flushScheduled) {
      flushScheduled = true;
      long waitNanos = paceNanos == 0 ? 0 : flushedNanos + paceNanos - loop.nanoTime();
      if (waitNanos > 0) {
        loop.schedule(Duration.ofNanos(waitNanos), flush);
      } else {
        loop.atEndOfTurn(flush);
      }
    }
  }

  /** The bytes that wait for room in the socket. */
  long backlogBytes() {
    ChannelOutboundBuffer backlog = channel.unsafe().outboundBuffer();
    return backlog == null ? 0 : backlog.totalPendingWriteBytes() + largeBytes;
  }

  void flush() {
    flushScheduled = false;
    flushedNanos = paceNanos == 0 ? 0 : loop.nanoTime();
    handOver();
    channel.flush();
  }

  /** Gives a buffer with room for the body. A full one goes to the socket, and is never copied. */
  private ByteBuf begin(byte kind, long tag, int method, int bodyBytes) {
    int frameBytes = Connection.HEADER_BYTES + bodyBytes;
    if (unflushed != null && unflushed.writableBytes() < frameBytes) {
      handOver();
    }
    if (unflushed == null) {
      unflushed = channel.alloc().ioBuffer(Math.max(FIRST_BUFFER_BYTES, frameBytes));
    }
    return unflushed.writeInt(bodyBytes).writeByte(kind).writeLong(tag).writeShort(method);
  }

  private void handOver() {
    if (unflushed != null) {
      ByteBuf buffer = unflushed;
      unflushed = null;
      channel.write(buffer, channel.voidPromise());
    }
  }

  private void sendPart() {
    Large next = large.poll();
    if (next == null || !channel.isActive()) {
      large.clear();
      largeBytes = 0;
      sendingParts = false;
      return;
    }
    int length = Math.min(PART_BYTES, next.leftBytes());
    boolean isLast = length == next.leftBytes();
    handOver();
    ByteBuf frame =
        isLast
            ? begin(next.kind, next.tag, next.method, length)
            : begin(Connection.PART, next.tag, 0, Integer.BYTES + length)
                .writeInt(next.body.size());
    frame.writeBytes(next.body.array(), next.sentBytes, length);
    unflushed = null;
    next.sentBytes += length;
    largeBytes -= length;
    if (!isLast) {
      large.add(next);
    }
    channel.writeAndFlush(frame).addListener(_ -> loop.schedule(Duration.ZERO, this::sendPart));
  }
}
