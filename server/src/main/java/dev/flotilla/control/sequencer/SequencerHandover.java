package dev.flotilla.control.sequencer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.catalog.feed.FeedCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.feed.FeedStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The planned end of an epoch. The sequencer answers its open calls, so that none is left in doubt,
 * and then asks a successor to take over at once. Edges send new calls again meanwhile.
 */
public final class SequencerHandover {
  private static final Duration TIMEOUT = Duration.ofMillis(300);

  private final Epoch epoch;
  private final Admission admission;
  private boolean begun;

  public SequencerHandover(Epoch epoch, Admission admission) {
    this.epoch = epoch;
    this.admission = admission;
  }

  /** Only the first call of an epoch has any effect. */
  public void handOver(String successor, String reason) {
    if (!begun) {
      begun = true;
      epoch.after(
          admission.close(),
          _ -> {
            epoch.end(Code.NOT_LEADER.because(reason));
            askInTurn(epoch.context.network(), List.of(successor), endOf(epoch));
          });
    }
  }

  /** What a successor is told of an epoch that has just ended. */
  public static FeedStatus endOf(Epoch epoch) {
    return FeedStatus.newBuilder()
        .setPromised(epoch.number)
        .setPublished(epoch.log.published().getSequence())
        .build();
  }

  /**
   * Completes once one of {@code successors} has agreed, or none has. The standbys then notice the
   * vacancy as they would after a crash.
   */
  public static CompletableFuture<Void> askInTurn(
      Network network, List<String> successors, FeedStatus ended) {
    if (successors.isEmpty()) {
      return completedFuture(null);
    }
    return network
        .call(successors.getFirst(), FeedCalls.SUCCEED, ended, TIMEOUT)
        .thenRun(() -> {})
        .exceptionallyCompose(
            _ -> askInTurn(network, successors.subList(1, successors.size()), ended));
  }
}
