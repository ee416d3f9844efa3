package dev.flotilla.transport;

import com.google.common.base.Throwables;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.netty.DirectSocket;
import dev.flotilla.runtime.netty.NettyLoop;
import dev.flotilla.transport.socket.CongestionControl;
import dev.flotilla.transport.socket.DelayLine;
import dev.flotilla.transport.socket.Remainder;
import dev.flotilla.transport.socket.SocketBuffers;
import dev.flotilla.transport.socket.TlsRecords;
import dev.flotilla.wire.transport.Levels;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Frames over one socket.
 *
 * <pre>
 * | body length: 4 | kind: 1 | tag: 8 | method: 2 | body: a protobuf message |
 * </pre>
 *
 * The tag pairs an answer with its call, and is negative if the acceptor made that. Fields that a
 * kind does not use are 0. A large call or answer may come as {@link #PART} frames, which {@link
 * Parts} reads, and then a frame of its own kind with the rest.
 */
final class FrameSocket extends ChannelInboundHandlerAdapter
    implements DirectSocket.Receiver, TlsRecords.Ends {
  static final byte HELLO = 1;
  static final byte WELCOME = 2;
  static final byte PROOF = 3;
  static final byte PING = 4;
  static final byte ALIVE = 5;
  static final byte MESSAGE = 6;
  static final byte CALL = 7;
  static final byte ANSWER = 8;
  static final byte FAILED = 9;
  static final byte PART = 10;
  static final byte LEVEL = 11;

  static final int HEADER_BYTES = 15;

  private static final int MAX_HANDSHAKE_BYTES = 1024;
  private static final int READS_PER_TURN = 16;

  /** By then the kernel waits over a second between tries, and a new dial would be quicker. */
  private static final int MAX_UNANSWERED_RESENDS = 3;

  /** One end of the protocol. */
  interface Owner {
    /** Bytes have arrived, though perhaps not yet a whole frame. */
    void onBytes();

    /** The bytes so far end in the middle of a frame. */
    default void onPartOfFrame() {}

    /**
     * Throws if the peer has broken the protocol, which closes the connection. The buffer is used
     * again once this returns.
     */
    void onFrame(byte kind, long tag, int method, Buffer body) throws IOException;

    /** The connection has ended for any reason but {@link FrameSocket#abort}. */
    void onClosed(String reason);
  }

  /** A trusted connection that has reached another loop. */
  record Moved(Channel channel, @Nullable TlsRecords tls, Duration delay) {
    FrameSocket resume(LocalEnd endpoint, Owner owner) {
      if (delay.isPositive()) {
        DelayLine.install(endpoint.loop(), channel, delay);
      }
      FrameSocket next = new FrameSocket(endpoint, channel, owner);
      next.tls = tls == null ? null : tls.moveTo(next.buffers, next);
      next.trusted = true;
      next.hasMoved = true;
      channel.pipeline().addLast(next);
      return next;
    }
  }

  private final LocalEnd endpoint;
  private final Channel channel;
  private final Owner owner;
  private final FrameWriter writer;
  private final Parts parts;
  private final CongestionControl congestion;
  private final SocketBuffers buffers = SocketBuffers.ofThisThread();
  private final @Nullable DirectSocket socket;
  private final Remainder partOfFrame = new Remainder();
  private @Nullable TlsRecords tls;

  private boolean trusted;
  private boolean closed;

  /** The socket has left the node's {@link LevelExchange}, so its owner sees to levels. */
  private boolean hasMoved;

  FrameSocket(LocalEnd endpoint, Channel channel, Owner owner) {
    this.endpoint = endpoint;
    this.channel = channel;
    this.owner = owner;
    this.parts = new Parts(endpoint);
    this.congestion = new CongestionControl(channel);
    this.writer = new FrameWriter(endpoint.loop(), endpoint.memory(), channel, buffers, this::send);
    this.socket = DirectSocket.of(channel);
    if (socket != null && channel.pipeline().get(DelayLine.class) == null) {
      socket.readFor(this, READS_PER_TURN);
    }
  }

  /** Puts the connection under TLS. Call it before anything is read or written. */
  void secure(SslContext context) {
    tls = new TlsRecords(context.newEngine(channel.alloc()), buffers, this);
  }

  /** Throws if the connection has TLS, and the other end's certificate is not that node's. */
  void checkCertificate(String node) throws IOException {
    if (tls != null && !tls.peer().equals(Identity.subject(node))) {
      throw new IOException("its certificate is another node's");
    }
  }

  /** Lifts the tiny limit that holds until the peer has proved who it is. */
  void trust() {
    trusted = true;
  }

  /**
   * Ends this object, and has {@code onMoved} go on with the connection on {@code target}, unless
   * it breaks first. What arrives before then is lost, so the peer must wait for a frame.
   *
   * @param onEnded runs on any thread once the socket has closed
   */
  void moveTo(NettyLoop target, Consumer<Moved> onMoved, Runnable onEnded) {
    writer.flush();
    closed = true;
    endpoint.handshake().levels.onClosed(this);
    channel.closeFuture().addListener(_ -> onEnded.run());
    // In a task, since this is called from within a read.
    endpoint
        .loop()
        .execute(() -> {
          if (channel.isOpen()) {
            channel.pipeline().remove(this);
            partOfFrame.clear();
            Moved moved = new Moved(channel, tls, DelayLine.remove(channel));
            target.adopt(
                channel,
                () -> onMoved.accept(moved),
                () -> {
                  if (moved.tls != null) {
                    moved.tls.close();
                  }
                });
          }
        });
  }

  /** Sends as the lane asks. */
  void suit(Method.Lane lane) {
    writer.suit(lane);
    if (lane != Method.Lane.BULK) {
      congestion.suitSmallMessages();
    }
  }

  void signal(byte kind) {
    write(kind, 0, 0, Empty.getDefaultInstance());
  }

  void write(byte kind, long tag, int method, MessageLite message) {
    write(
        kind,
        tag,
        method,
        Network.NOBODY,
        /* database= */ "",
        Messages.write(message, endpoint.outgoing()));
    endpoint.outgoing().clear();
  }

  void write(long tag, Call call) {
    call.writeRequest(endpoint.outgoing());
    write(
        CALL, tag, call.method().number(), call.account(), /* database= */ "", endpoint.outgoing());
    endpoint.outgoing().clear();
  }

  /** This method may {@link Buffer#take} the body. */
  void write(byte kind, long tag, int method, long account, String database, Buffer body) {
    if (!closed) {
      writer.write(kind, tag, method, account, database, body);
    }
  }

  /** Whether a message may join those that wait for room in the socket. */
  boolean hasRoom(long account, int bytes, long capacityBytes) {
    return writer.hasRoom(account, bytes, capacityBytes);
  }

  boolean keepsUp() {
    return writer.keepsUp();
  }

  boolean isAboutToSend() {
    return writer.isAboutToSend();
  }

  boolean isOpen() {
    return !closed;
  }

  void flush() {
    writer.flush();
  }

  /** Whether the kernel keeps resending, and the peer's kernel acknowledges nothing. */
  boolean isCutOff() {
    if (!channel.isOpen()) {
      return true;
    }
    EpollTcpInfo tcp = ((EpollSocketChannel) channel).tcpInfo();
    return tcp.retransmits() + tcp.probes() >= MAX_UNANSWERED_RESENDS;
  }

  /** Closes with a reset, so that the kernel stops resending what the peer never took. */
  void abort() {
    closed = true;
    if (channel.isOpen()) {
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      channel.close();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    onReceived(bytes);
    bytes.release();
  }

  @Override
  public void onReceived(ByteBuf bytes) {
    try {
      if (tls == null) {
        onDecrypted(bytes);
      } else if (!closed) {
        tls.decrypt(bytes);
      }
    } catch (IOException e) {
      end(e instanceof SSLException ? explain(e) : String.valueOf(e.getMessage()));
    } catch (RuntimeException | Error broken) {
      endpoint.loop().halt(broken);
    }
  }

  @Override
  public void onDecrypted(ByteBuf bytes) throws IOException {
    if (!closed) {
      ByteBuf frames = partOfFrame.before(bytes);
      partOfFrame.keep(frames, readFrames(frames));
    }
  }

  private void send(ByteBuf frames) {
    if (tls == null) {
      onEncrypted(frames);
    } else if (channel.isOpen()) {
      try {
        tls.encrypt(frames);
      } catch (IOException e) {
        end(explain(e));
      }
    }
  }

  /** What the kernel does not take at once is copied to the channel's queue. */
  @Override
  public void onEncrypted(ByteBuf bytes) {
    int length = bytes.readableBytes();
    ChannelOutboundBuffer backlog = channel.unsafe().outboundBuffer();
    if (socket != null && bytes.isReadable() && backlog != null && backlog.isEmpty()) {
      ByteBuffer unsent = bytes.internalNioBuffer(bytes.readerIndex(), bytes.readableBytes());
      bytes.skipBytes(socket.send(unsent, unsent.position(), unsent.limit()));
    }
    if (bytes.isReadable()) {
      ByteBuf rest = channel.alloc().directBuffer(bytes.readableBytes()).writeBytes(bytes);
      channel.writeAndFlush(rest, channel.voidPromise());
    }
    congestion.onSent(length, endpoint.loop().nanoTime());
  }

  /** Gives how many bytes are known to be missing from a frame that has begun. */
  private int readFrames(ByteBuf in) throws IOException {
    if (!closed) {
      owner.onBytes();
    }
    while (!closed && in.readableBytes() >= HEADER_BYTES) {
      int length = in.getInt(in.readerIndex());
      if (length < 0 || length > (trusted ? endpoint.maxMessageBytes() : MAX_HANDSHAKE_BYTES)) {
        throw new IOException("it sent a frame that is too long, or differs on node_tls");
      }
      int missing = HEADER_BYTES + length - in.readableBytes();
      if (missing > 0) {
        owner.onPartOfFrame();
        return missing;
      }
      byte kind = in.skipBytes(Integer.BYTES).readByte();
      long tag = in.readLong();
      int method = in.readUnsignedShort();
      if (kind == PART && trusted) {
        parts.add(tag, in.readSlice(length));
        owner.onPartOfFrame();
        continue;
      }
      Parts.Begun begun = parts.end(tag);
      Buffer body = begun == null ? endpoint.incoming() : begun.body();
      if (body == null) {
        in.skipBytes(length);
        onNoRoom(kind, tag);
        continue;
      }
      try {
        deliver(kind, tag, method, append(body, in, length));
      } finally {
        body.clear();
      }
    }
    return 0;
  }

  private void deliver(byte kind, long tag, int method, Buffer body) throws IOException {
    if (kind == LEVEL && trusted && !hasMoved) {
      endpoint.handshake().levels.onAnnounced(this, Messages.parse(Levels.parser(), body));
    } else {
      owner.onFrame(kind, tag, method, body);
    }
  }

  private void onNoRoom(byte kind, long tag) throws IOException {
    String reason = "the account has its share of the large messages that are arriving at a node";
    if (kind == CALL) {
      write(FAILED, tag, 0, Failures.encode(Code.OVERLOADED.because(reason)));
    } else {
      owner.onFrame(
          FAILED, tag, 0, Buffer.of(Failures.encode(Code.OUTCOME_UNKNOWN.because(reason))));
    }
  }

  static Buffer append(Buffer body, ByteBuf in, int length) {
    int at = body.extend(length);
    in.readBytes(body.array(), at, length);
    return body;
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (!hasMoved) {
      endpoint.handshake().levels.onClosed(this);
    }
    parts.clear();
    writer.dropQueued();
    end(TlsRecords.CLOSED);
    partOfFrame.clear();
    if (tls != null) {
      tls.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    onBroken(cause);
  }

  @Override
  public void onBroken(Throwable cause) {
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
      writer.flush();
      channel.close();
      // Later, because a failed write lands here from inside the owner's own call.
      endpoint.loop().execute(() -> owner.onClosed(reason));
    }
  }
}
