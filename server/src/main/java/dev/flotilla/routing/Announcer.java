package dev.flotilla.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.catalog.Quorums;
import dev.flotilla.catalog.feed.QuorumPoll;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.SharedRun;
import dev.flotilla.wire.feed.Inquiry;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Tells a write quorum that an entry is published, as the sequencer does before it acknowledges.
 * One that dies in the middle leaves only some replicas knowing. If one of those then showed the
 * change, a later round that missed it would show the change undone.
 */
final class Announcer {
  private static final Duration PAUSE = Duration.ofMillis(10);

  private final NodeContext context;
  private final CatalogLog log;
  private final SharedRun<Void> runs;
  private long wanted;
  private long announced;

  Announcer(NodeContext context, CatalogLog log) {
    this.context = context;
    this.log = log;
    this.runs = new SharedRun<>(context.loop(), PAUSE, this::run);
  }

  /** True once every later round will learn that this published entry is published. */
  CompletableFuture<Boolean> announce(long sequence) {
    if (sequence <= announced) {
      return completedFuture(true);
    }
    wanted = Math.max(wanted, sequence);
    return runs.join().thenApply(_ -> sequence <= announced);
  }

  private CompletableFuture<Void> run() {
    long sequence = wanted;
    Quorums quorums = log.map().fleet().quorums();
    Predicate<QuorumPoll> isKnown =
        poll -> quorums.canWrite(replica -> poll.knowsPublished(replica, sequence));
    Inquiry inquiry = Inquiry.newBuilder().setPublished(sequence).build();
    return QuorumPoll.take(
            context, quorums.voters(context.topology()), inquiry, isKnown, (_, _) -> {})
        .thenAccept(poll -> announced = isKnown.test(poll) ? sequence : announced);
  }
}
