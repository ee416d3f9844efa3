package dev.flotilla.transport;

import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.netty.NettyLoop;
import dev.flotilla.transport.SendQueue.Message;
import dev.flotilla.transport.socket.SocketBuffers;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.epoll.EpollChannelOption;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The sending half of a {@link FrameSocket}. The frames written in one turn of the loop leave in
 * one system call. A large call or answer goes in parts, a part in each turn, and others pass it.
 * Accounts take turns in the {@link SendQueue}.
 */
final class FrameWriter {
  static final int PART_BYTES = 128 << 10;

  /** A message of up to this size never waits for its account's turn. */
  static final int SMALL_BYTES = 8 << 10;

  /** An account with no more than this waiting is not what has filled the connection. */
  private static final int MODEST_BYTES = 1 << 20;

  private static final int KEEPING_UP_BYTES = 8 << 20;

  private final NettyLoop loop;
  private final Channel channel;
  private final SocketBuffers buffers;
  private final Consumer<ByteBuf> socket;
  private final Runnable flush = this::flush;

  private final SendQueue queue;
  private boolean sendingQueued;
  private boolean callsMayPass;

  private @Nullable ByteBuf unflushed;
  private boolean flushScheduled;

  /** What has been written since the last flush, of which the kernel may have some already. */
  private long bytesOfTurn;

  private long paceNanos;
  private long flushedNanos;

  /** {@code socket} sends a buffer's bytes, and does not keep it. */
  FrameWriter(
      NettyLoop loop,
      LinkMemory memory,
      Channel channel,
      SocketBuffers buffers,
      Consumer<ByteBuf> socket) {
    this.queue = new SendQueue(memory);
    this.buffers = buffers;
    this.socket = socket;
    this.loop = loop;
    this.channel = channel;
  }

  void suit(Method.Lane lane) {
    paceNanos = lane.paceNanos();
    flushedNanos = loop.nanoTime() - paceNanos;
    callsMayPass = lane == Method.Lane.REQUEST;
    if (callsMayPass) {
      // Otherwise a small frame would wait behind the megabytes of parts that the kernel had taken.
      channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, (long) PART_BYTES);
    }
  }

  /** This method may {@link Buffer#take} the body. */
  void write(byte kind, long tag, int method, long account, String database, Buffer body) {
    boolean mayBePassed = kind == FrameSocket.ANSWER || (kind == FrameSocket.CALL && callsMayPass);
    if (mayBePassed && waitsItsTurn(account, body.size())) {
      queue.add(new Message(kind, tag, method, new Tenant(account, database), body.take()));
      if (!sendingQueued) {
        sendingQueued = true;
        loop.execute(this::sendQueued);
      }
      return;
    }
    begin(kind, tag, method, body.size()).writeBytes(body.array(), 0, body.size());
    bytesOfTurn += body.size();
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

  private boolean waitsItsTurn(long account, int bytes) {
    return bytes > PART_BYTES
        || (bytes > SMALL_BYTES
            && account != Network.NOBODY
            && Math.max(bytesOfTurn, backlogBytes()) > PART_BYTES);
  }

  /** Past {@code capacityBytes} there is some more room for all but those who have filled it. */
  boolean hasRoom(long account, int bytes, long capacityBytes) {
    long excessBytes = backlogBytes() - capacityBytes;
    if (excessBytes <= 0) {
      return true;
    }
    boolean isModest =
        account == Network.NOBODY
            ? queue.ownedBytes() >= excessBytes
            : bytes <= SMALL_BYTES || queue.bytesOf(account) <= MODEST_BYTES;
    // A few large messages of modest accounts must not use up what is kept for the small ones.
    long roomBytes = LocalEnd.MAX_BACKLOG_BYTES / (bytes > MODEST_BYTES ? 2 : 1);
    return isModest && excessBytes + bytes <= roomBytes;
  }

  boolean keepsUp() {
    return backlogBytes() <= KEEPING_UP_BYTES;
  }

  /** The connection has ended. */
  void dropQueued() {
    queue.clear();
  }

  /** The bytes that wait for room in the socket. */
  private long backlogBytes() {
    ChannelOutboundBuffer backlog = channel.unsafe().outboundBuffer();
    return backlog == null ? 0 : backlog.totalPendingWriteBytes() + queue.bytes();
  }

  boolean isAboutToSend() {
    return flushScheduled && bytesOfTurn <= SMALL_BYTES && backlogBytes() == 0;
  }

  void flush() {
    flushScheduled = false;
    bytesOfTurn = 0;
    flushedNanos = paceNanos == 0 ? 0 : loop.nanoTime();
    handOver();
  }

  /** Gives a buffer with room for the body. A full one goes to the socket. */
  private ByteBuf begin(byte kind, long tag, int method, int bodyBytes) {
    int frameBytes = FrameSocket.HEADER_BYTES + bodyBytes;
    if (unflushed != null && unflushed.writableBytes() < frameBytes) {
      handOver();
    }
    if (unflushed == null) {
      unflushed = buffers.take(frameBytes);
    }
    return unflushed.writeInt(bodyBytes).writeByte(kind).writeLong(tag).writeShort(method);
  }

  private void handOver() {
    if (unflushed != null) {
      ByteBuf buffer = unflushed;
      unflushed = null;
      socket.accept(buffer);
      buffers.giveBack(buffer);
    }
  }

  /** Sends about a part's worth, and goes on once the socket has taken that. */
  private void sendQueued() {
    if (queue.first() == null || !channel.isActive()) {
      queue.clear();
      sendingQueued = false;
      return;
    }
    long untilBytes = queue.bytes() - PART_BYTES;
    for (Message next = queue.first();
        next != null && queue.bytes() > untilBytes;
        next = queue.first()) {
      int length = Math.min(PART_BYTES, next.leftBytes());
      ByteBuf frame =
          length == next.leftBytes()
              ? begin(next.kind, next.tag, next.method, length)
              : begin(FrameSocket.PART, next.tag, 0, Parts.PREFIX_BYTES + length)
                  .writeInt(next.body.size())
                  .writeLong(next.tenant.account());
      frame.writeBytes(next.body.array(), next.sentBytes(), length);
      queue.onSent(length);
    }
    handOver();
    channel
        .writeAndFlush(Unpooled.EMPTY_BUFFER)
        .addListener(_ -> loop.schedule(Duration.ZERO, this::sendQueued));
  }
}
