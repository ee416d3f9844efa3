package dev.flotilla.edge.audit;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Futures;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.usage.LedgerCalls;
import dev.flotilla.wire.audit.AuditBlock;
import dev.flotilla.wire.audit.AuditEntry;
import dev.flotilla.wire.audit.AuditPage;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;

/**
 * Empties a ring into the ledger, one block at a time. Any shard will do, since a reader asks them
 * all. So the shards take turns, and one that fails loses its turn.
 */
final class RingSender {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(250);

  /** This pause keeps a backlog from taking up the loop, or the ledger's logs. */
  private static final Duration BLOCK_PAUSE = Duration.ofMillis(50);

  private static final int ENTRIES_PER_TURN = 1_000;

  private final NodeContext context;
  private final ShardClient shards;
  private final Ring ring;
  private long turn;
  private int sentInTurn;
  private boolean isBusy;

  RingSender(NodeContext context, ShardClient shards, Ring ring) {
    this.context = context;
    this.shards = shards;
    this.ring = ring;
    this.turn = context.name().hashCode();
  }

  /** Call it when the ring may have new entries in the store. */
  void wake() {
    if (!isBusy) {
      send();
    }
  }

  private void send() {
    isBusy = !ring.isEmpty();
    if (isBusy) {
      ring.remembered()
          .ifPresentOrElse(
              this::send,
              () -> Futures.on(context.loop(), context.offload(ring.oldest()), this::send));
    }
  }

  private void send(Ring.Run run) {
    if (run.entries().isEmpty()) {
      // They had not reached the store yet.
      context.loop().schedule(BLOCK_PAUSE, this::send);
      return;
    }
    List<Integer> ledger = shards.directory().ledgerShards();
    if (ledger.isEmpty()) {
      onFailed();
      return;
    }
    int shard = ledger.get(Math.floorMod(turn, ledger.size()));
    Futures.on(
        context.loop(),
        shards.call(shard, LedgerCalls.KEEP_AUDIT, blockOf(run, shard), TIMEOUT),
        _ -> onSent(run),
        _ -> onFailed());
  }

  private void onSent(Ring.Run run) {
    ring.remove(run);
    sentInTurn += run.entries().size();
    if (sentInTurn >= ENTRIES_PER_TURN) {
      endTurn();
    }
    context.loop().schedule(BLOCK_PAUSE, this::send);
  }

  private void onFailed() {
    endTurn();
    context.loop().schedule(RETRY_PAUSE, this::send);
  }

  private void endTurn() {
    turn++;
    sentInTurn = 0;
  }

  private static AuditBlock blockOf(Ring.Run run, int shard) {
    List<AuditEntry> entries = run.entries();
    LongSummaryStatistics times =
        entries.stream().mapToLong(AuditEntry::getTimeMicros).summaryStatistics();
    return AuditBlock.newBuilder()
        .setLedgerShard(shard)
        .setCaller(entries.getFirst().getCaller())
        .setEntries(AuditPage.newBuilder().addAllEntries(entries.reversed()).build().toByteString())
        .setInherited(run.isInherited())
        .setOldestMicros(times.getMin())
        .setNewestMicros(times.getMax())
        .build();
  }
}
