package dev.flotilla.edge.socket;

import static java.util.Objects.requireNonNull;

import dev.flotilla.hrana.ServerMessage;
import dev.flotilla.hrana.SocketOperation;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Loop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a socket's frames leave. A turn's small messages leave in one write, since a write
 * for each would cost more than their SQL.
 *
 * <p>Most clients open a stream for each statement, and send both without waiting. The reply to the
 * first then waits for the second's, and so saves a packet.
 */
final class Outflow extends ChannelOutboundHandlerAdapter {
  /** A client may be waiting for such a reply after all, while its statement waits for a lock. */
  static final Duration PATIENCE = Duration.ofMillis(10);

  /** One record of TLS. */
  private static final int GATHERED_BYTES = 16 << 10;

  private static final int FIRST_BYTES = 512;

  // The first two bytes of a frame, by RFC 6455.
  private static final int WHOLE_TEXT = 0x81;
  private static final int WHOLE_BINARY = 0x82;
  private static final int TWO_BYTES_OF_LENGTH = 126;

  /** Encoded frames, and what runs once the client has taken them. */
  private record Gathered(Buffer bytes, List<Runnable> onTaken) {}

  private final Loop loop;
  private final Channel channel;
  private final Runnable flushSoon = this::flushSoon;
  private final Runnable onTurnEnded = this::onTurnEnded;
  private @Nullable ChannelHandlerContext below;
  private @Nullable Gathered gathered;
  private Loop.@Nullable Timer putOff;
  private boolean isFlushDue;

  Outflow(Loop loop, Channel channel) {
    this.loop = loop;
    this.channel = channel;
  }

  /** Whether it answers a request that only prepares for others. */
  static boolean mayWait(ServerMessage message) {
    return message instanceof ServerMessage.Done(_, SocketOperation.Plain operation)
        && (operation instanceof SocketOperation.OpenStream
            || operation instanceof SocketOperation.StoreText);
  }

  /** It goes below the encoder, so that no frame of Netty's own can overtake what is gathered. */
  void install() {
    String encoder = channel.pipeline().context(WebSocketFrameEncoder.class).name();
    below = channel.pipeline().addBefore(encoder, /* name= */ null, this).context(this);
  }

  /** {@code onTaken} runs once the client has taken the frame, or never will. */
  void add(WebSocketFrame frame, boolean mayWait, Runnable onTaken) {
    boolean isSmall = frame.content().readableBytes() < GATHERED_BYTES;
    switch (frame) {
      case TextWebSocketFrame _ when isSmall -> gather(WHOLE_TEXT, frame.content(), onTaken);
      case BinaryWebSocketFrame _ when isSmall -> gather(WHOLE_BINARY, frame.content(), onTaken);
      default -> channel.write(frame).addListener(_ -> onTaken.run());
    }
    if (!mayWait) {
      flushSoon();
    } else if (putOff == null && !isFlushDue) {
      putOff = loop.schedule(PATIENCE, flushSoon);
    }
  }

  boolean isAtRest() {
    return !isFlushDue && putOff == null;
  }

  /** No other reply is about to follow. */
  void stopWaiting() {
    if (putOff != null) {
      flushSoon();
    }
  }

  @Override
  public void write(ChannelHandlerContext next, Object bytes, ChannelPromise promise) {
    writeGathered();
    next.write(bytes, promise);
  }

  @Override
  public void close(ChannelHandlerContext next, ChannelPromise promise) {
    writeGathered();
    next.flush().close(promise);
  }

  private void gather(int type, ByteBuf payload, Runnable onTaken) {
    if (gathered == null) {
      gathered = new Gathered(new Buffer().reserve(FIRST_BYTES), new ArrayList<>());
    }
    Buffer bytes = gathered.bytes().put(type);
    int length = payload.readableBytes();
    if (length < TWO_BYTES_OF_LENGTH) {
      bytes.put(length);
    } else {
      bytes.put(TWO_BYTES_OF_LENGTH).put(length >> Byte.SIZE).put(length);
    }
    int at = bytes.extend(length);
    payload.readBytes(bytes.array(), at, length);
    gathered.onTaken().add(onTaken);
    if (bytes.size() >= GATHERED_BYTES) {
      writeGathered();
    }
  }

  private void writeGathered() {
    if (gathered instanceof Gathered(Buffer bytes, List<Runnable> onTaken)) {
      gathered = null;
      requireNonNull(below)
          .write(Unpooled.wrappedBuffer(bytes.array()).writerIndex(bytes.size()))
          .addListener(_ -> onTaken.forEach(Runnable::run));
    }
  }

  private void flushSoon() {
    if (putOff != null) {
      putOff.cancel();
      putOff = null;
    }
    if (!isFlushDue) {
      isFlushDue = true;
      loop.atEndOfTurn(onTurnEnded);
    }
  }

  private void onTurnEnded() {
    isFlushDue = false;
    writeGathered();
    requireNonNull(below).flush();
  }
}
