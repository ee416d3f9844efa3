package dev.flotilla.host;

import static java.util.stream.Collectors.toMap;

import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.routing.RoutingClient;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.routing.Placements;
import dev.flotilla.wire.routing.PlacementsQuery;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * The shards' eras, as a quorum of routing replicas has told them since this process started. That
 * needs no sequencer. They are unknown until then, and each look asks for them.
 */
final class AnnouncedEras {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final Duration PAUSE = Duration.ofMillis(250);
  private static final PlacementsQuery QUERY =
      PlacementsQuery.newBuilder().setAfterRound(true).setForEras(true).build();

  private final Loop loop;
  private final RoutingClient routing;
  private @Nullable Map<Integer, Integer> eras;
  private boolean isAsking;

  AnnouncedEras(Loop loop, RoutingClient routing) {
    this.loop = loop;
    this.routing = routing;
  }

  OptionalInt of(int shard) {
    if (eras != null) {
      return OptionalInt.of(eras.getOrDefault(shard, 0));
    }
    if (!isAsking) {
      isAsking = true;
      routing
          .callUntil(RoutingCalls.PLACEMENTS, QUERY, TIMEOUT, Placements::getComplete)
          .thenAccept(this::adopt)
          .whenComplete((_, _) -> loop.schedule(PAUSE, () -> isAsking = false));
    }
    return OptionalInt.empty();
  }

  private void adopt(Placements answer) {
    if (answer.getComplete()) {
      eras = answer.getShardsList().stream().collect(toMap(Placement::getShard, Placement::getEra));
    }
  }
}
