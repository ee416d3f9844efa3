package dev.flotilla.routing;

import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.catalog.Quorums;
import dev.flotilla.catalog.Survey;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.SharedRun;
import dev.flotilla.wire.feed.Position;
import dev.flotilla.wire.feed.Standing;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/**
 * Finds out how much of the tail can no longer be lost, without the sequencer. It applies the rule
 * by which that publishes: a write quorum has the entry on disk, in an epoch that they still keep.
 */
final class Permanence {
  private static final Duration PAUSE = Duration.ofMillis(100);

  private final NodeContext context;
  private final CatalogLog log;
  private final SharedRun<Void> surveys;
  private long permanent;

  Permanence(NodeContext context, CatalogLog log) {
    this.context = context;
    this.log = log;
    this.surveys = new SharedRun<>(context.loop(), PAUSE, this::survey);
  }

  /** Whether the log's entries up to here are known to be for good. If not, it asks the voters. */
  boolean reaches(long sequence) {
    boolean known = sequence <= Math.max(permanent, log.published().getSequence());
    if (!known) {
      surveys.join();
    }
    return known;
  }

  /** A fence at an epoch that has begun deposes nobody, and makes each replica sync first. */
  private CompletableFuture<Void> survey() {
    Position last = log.last();
    Quorums quorums = log.map().fleet().quorums();
    ToLongFunction<Survey> written =
        survey -> quorums.written(replica -> held(survey.of(replica), last));
    return Survey.take(
            context,
            quorums.voters(context.topology()),
            last.getEpoch(),
            survey -> written.applyAsLong(survey) == last.getSequence(),
            (_, _) -> {})
        .thenAccept(survey -> permanent = Math.max(permanent, written.applyAsLong(survey)));
  }

  /** How much of the log that ends at {@code last} a replica vouches for. */
  private static long held(Standing standing, Position last) {
    boolean agrees =
        standing.getCounts()
            && standing.getPromised() == last.getEpoch()
            && standing.getLast().getEpoch() == last.getEpoch();
    return agrees ? Math.min(standing.getLast().getSequence(), last.getSequence()) : 0;
  }
}
