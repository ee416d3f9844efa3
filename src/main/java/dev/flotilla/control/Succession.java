package dev.flotilla.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import dev.flotilla.catalog.FeedCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.transport.Network;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The planned end of a term. The sequencer answers its open calls, so that none is left in doubt,
 * and then asks an heir to take over at once. Edges send new calls again meanwhile.
 */
final class Succession {
  private static final Duration TIMEOUT = Duration.ofMillis(300);

  private final Term term;
  private final Admission admission;
  private boolean begun;

  Succession(Term term, Admission admission) {
    this.term = term;
    this.admission = admission;
  }

  /** Only the first call of a term has any effect. */
  void handOver(String heir, String reason) {
    if (!begun) {
      begun = true;
      term.after(
          admission.close(),
          _ -> {
            term.end(Code.NOT_LEADER.because(reason));
            askInTurn(term.context.network(), List.of(heir));
          });
    }
  }

  /**
   * Completes once one of {@code heirs} has agreed, or none has. The standbys then notice the
   * vacancy as they would after a crash.
   */
  static CompletableFuture<Void> askInTurn(Network network, List<String> heirs) {
    if (heirs.isEmpty()) {
      return completedFuture(null);
    }
    return network
        .call(heirs.getFirst(), FeedCalls.SUCCEED, Empty.getDefaultInstance(), TIMEOUT)
        .thenRun(() -> {})
        .exceptionallyCompose(_ -> askInTurn(network, heirs.subList(1, heirs.size())));
  }
}
