package dev.flotilla.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.OwnClock;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.SharedRun;
import dev.flotilla.wire.feed.Append;
import dev.flotilla.wire.feed.Appended;
import dev.flotilla.wire.feed.Voucher;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica up to date while no sequencer feeds it, and knows when it last was. A replica
 * that is cut off still answers, so its callers need that to bound how late they act.
 *
 * <p>Being fed proves nothing: an append may have lain in a socket, or come from a sequencer that
 * has been replaced. So the age counts from a time of this replica's own: the start of a complete
 * round, or a reply that the sequencer has since given back in a {@link Voucher}.
 */
final class ReplicaFreshness {
  /** The age of a replica that has not been in touch since it started. */
  private static final Duration UNKNOWN = Duration.ofDays(365);

  private static final Duration POLL = Duration.ofMillis(20);

  /** An edge gives a token's check little more than this. */
  private static final Duration PATIENCE = Duration.ofMillis(450);

  private final Loop loop;
  private final OwnClock clock;
  private final CatalogLog log;
  private final Voter voter;
  private final CatchUpRounds rounds;
  private final SharedRun<Boolean> settling;
  private final CompletableFuture<Void> firstCurrent = new CompletableFuture<>();
  private long currentAtNanos;

  /** A voucher that the log has yet to reach. */
  private @Nullable Voucher awaited;

  ReplicaFreshness(NodeContext context, CatalogLog log, Voter voter, CatchUpRounds rounds) {
    this.loop = context.loop();
    this.clock = new OwnClock(context);
    this.log = log;
    this.voter = voter;
    this.rounds = rounds;
    this.settling = new SharedRun<>(loop, POLL, this::settle);
    this.currentAtNanos = clock.nanos() - UNKNOWN.toNanos();
  }

  void tick() {
    if (!voter.isFed()) {
      renewByRound();
    }
  }

  /** Gives the voter an append, and dates its reply. */
  CompletableFuture<Appended> append(String from, Append append) {
    CompletableFuture<Appended> reply = voter.append(from, append);
    redeem();
    if (awaited == null && clock.owns(append.getVoucher().getReply())) {
      awaited = append.getVoucher();
    }
    return reply.thenApply(it -> it.toBuilder().setNow(clock.now()).build());
  }

  /** The replica shows every change that was acknowledged this long ago. */
  Duration age() {
    redeem();
    return Duration.ofNanos(clock.nanos() - currentAtNanos);
  }

  /** Whether the replica has started on an old or empty disk, and has not caught up since. */
  boolean hasGoneBack() {
    redeem();
    return voter.hasGoneBack() && !firstCurrent.isDone() && !rounds.hasHeardOut();
  }

  /** Completes once the replica shows every change that was acknowledged before it started. */
  CompletableFuture<Void> firstCurrent() {
    return firstCurrent;
  }

  /** Gives a replica that is fed again, after a start or a pause, a moment to become current. */
  CompletableFuture<?> settled() {
    return isCurrent() || !voter.isFed()
        ? completedFuture(null)
        : CompletableFuture.anyOf(settling.join(), Futures.delay(loop, PATIENCE));
  }

  private CompletableFuture<Boolean> settle() {
    if (!isCurrent()) {
      renewByRound();
    }
    return Futures.poll(loop, POLL, PATIENCE, this::isCurrent);
  }

  private boolean isCurrent() {
    return RoutingClient.isCurrent(age().toMillis());
  }

  private void redeem() {
    if (awaited != null
        && log.isWhole()
        && log.published().getSequence() >= awaited.getPublished()) {
      wasCurrentAt(awaited.getReply().getNanos());
      awaited = null;
    }
  }

  private void renewByRound() {
    long askedNanos = clock.nanos();
    rounds
        .joinToLearnPublished()
        .thenAccept(complete -> {
          if (complete) {
            wasCurrentAt(askedNanos);
          }
        });
  }

  private void wasCurrentAt(long nanos) {
    currentAtNanos += Math.max(0, nanos - currentAtNanos);
    voter.onCurrent();
    firstCurrent.complete(null);
  }
}
