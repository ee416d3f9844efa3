package dev.flotilla.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;

/** Syncs now and then. A node answers heartbeats without its disk, so nothing else may try it. */
final class DiskProbe {
  private static final Duration PERIOD = Duration.ofSeconds(5);
  private static final byte[] KEY = "probe".getBytes(UTF_8);

  private final NodeContext context;
  private boolean isSyncing;
  private int periodsWaited;

  DiskProbe(NodeContext context) {
    this.context = context;
  }

  void start() {
    context.loop().repeat(PERIOD, PERIOD, this::probe);
  }

  void describe(NodeStatus.Builder status) {
    if (isSyncing && periodsWaited > 0) {
      status.addStuck(
          "the disk has not finished a sync for " + periodsWaited * PERIOD.toSeconds() + " s");
    }
  }

  private void probe() {
    if (isSyncing) {
      periodsWaited++;
      return;
    }
    isSyncing = true;
    periodsWaited = 0;
    context.store().write(new Batch().put(Space.STORE, KEY, new byte[0]));
    context.store().sync().thenRun(() -> isSyncing = false);
  }
}
