package dev.flotilla.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.catalog.feed.FeedCalls;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.SharedRun;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a replica up to date while no sequencer feeds it, and knows when it last was. A replica
 * that is cut off still answers, so its callers need that to bound how late they act.
 *
 * <p>Being fed proves nothing: an append may have lain in a socket, or come from a sequencer that
 * has been replaced. So the age counts from when this replica last asked, and was answered by a
 * sequencer that then had its leadership confirmed, or by a round.
 */
final class Freshness {
  /** The age of a replica that has not been in touch since it started. */
  private static final Duration UNKNOWN = Duration.ofDays(365);

  private static final Duration RENEW_AFTER = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration POLL = Duration.ofMillis(20);

  /** An edge gives a token's check little more than this. */
  private static final Duration PATIENCE = Duration.ofMillis(450);

  private final NodeContext context;
  private final Loop loop;
  private final CatalogLog log;
  private final Voter voter;
  private final Rounds rounds;
  private final SharedRun<Void> renewals;
  private long currentAtNanos;

  Freshness(NodeContext context, CatalogLog log, Voter voter, Rounds rounds) {
    this.context = context;
    this.loop = context.loop();
    this.log = log;
    this.voter = voter;
    this.rounds = rounds;
    this.renewals = new SharedRun<>(loop, POLL, this::renew);
    this.currentAtNanos = loop.nanoTime() - UNKNOWN.toNanos();
  }

  void tick() {
    if (!voter.isFed()) {
      renewByRound();
    } else if (age().compareTo(RENEW_AFTER) > 0) {
      renewals.join();
    }
  }

  /** The replica shows every change that was acknowledged this long ago. */
  Duration age() {
    return Duration.ofNanos(loop.nanoTime() - currentAtNanos);
  }

  /** Gives a replica that is fed again, after a start or a pause, a moment to become current. */
  CompletableFuture<?> settled() {
    return RoutingClient.isCurrent(age().toMillis()) || !voter.isFed()
        ? completedFuture(null)
        : CompletableFuture.anyOf(renewals.join(), Futures.delay(loop, PATIENCE));
  }

  private CompletableFuture<Void> renew() {
    long askedNanos = loop.nanoTime();
    String sequencer = voter.sequencer();
    if (sequencer.isEmpty()) {
      return renewByRound();
    }
    return context
        .network()
        .call(sequencer, FeedCalls.CONFIRM, Empty.getDefaultInstance(), TIMEOUT)
        .thenCompose(end ->
            Futures.poll(
                loop, POLL, TIMEOUT, () -> log.published().getSequence() >= end.getSequence()))
        .exceptionally(_ -> false)
        .thenCompose(reached -> {
          if (!reached) {
            return renewByRound();
          }
          wasCurrentAt(askedNanos);
          return completedFuture(null);
        });
  }

  private CompletableFuture<Void> renewByRound() {
    long askedNanos = loop.nanoTime();
    return rounds
        .joinToLearnPublished()
        .thenAccept(complete -> {
          if (complete) {
            wasCurrentAt(askedNanos);
          }
        });
  }

  private void wasCurrentAt(long nanos) {
    currentAtNanos += Math.max(0, nanos - currentAtNanos);
  }
}
