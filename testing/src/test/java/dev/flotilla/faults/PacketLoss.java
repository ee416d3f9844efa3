package dev.flotilla.faults;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * What the steady loss of packets does to a TCP stream: all later bytes wait until the lost ones
 * have been sent again. A proxy cannot drop real packets, so it makes the stream wait as long.
 */
record PacketLoss(double percent, Duration roundTrip) {
  static final PacketLoss NONE = new PacketLoss(0, Duration.ZERO);

  /** Linux waits this long, and a round trip, for an acknowledgement. */
  static final int RETRANSMISSION_MILLIS = 200;

  private static final int PACKET_BYTES = 1448;
  private static final int POLL_MILLIS = 5;

  /**
   * Returns once {@code bytes}, which have just been read from {@code sender}, would get through.
   */
  void await(int bytes, InputStream sender, RandomGenerator random)
      throws IOException, InterruptedException {
    int packets = Math.ceilDiv(bytes, PACKET_BYTES);
    if (losesAny(packets - 1, random)) {
      Thread.sleep(roundTrip); // The acknowledgement of a later packet shows the gap.
    } else if (losesAny(1, random)) {
      awaitLaterPacket(sender);
      Thread.sleep(roundTrip);
    } else {
      return;
    }
    Duration timeout = roundTrip.plusMillis(RETRANSMISSION_MILLIS);
    for (; losesAny(1, random); timeout = timeout.multipliedBy(2)) {
      Thread.sleep(timeout);
    }
  }

  private boolean losesAny(int packets, RandomGenerator random) {
    return random.nextDouble() >= Math.pow(1 - percent / 100, packets);
  }

  private static void awaitLaterPacket(InputStream sender)
      throws IOException, InterruptedException {
    for (int waited = 0;
        waited < RETRANSMISSION_MILLIS && sender.available() == 0;
        waited += POLL_MILLIS) {
      Thread.sleep(POLL_MILLIS);
    }
  }
}
