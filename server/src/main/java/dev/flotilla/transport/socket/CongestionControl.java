package dev.flotilla.transport.socket;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the congestion control of one connection between nodes.
 *
 * <p>BBR is bad for small messages. Every 10 s, it lets only four packets be under way for a round
 * trip and 200 ms, so the fifth query to another region would wait for most of a round trip. The
 * others are bad on a lossy link: they take each loss for congestion, and carry only about 1 MB a
 * second at 0.5% and 20 ms. So a connection has BBR only while loss holds it back.
 */
public final class CongestionControl {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_CONGESTION = 13;
  private static final int NAME_BYTES = 16;
  private static final RawUnixChannelOption ALGORITHM =
      new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, NAME_BYTES);

  private static final int BYTES_PER_LOOK = 64 << 10;
  private static final long JITTER_MICROS = 5_000;

  /** One loss does not keep BBR for long enough to meet its narrow spell. */
  private static final long LOSS_MEMORY_NANOS = SECONDS.toNanos(5);

  private final Channel channel;
  private int bytesSinceLook = BYTES_PER_LOOK;
  private long leastTripMicros = Long.MAX_VALUE;
  private long resentPackets;
  private long lastLossNanos;

  /** What the connection goes back to, while it has BBR for its losses. */
  private @Nullable String usual;

  /** The kernel lacks BBR, or does not let this user choose it. */
  private boolean isRefused;

  public CongestionControl(Channel channel) {
    this.channel = channel;
  }

  public void suitSmallMessages() {
    if (channel.isOpen() && name().startsWith("bbr")) {
      set("reno"); // Linux always has it, and lets any user choose it.
    }
  }

  /** Call it after each write to the socket. */
  public void onSent(int bytes, long nowNanos) {
    bytesSinceLook += bytes;
    if ((bytesSinceLook >= BYTES_PER_LOOK || isLossOver(nowNanos)) && channel.isOpen()) {
      bytesSinceLook = 0;
      EpollTcpInfo tcp = ((EpollSocketChannel) channel).tcpInfo();
      onLook(tcp.totalRetrans(), tcp.rtt(), tcp.unacked() >= tcp.sndCwnd(), nowNanos);
    }
  }

  void onLook(long allResentPackets, long tripMicros, boolean isWindowFull, long nowNanos) {
    leastTripMicros = Math.min(leastTripMicros, tripMicros);
    // Loss behind a queue is congestion, to which BBR would only add.
    boolean hasLost =
        allResentPackets != resentPackets && tripMicros <= 2 * leastTripMicros + JITTER_MICROS;
    resentPackets = allResentPackets;
    lastLossNanos = hasLost ? nowNanos : lastLossNanos;
    if (usual != null && isLossOver(nowNanos)) {
      set(usual);
      usual = null;
    } else if (usual == null && hasLost && isWindowFull && !isRefused) {
      usual = name();
      set("bbr");
    }
  }

  private boolean isLossOver(long nowNanos) {
    return usual != null && nowNanos - lastLossNanos > LOSS_MEMORY_NANOS;
  }

  String name() {
    return US_ASCII.decode(channel.config().getOption(ALGORITHM)).toString().trim();
  }

  private void set(String name) {
    byte[] padded = Arrays.copyOf(name.getBytes(US_ASCII), NAME_BYTES);
    try {
      channel.config().setOption(ALGORITHM, ByteBuffer.wrap(padded));
    } catch (ChannelException _) {
      isRefused = true;
    }
  }
}
