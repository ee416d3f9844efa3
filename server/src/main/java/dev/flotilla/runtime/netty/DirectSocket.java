package dev.flotilla.runtime.netty;

import static io.netty.channel.unix.Buffer.memoryAddress;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes a channel's socket past its pipeline, its allocator and its queue of writes.
 * Those are a dozen objects for each connection, and fetching them would cost a small query more
 * than parsing it does. Netty still sees to the rest: a full socket, the end of input and errors.
 */
@SuppressWarnings("try") // Netty lets close() throw anything.
public final class DirectSocket implements EpollIoHandle {
  /**
   * The last handler of the channel, which still gets the bytes that come with the end of input.
   */
  public interface Receiver {
    /** The buffer is valid only during the call. */
    void onReceived(ByteBuf bytes);

    void onBroken(Throwable cause);
  }

  public static final int BUFFER_BYTES = 64 << 10;

  /** What one loop's sockets share. */
  private static final class Common {
    final IdentityHashMap<FileDescriptor, DirectSocket> sockets = new IdentityHashMap<>();
    final ByteBuffer memory = ByteBuffer.allocateDirect(BUFFER_BYTES);
    final long address = memoryAddress(memory);
    final ByteBuf received = Unpooled.wrappedBuffer(memory);
  }

  private static final FastThreadLocal<Common> OF_THREAD =
      new FastThreadLocal<>() {
        @Override
        protected Common initialValue() {
          return new Common();
        }
      };

  private final Common common = OF_THREAD.get();
  private final EpollIoHandle channel;
  private final Socket socket;
  private final IdleTime idle;
  private @Nullable Receiver receiver;
  private Runnable onPeerEnded = () -> {};
  private int readsPerTurn;
  private boolean wantsInput;

  DirectSocket(EpollIoHandle channel, IdleTime idle) {
    this.idle = idle;
    this.channel = channel;
    this.socket = (Socket) channel.fd();
  }

  /** Null unless the channel is a socket with no handler for TLS. Call it on the channel's loop. */
  public static @Nullable DirectSocket of(Channel channel) {
    return channel instanceof EpollSocketChannel epoll
            && channel.pipeline().get(SslHandler.class) == null
        ? OF_THREAD.get().sockets.get(epoll.fd())
        : null;
  }

  /**
   * Runs {@code task} as soon as the peer is known to have sent its FIN or a reset, which is before
   * its last bytes are read. Call it on the channel's loop. It holds until the channel leaves that.
   */
  public static void onPeerEnded(Channel channel, Runnable task) {
    DirectSocket socket =
        channel instanceof EpollSocketChannel epoll
            ? OF_THREAD.get().sockets.get(epoll.fd())
            : null;
    if (socket != null) {
      socket.onPeerEnded = task;
    }
  }

  public void readFor(Receiver lastHandler, int maxReadsPerTurn) {
    receiver = lastHandler;
    readsPerTurn = maxReadsPerTurn;
  }

  /** From now on, all that is read passes through the pipeline. */
  public void stopReading() {
    receiver = null;
  }

  /**
   * Sends as much as the kernel takes at once, and gives the count. Nothing may be waiting in the
   * channel's queue. The rest goes there, which also reports any error.
   */
  public int send(ByteBuffer bytes, int from, int until) {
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
  public void handle(IoRegistration registration, IoEvent event) {
    idle.end();
    Receiver direct = receiver;
    EpollIoOps ready = ((EpollIoEvent) event).ops();
    if (direct == null || ready.value() != EpollIoOps.EPOLLIN.value()) {
      if (ready.contains(EpollIoOps.EPOLLRDHUP)) {
        onPeerEnded.run();
      }
      channel.handle(registration, event);
      return;
    }
    try {
      read(direct);
    } catch (IOException | RuntimeException | Error thrown) {
      direct.onBroken(thrown);
    }
  }

  /** Whatever is left, the end of input included, is reported again in the next turn. */
  private void read(Receiver direct) throws IOException {
    int count = BUFFER_BYTES;
    for (int reads = 0; count == BUFFER_BYTES && reads < readsPerTurn && isReading(); reads++) {
      count = socket.recvAddress(common.address, 0, BUFFER_BYTES);
      if (count > 0) {
        direct.onReceived(common.received.setIndex(0, count));
      }
    }
  }

  private boolean isReading() {
    return receiver != null && wantsInput && socket.isOpen();
  }

  /** The channel has asked for these events. It leaves out input while its reading is paused. */
  void onSubmitted(EpollIoOps wanted) {
    wantsInput = wanted.contains(EpollIoOps.EPOLLIN);
  }

  @Override
  public FileDescriptor fd() {
    return socket;
  }

  @Override
  public void registered() {
    common.sockets.put(socket, this);
    channel.registered();
  }

  @Override
  public void unregistered() {
    common.sockets.remove(socket);
    channel.unregistered();
  }

  @Override
  public void close() throws Exception {
    channel.close();
  }
}
