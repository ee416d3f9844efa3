package dev.flotilla.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.Channel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Keeps the connections between nodes from BBR, which some kernels use by default. Every 10 s, that
 * lets only four packets be under way for a round trip and 200 ms. Each small message is a packet,
 * so the fifth query to another region would wait for most of a round trip.
 */
final class CongestionControl {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_CONGESTION = 13;
  private static final int NAME_BYTES = 16;
  private static final RawUnixChannelOption ALGORITHM =
      new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, NAME_BYTES);

  private CongestionControl() {}

  static void suitSmallMessages(Channel channel) {
    if (channel.isOpen() && nameOf(channel).startsWith("bbr")) {
      set(channel, "reno"); // Linux always has it, and lets any user choose it.
    }
  }

  static String nameOf(Channel channel) {
    return US_ASCII.decode(channel.config().getOption(ALGORITHM)).toString().trim();
  }

  private static void set(Channel channel, String name) {
    byte[] padded = Arrays.copyOf(name.getBytes(US_ASCII), NAME_BYTES);
    channel.config().setOption(ALGORITHM, ByteBuffer.wrap(padded));
  }
}
