package dev.flotilla.control.sequencer;

import dev.flotilla.protocol.OrderReceiver.Validity;
import dev.flotilla.runtime.Failure;
import dev.flotilla.wire.catalog.Entry;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A management call that has been admitted, and the ways in which it can be decided. */
public final class AdmittedCall<A> {
  private final Epoch epoch;
  private final Sequencer sequencer;
  private final Validity validity;
  private final CompletableFuture<A> answer = new CompletableFuture<>();
  private final CompletableFuture<A> earlyAnswer = new CompletableFuture<>();

  /** The entry that carries out the call, or 0 while there is none. */
  private long sequence;

  public AdmittedCall(Epoch epoch, Sequencer sequencer, Validity validity) {
    this.validity = validity;
    this.epoch = epoch;
    this.sequencer = sequencer;
  }

  public CompletableFuture<A> answer() {
    return answer;
  }

  /** What the caller is told: the answer, or else an earlier one by {@link #tellOncePublished}. */
  CompletableFuture<A> reply() {
    return answer.applyToEither(earlyAnswer, result -> result);
  }

  /**
   * Answers a caller that will itself wait for the shard. The call keeps its place until the entry
   * has settled, so that slow shards still hold new calls back.
   */
  public void tellOncePublished(Entry entry, A result) {
    sequencer
        .publishing(entry)
        .thenRun(() -> {
          if (!sequencer.shardFeeder().isSlow(entry.getShard())) {
            earlyAnswer.complete(result);
          }
        });
  }

  long sequence() {
    return sequence;
  }

  /** Appends a change, and answers once it has settled. */
  public void carryOut(Entry.Builder change, A result) {
    onceSettled(append(change), () -> answer.complete(result));
  }

  public Entry append(Entry.Builder change) {
    if (change.getShard() != 0 && sequencer.shardFeeder().isStuck(change.getShard())) {
      throw Failure.Code.UNAVAILABLE.because("shard " + change.getShard() + " has no leader");
    }
    return sequencer.append(change);
  }

  /** Goes on once {@code entry}, which does what this call asks for, has settled. */
  public void onceSettled(Entry entry, Runnable next) {
    sequence = entry.getSequence();
    sequencer.settling(entry).thenRun(next);
  }

  /**
   * Refuses because of what the map shows. Callers act on a refusal too, so it waits until the
   * entry behind it has settled, and until it is sure that this sequencer's map is not stale.
   */
  public void refuse(@Nullable Entry basis, Failure verdict) {
    CompletableFuture<Void> certain = sequencer.confirmLeadership();
    if (basis != null) {
      certain = CompletableFuture.allOf(certain, sequencer.settling(basis));
    }
    certain.thenRun(() -> answer.completeExceptionally(verdict));
  }

  /** Runs {@code decision} now, unless the call has been answered or has expired. */
  public void decide(Runnable decision) {
    try {
      if (!answer.isDone()) {
        validity.check();
        decision.run();
      }
    } catch (Failure failure) {
      answer.completeExceptionally(failure);
    }
  }

  /** Runs {@code decision} after {@code future}, unless the call has been answered by then. */
  public void decideAfter(CompletableFuture<Void> future, Runnable decision) {
    epoch.after(future, _ -> decide(decision));
  }
}
