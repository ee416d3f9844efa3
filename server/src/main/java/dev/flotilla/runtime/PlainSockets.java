package dev.flotilla.runtime;

import static io.netty.channel.unix.Buffer.memoryAddress;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Socket;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes one loop's sockets that have no handler for TLS through buffers of its own.
 * Netty's allocator and its queue of writes would cost a small query more than parsing its head
 * does.
 */
public final class PlainSockets extends DefaultMaxMessagesRecvByteBufAllocator {
  public static final int BUFFER_BYTES = 64 << 10;

  private final ByteBuf in =
      Unpooled.unreleasableBuffer(Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(BUFFER_BYTES)));

  public PlainSockets(int readsPerTurn) {
    super(readsPerTurn);
  }

  /**
   * Gives the channel's socket, if it is plain. What is then read from it is valid only until the
   * handler returns.
   */
  public @Nullable Socket adopt(Channel channel) {
    if (channel instanceof EpollSocketChannel epoll
        && channel.pipeline().get(SslHandler.class) == null) {
      channel.config().setRecvByteBufAllocator(this);
      return (Socket) epoll.fd();
    }
    return null;
  }

  /** Lets the handlers of an adopted channel keep what they are given. */
  public static void copyReads(Channel channel) {
    channel
        .pipeline()
        .addFirst(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object message) {
                ByteBuf bytes = (ByteBuf) message;
                context.fireChannelRead(
                    context.alloc().ioBuffer(bytes.readableBytes()).writeBytes(bytes));
              }
            });
  }

  /**
   * Sends as much as the kernel takes at once, and gives the count. Nothing may be waiting in the
   * channel's queue. The rest goes there, which also reports any error.
   */
  public static int send(Socket socket, ByteBuffer bytes, int from, int until) {
    // A closed socket's descriptor may be another's by now.
    if (!socket.isOpen()) {
      return 0;
    }
    try {
      return socket.sendAddress(memoryAddress(bytes), from, until);
    } catch (IOException reportedByTheChannel) {
      return 0;
    }
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        return BUFFER_BYTES;
      }

      @Override
      public ByteBuf allocate(ByteBufAllocator unused) {
        return in.clear();
      }
    };
  }
}
