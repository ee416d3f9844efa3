package dev.flotilla.routing;

import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.catalog.FeedReader;
import dev.flotilla.catalog.Positions;
import dev.flotilla.catalog.Quorums;
import dev.flotilla.catalog.Survey;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.SharedRun;
import dev.flotilla.wire.feed.Position;
import dev.flotilla.wire.feed.Standing;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Catch-up rounds: a replica asks its peers where they stand, and takes the best of their logs. */
final class Rounds {
  /** The pause between rounds grows with the fleet, to keep a replica's calls at this rate. */
  private static final Duration PAUSE_PER_PEER = Duration.ofMillis(1);

  /** A replica that needs longer to catch up gives what it has, and reads on. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private final NodeContext context;
  private final List<Node> peers;
  private final Quorums quorums;
  private final CatalogLog log;
  private final Voter voter;
  private final FeedReader reader;
  private final SharedRun<Boolean> runs;
  private final Counter started;

  Rounds(NodeContext context, List<Node> peers, CatalogLog log, Voter voter, FeedReader reader) {
    this.context = context;
    this.peers = peers;
    this.quorums = Quorums.of(context.topology());
    this.log = log;
    this.voter = voter;
    this.reader = reader;
    this.runs =
        new SharedRun<>(context.loop(), PAUSE_PER_PEER.multipliedBy(peers.size()), this::run);
    this.started = context.metrics().counter("flotilla.routing.rounds");
  }

  /**
   * Waits for a round that starts after this call. The result is true if the log then holds every
   * entry that had been published before the call.
   */
  CompletableFuture<Boolean> join() {
    return runs.join();
  }

  private CompletableFuture<Boolean> run() {
    started.increment();
    int needed = quorums.read() - (voter.counts() ? 1 : 0);
    Position own = log.last();
    return Survey.take(
            context,
            needed == 0 && voter.isFed() ? List.of() : peers,
            /* fence= */ 0,
            survey -> survey.count(Standing::getCounts) >= needed,
            reader::offer)
        .thenCompose(survey -> {
          Position best = Positions.later(own, survey.best());
          // Even a fleet's first sequencer leaves an entry, so empty logs prove nothing.
          boolean enough = survey.count(Standing::getCounts) >= needed && best.getEpoch() > 0;
          return reach(best).thenApply(_ -> enough && hasReached(best));
        });
  }

  private CompletableFuture<Void> reach(Position best) {
    CompletableFuture<Void> reached = new CompletableFuture<>();
    if (hasReached(best)) {
      reached.complete(null);
    } else {
      Loop.Timer timer = context.loop().schedule(PATIENCE, () -> reached.complete(null));
      reader.drained().thenRun(() -> reached.complete(null)).thenRun(timer::cancel);
    }
    return reached;
  }

  private boolean hasReached(Position best) {
    return log.isWhole() && !Positions.isAfter(best, log.last());
  }
}
