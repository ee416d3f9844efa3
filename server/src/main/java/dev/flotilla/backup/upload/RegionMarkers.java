package dev.flotilla.backup.upload;

import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.LoopCalls;
import dev.flotilla.backup.archive.ReplacedShards;
import dev.flotilla.control.Control;
import dev.flotilla.runtime.Failure;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * On the sequencer, sees to it that each shard which was taken from a lost region has its marker
 * among that region's {@link ReplacedShards}, whether it was restored or went on from a copy.
 */
final class RegionMarkers {
  static final Duration PERIOD = Duration.ofSeconds(1);

  private final Control control;
  private final Backup backup;
  private final LoopCalls onLoop;

  /** By region and then by shard, the eras that are known to be marked. */
  private final Map<String, Map<Integer, Integer>> marked = new HashMap<>();

  private volatile String warning = "";

  RegionMarkers(Control control, Backup backup, LoopCalls onLoop) {
    this.control = control;
    this.backup = backup;
    this.onLoop = onLoop;
  }

  /** It waits for the store. */
  void step() {
    Map<String, String> problems = new HashMap<>();
    for (Placement shard : onLoop.get(this::rehomed)) {
      try {
        if (!problems.containsKey(shard.getLostRegion())) {
          mark(shard);
        }
      } catch (Failure failure) {
        problems.put(
            shard.getLostRegion(),
            "the region %s may still serve, since its backup's place cannot be told of its restore: %s"
                .formatted(shard.getLostRegion(), failure.getMessage()));
      }
    }
    warning = String.join("; ", problems.values());
  }

  void describe(NodeStatus.Builder status) {
    if (!warning.isEmpty()) {
      status.addWarnings(warning);
    }
  }

  private void mark(Placement shard) {
    ReplacedShards markers = backup.replacedIn(shard.getLostRegion());
    Map<Integer, Integer> eras =
        marked.computeIfAbsent(shard.getLostRegion(), _ -> new HashMap<>(markers.eras()));
    if (eras.getOrDefault(shard.getShard(), 0) < shard.getEra()) {
      markers.mark(shard.getShard(), shard.getEra());
      eras.put(shard.getShard(), shard.getEra());
    }
  }

  private List<Placement> rehomed() {
    return control.activeEpoch().stream()
        .flatMap(epoch ->
            epoch.log.map().placementEntries().values().stream()
                .filter(it -> it.getSequence() <= epoch.log.published().getSequence()))
        .map(Entry::getPlacement)
        .filter(it -> !it.getLostRegion().isEmpty())
        .toList();
  }
}
