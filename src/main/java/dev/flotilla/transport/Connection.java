package dev.flotilla.transport;

import com.google.common.base.Throwables;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.flotilla.runtime.NettyLoop;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Frames over one socket. The frames written in one turn of the loop leave in one system call.
 *
 * <pre>
 * | body length: 4 | kind: 1 | tag: 8 | method: 2 | body: a protobuf message |
 * </pre>
 *
 * The tag pairs an answer with its call. Fields that a kind does not use are 0.
 */
final class Connection extends ByteToMessageDecoder {
  static final byte HELLO = 1;
  static final byte WELCOME = 2;
  static final byte PROOF = 3;
  static final byte PING = 4;
  static final byte ALIVE = 5;
  static final byte MESSAGE = 6;
  static final byte CALL = 7;
  static final byte ANSWER = 8;
  static final byte FAILED = 9;

  private static final int HEADER_BYTES = 15;
  private static final int MAX_HANDSHAKE_BYTES = 512;

  /** Past this, a buffer is handed to the socket rather than grown. */
  private static final int BUFFER_BYTES = 64 << 10;

  /** One end of the protocol. */
  interface Owner {
    /** Bytes have arrived, though perhaps not yet a whole frame. */
    void onBytes();

    /** The bytes so far end in the middle of a frame. */
    default void onPartOfFrame() {}

    /** Throws if the peer has broken the protocol, which closes the connection. */
    void onFrame(byte kind, long tag, int method, byte[] body) throws IOException;

    /** The connection has ended for any reason but {@link Connection#abort}. */
    void onClosed(String reason);
  }

  private final NettyLoop loop;
  private final Channel channel;
  private final Owner owner;
  private int maxBodyBytes = MAX_HANDSHAKE_BYTES;
  private @Nullable ByteBuf unflushed;
  private boolean flushScheduled;
  private long paceNanos;
  private long flushedNanos;
  private boolean closed;

  Connection(NettyLoop loop, Channel channel, Owner owner) {
    this.loop = loop;
    this.channel = channel;
    this.owner = owner;
  }

  /** Throws if the connection has TLS, and the other end's certificate is not that node's. */
  void checkCertificate(String node) throws IOException {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls != null
        && !tls.engine().getSession().getPeerPrincipal().equals(Identity.subject(node))) {
      throw new IOException("its certificate is another node's");
    }
  }

  /** Lifts the tiny limit that holds until the peer has proved who it is. */
  void trust(int maxBodyBytes) {
    this.maxBodyBytes = maxBodyBytes;
  }

  /** Keeps its writes to the socket as far apart as the lane asks. */
  void pace(Method.Lane lane) {
    paceNanos = lane.paceNanos();
    flushedNanos = loop.nanoTime() - paceNanos;
  }

  void signal(byte kind) {
    write(kind, 0, 0, Empty.getDefaultInstance());
  }

  void write(byte kind, long tag, int method, MessageLite message) {
    if (closed) {
      return;
    }
    byte[] body = message.toByteArray();
    ByteBuf buffer = unflushed;
    if (buffer == null) {
      buffer = unflushed = channel.alloc().ioBuffer(HEADER_BYTES + body.length);
    }
    buffer.ensureWritable(HEADER_BYTES + body.length); // So that a failure leaves no half frame.
    buffer.writeInt(body.length).writeByte(kind).writeLong(tag).writeShort(method).writeBytes(body);
    if (buffer.readableBytes() >= BUFFER_BYTES) {
      handOver();
    }
    if (!flushScheduled) {
      flushScheduled = true;
      long waitNanos = paceNanos == 0 ? 0 : flushedNanos + paceNanos - loop.nanoTime();
      if (waitNanos > 0) {
        loop.schedule(Duration.ofNanos(waitNanos), this::flush);
      } else {
        loop.atEndOfTurn(this::flush);
      }
    }
  }

  /** The bytes that wait for room in the socket. */
  long backlogBytes() {
    ChannelOutboundBuffer backlog = channel.unsafe().outboundBuffer();
    return backlog == null ? 0 : backlog.totalPendingWriteBytes();
  }

  /** Closes with a reset, so that the kernel stops resending what the peer never took. */
  void abort() {
    closed = true;
    if (channel.isOpen()) {
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      channel.close();
    }
  }

  private void handOver() {
    if (unflushed != null) {
      ByteBuf buffer = unflushed;
      unflushed = null;
      channel.write(buffer, channel.voidPromise());
    }
  }

  private void flush() {
    flushScheduled = false;
    flushedNanos = paceNanos == 0 ? 0 : loop.nanoTime();
    handOver();
    channel.flush();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    loop.runOrHalt(() -> {
      try {
        readFrames(in);
      } catch (IOException e) {
        end(String.valueOf(e.getMessage()));
      }
    });
    if (closed) {
      in.skipBytes(in.readableBytes());
    }
  }

  private void readFrames(ByteBuf in) throws IOException {
    if (!closed) {
      owner.onBytes();
    }
    while (!closed && in.readableBytes() >= HEADER_BYTES) {
      int length = in.getInt(in.readerIndex());
      if (length < 0 || length > maxBodyBytes) {
        throw new IOException("it sent a frame that is too long, or differs on node_tls");
      }
      int missing = HEADER_BYTES + length - in.readableBytes();
      if (missing > 0) {
        in.ensureWritable(missing); // Grow once, not once for each piece of a large frame.
        owner.onPartOfFrame();
        return;
      }
      byte kind = in.skipBytes(Integer.BYTES).readByte();
      long tag = in.readLong();
      int method = in.readUnsignedShort();
      byte[] body = new byte[length];
      in.readBytes(body);
      owner.onFrame(kind, tag, method, body);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    end("the connection was closed");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    end(explain(cause));
  }

  /** Netty puts the name of a system call before the kernel's own words. */
  static String explain(Throwable failure) {
    String words = String.valueOf(Throwables.getRootCause(failure).getMessage());
    boolean tls =
        Throwables.getCausalChain(failure).stream().anyMatch(SSLException.class::isInstance);
    return tls ? "TLS failed (" + words + ")" : words.replaceFirst(".*\\): ", "");
  }

  private void end(String reason) {
    if (!closed) {
      closed = true;
      flush();
      channel.close();
      // Later, because a failed write lands here from inside the owner's own call.
      loop.execute(() -> owner.onClosed(reason));
    }
  }
}
