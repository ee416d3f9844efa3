package dev.flotilla.control.sequencer;

import static java.util.Comparator.comparing;

import dev.flotilla.catalog.Quorums;
import dev.flotilla.control.sequencer.FeedStream.Feeding;
import dev.flotilla.fleet.Topology;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides how each routing replica is fed, so that the sequencer's work follows the number of
 * regions. Publishing waits only for the quickest write quorum, so only those replicas get each
 * entry at once. Of the others, one in each region gets batches, and passes them on.
 */
final class FeedTree {
  /** So that the loss of a site does not delay publishing. */
  private static final int SPARE_VOTERS = 2;

  private FeedTree() {}

  static void arrange(Collection<FeedStream> streams, Quorums quorums, Topology topology) {
    List<FeedStream> quickestFirst =
        streams.stream()
            .sorted(
                comparing((FeedStream it) -> !it.isAnswering()).thenComparingLong(FeedTree::delay))
            .toList();
    Set<String> core = new HashSet<>();
    Map<String, List<FeedStream>> othersByRegion = new LinkedHashMap<>();
    int spares = SPARE_VOTERS;
    for (FeedStream stream : quickestFirst) {
      if (spares > 0 && quorums.isVoter(stream.replica())) {
        spares -= quorums.canWrite(core::contains) ? 1 : 0;
        core.add(stream.replica());
        stream.feed(Feeding.AT_ONCE, List.of());
      } else if (stream.isAnswering()) {
        String region = topology.node(stream.replica()).region();
        othersByRegion.computeIfAbsent(region, _ -> new ArrayList<>()).add(stream);
      } else {
        // It may need what only the sequencer has.
        stream.feed(Feeding.IN_BATCHES, List.of());
      }
    }
    for (List<FeedStream> region : othersByRegion.values()) {
      // The replica that has the batches keeps them. It is slow when its connection is not yet up
      // to speed, and then another's, which has been idle, would only seem quicker.
      region.sort(comparing(it -> !it.passesOn()));
      List<FeedStream> peers = region.subList(1, region.size());
      region.getFirst().feed(Feeding.IN_BATCHES, peers.stream().map(FeedStream::replica).toList());
      peers.forEach(peer -> peer.feed(Feeding.BY_PEER, List.of()));
    }
  }

  /**
   * A replica keeps its place unless another is clearly quicker, since each change costs a resend.
   */
  private static long delay(FeedStream stream) {
    long nanos = stream.delayNanos();
    return switch (stream.feeding()) {
      case AT_ONCE -> nanos * 3 / 4 - 20_000_000;
      case IN_BATCHES -> nanos * 3 / 4;
      case BY_PEER -> nanos + 10_000_000;
    };
  }
}
