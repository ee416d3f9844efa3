package dev.flotilla.faults;

import java.io.IOException;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** The bytes that go from one machine to another, whichever of them dialled. Faults add up. */
final class Link {
  private static final int LOSS_PERCENT = 5;
  private static final int LOSSES_PER_RESET = 10;

  final AtomicInteger cuts = new AtomicInteger();
  final AtomicInteger delayMillis = new AtomicInteger();
  final AtomicInteger lossy = new AtomicInteger();

  private final Set<Socket> sources = ConcurrentHashMap.newKeySet();

  /** Copies until either end closes. A cut holds bytes back, and the news of a close too. */
  void carry(Socket from, Socket to, PacketLoss steadyLoss) {
    sources.add(from);
    try (from;
        to) {
      byte[] buffer = new byte[256 << 10];
      for (int count = read(from, buffer); pass() && count >= 0; count = read(from, buffer)) {
        if (from.isClosed()) {
          break;
        }
        steadyLoss.await(count, from.getInputStream(), ThreadLocalRandom.current());
        to.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException | InterruptedException _) {
      // Closing both sockets tells both ends.
    } finally {
      sources.remove(from);
    }
  }

  private static int read(Socket from, byte[] buffer) {
    try {
      return from.getInputStream().read(buffer);
    } catch (IOException _) {
      return -1;
    }
  }

  /** Waits for as long as the faults say, and returns whether the connection survives. */
  private boolean pass() throws InterruptedException {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int delay = delayMillis.get();
    if (delay > 0) {
      Thread.sleep(random.nextInt(delay / 2, delay + 1));
    }
    if (lossy.get() > 0 && random.nextInt(100) < LOSS_PERCENT) {
      if (random.nextInt(LOSSES_PER_RESET) == 0) {
        return false;
      }
      Thread.sleep(PacketLoss.RETRANSMISSION_MILLIS);
    }
    while (cuts.get() > 0) {
      Thread.sleep(20);
    }
    return true;
  }

  /** Breaks every connection, and so loses what is being held back. */
  void reset() throws IOException {
    for (Socket source : sources) {
      source.close();
    }
  }
}
