package dev.flotilla.routing;

import dev.flotilla.catalog.Callbacks;
import dev.flotilla.catalog.FeedReader;
import dev.flotilla.catalog.Quorums;
import dev.flotilla.catalog.Survey;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.wire.feed.Standing;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Lets a replica count again after its disk may have gone back in time.
 *
 * <p>It fences a read quorum of its peers, and counts once it has the best of their logs. Reading
 * without fencing would not do:
 *
 * <ol>
 *   <li>This replica acknowledges an entry, and loses its disk.
 *   <li>It recovers from peers that the entry has not reached yet.
 *   <li>The sequencer adds the old acknowledgement to a new one, and publishes an entry that fewer
 *       than W sites hold.
 * </ol>
 *
 * <p>When too few peers count, as in a new fleet or after a power cut everywhere, it waits for all
 * of them. That is safe while fewer than W sites have really lost data.
 */
final class Recovery {
  private static final Duration PAUSE = Duration.ofMillis(200);

  private final NodeContext context;
  private final List<Node> peers;
  private final Quorums quorums;
  private final Voter voter;
  private final FeedReader reader;

  Recovery(NodeContext context, List<Node> peers, Voter voter, FeedReader reader) {
    this.context = context;
    this.peers = peers;
    this.quorums = Quorums.of(context.topology());
    this.voter = voter;
    this.reader = reader;
  }

  void start() {
    if (!voter.remembers()) {
      // The first survey fences nobody, so a replica that cannot recover disturbs no sequencer.
      survey(0, this::fence);
    }
  }

  private void fence(Survey first) {
    long epoch = Math.max(first.highestPromise(), voter.standing().getPromised()) + 1;
    survey(epoch, second -> voter.recover(Math.max(epoch, second.highestPromise()), second.best()));
  }

  private void survey(long fence, Consumer<Survey> next) {
    Callbacks.on(
        context.loop(),
        Survey.take(context, peers, fence, this::isEnough, reader::offer),
        survey -> {
          if (isEnough(survey)) {
            next.accept(survey);
          } else {
            retry();
          }
        },
        _ -> retry());
  }

  private boolean isEnough(Survey survey) {
    return survey.count(Standing::getCounts) >= quorums.read()
        || survey.standings().size() == peers.size();
  }

  private void retry() {
    context.loop().schedule(PAUSE, this::start);
  }
}
