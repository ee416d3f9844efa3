package dev.flotilla.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import dev.flotilla.catalog.FeedCalls;
import dev.flotilla.runtime.Failure.Code;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The planned end of a term. The sequencer answers its open calls, so that none is left in doubt,
 * and then asks an heir to take over at once. Edges send new calls again meanwhile.
 */
final class Succession {
  private static final Duration TIMEOUT = Duration.ofMillis(300);

  private final Term term;
  private final Admission admission;
  private @Nullable CompletableFuture<Void> handOver;

  Succession(Term term, Admission admission) {
    this.term = term;
    this.admission = admission;
  }

  /**
   * Completes once one of {@code heirs} has heard, or none could. The standbys then notice the
   * vacancy as they would after a crash. Only the first call of a term has any effect.
   */
  CompletableFuture<Void> handOver(List<String> heirs, String reason) {
    if (handOver == null) {
      handOver =
          admission
              .close()
              .thenCompose(_ -> {
                List<String> asked = term.isOver() ? List.of() : heirs;
                term.end(Code.NOT_LEADER.because(reason));
                return askInTurn(asked);
              });
    }
    return handOver;
  }

  private CompletableFuture<Void> askInTurn(List<String> heirs) {
    if (heirs.isEmpty()) {
      return completedFuture(null);
    }
    return term.context
        .network()
        .call(heirs.getFirst(), FeedCalls.SUCCEED, Empty.getDefaultInstance(), TIMEOUT)
        .thenRun(() -> {})
        .exceptionallyCompose(_ -> askInTurn(heirs.subList(1, heirs.size())));
  }
}
