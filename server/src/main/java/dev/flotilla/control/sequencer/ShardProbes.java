package dev.flotilla.control.sequencer;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Decides when idle shards are asked whether they have a leader. All take turns, at a fixed rate.
 * One that has failed is also asked until it answers, since its changes are refused until then.
 */
final class ShardProbes {
  private static final Duration PERIOD = Duration.ofMillis(500);
  private static final int SHARDS_PER_PERIOD = 40;

  /** Each searches among its shard's members, which may be trying to hold an election. */
  private static final int MAX_REPEATS_IN_FLIGHT = 40;

  private final Epoch epoch;
  private final IntFunction<ShardDelivery> deliveries;
  private final SequencedSet<Integer> failed = new LinkedHashSet<>();
  private int repeatsInFlight;
  private int lastInTurn;

  ShardProbes(Epoch epoch, IntFunction<ShardDelivery> deliveries) {
    this.epoch = epoch;
    this.deliveries = deliveries;
  }

  void start() {
    epoch.every(PERIOD, this::probeInTurn);
  }

  void onFailed(int shard) {
    if (epoch.log.map().placementEntries().containsKey(shard)) {
      failed.add(shard);
      probeFailed();
    }
  }

  private void probeInTurn() {
    List<Integer> shards =
        epoch.log.map().placementEntries().tailMap(lastInTurn + 1).keySet().stream()
            .limit(SHARDS_PER_PERIOD)
            .toList();
    shards.forEach(this::probe);
    lastInTurn = shards.size() < SHARDS_PER_PERIOD ? 0 : shards.getLast();
  }

  private void probeFailed() {
    while (repeatsInFlight < MAX_REPEATS_IN_FLIGHT && !failed.isEmpty()) {
      repeatsInFlight++;
      epoch.after(probe(failed.removeFirst()), _ -> onRepeatEnded(), _ -> onRepeatEnded());
    }
  }

  private CompletableFuture<?> probe(int shard) {
    return deliveries.apply(shard).probe();
  }

  private void onRepeatEnded() {
    repeatsInFlight--;
    probeFailed();
  }
}
