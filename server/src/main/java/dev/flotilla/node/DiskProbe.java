package dev.flotilla.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;

/**
 * Syncs now and then, and watches reads. A node answers heartbeats without its disk, so nothing
 * else would show that it hangs.
 */
final class DiskProbe {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** Periods are counted, and no clock is read, so a pause of the whole process counts as one. */
  private static final int HUNG_PERIODS = 8;

  private static final byte[] KEY = "probe".getBytes(UTF_8);

  private final NodeContext context;

  /** Any sync that completes resets it, so a slow disk with a queue is not hung. */
  private int periodsBegun;

  private int periodsOfOneRead;

  DiskProbe(NodeContext context) {
    this.context = context;
  }

  void start() {
    context.loop().repeat(PERIOD, PERIOD, this::probe);
  }

  boolean isHung() {
    return hasHungSync() || periodsOfOneRead >= HUNG_PERIODS;
  }

  private boolean hasHungSync() {
    return periodsBegun > HUNG_PERIODS;
  }

  void describe(NodeStatus.Builder status) {
    if (hasHungSync()) {
      status.addStuck(
          "the disk has not finished a sync for " + (periodsBegun - 1) * PERIOD.toSeconds() + " s");
    } else if (isHung()) {
      status.addStuck(
          "the disk has not finished a read for " + periodsOfOneRead * PERIOD.toSeconds() + " s");
    }
  }

  private void probe() {
    periodsBegun++;
    periodsOfOneRead = context.store().hasLingeringRead() ? periodsOfOneRead + 1 : 0;
    if (!hasHungSync()) {
      context.store().write(new Batch().put(Space.STORE, KEY, new byte[0]));
      context.store().sync().thenRun(() -> periodsBegun = 0);
    }
  }
}
