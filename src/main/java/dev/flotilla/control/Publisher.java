package dev.flotilla.control;

import dev.flotilla.catalog.Quorums;
import dev.flotilla.fleet.Role;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Entry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** Streams stored entries to every routing replica, and publishes those that enough have. */
final class Publisher {
  private static final Duration HEARTBEAT_PERIOD = Duration.ofMillis(100);

  /** With no quorum for this long, the sequencer makes way for one that may have it. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final Term term;
  private final int writeQuorum;
  private final List<FeedStream> streams;
  private final Consumer<List<Entry>> onPublished;

  /** As in Raft, copies are counted only for entries of this epoch. */
  private final long opening;

  /** Each message carries the round that was current when it left. */
  private final Watermark confirmed = new Watermark(0);

  private long round;
  private boolean roundScheduled;
  private long stored;
  private long quorumSeenNanos;

  Publisher(Term term, Consumer<List<Entry>> onPublished) {
    this.term = term;
    this.writeQuorum = Quorums.of(term.context.topology()).write();
    this.onPublished = onPublished;
    this.stored = term.log.last().getSequence();
    this.opening = stored + 1;
    this.quorumSeenNanos = term.nanoTime();
    this.streams =
        term.context.topology().with(Role.ROUTING).stream()
            .map(node -> new FeedStream(term, node.name(), this::onProgress))
            .toList();
    term.every(HEARTBEAT_PERIOD, this::heartbeat);
  }

  void onStored(long sequence) {
    stored = sequence;
    streams.forEach(stream -> stream.advance(stored, round));
  }

  /** Completes once it is certain that no later epoch had published anything before this call. */
  CompletableFuture<Void> confirmLeadership() {
    if (!roundScheduled) {
      roundScheduled = true;
      term.after(Duration.ofMillis(1), this::startRound);
    }
    return confirmed.reaching(round + 1);
  }

  boolean hasQuorum() {
    return streams.stream().filter(FeedStream::isAnswering).count() >= writeQuorum;
  }

  private void startRound() {
    roundScheduled = false;
    round++;
    streams.forEach(stream -> stream.advance(stored, round));
  }

  private void heartbeat() {
    streams.forEach(FeedStream::heartbeat);
    if (hasQuorum()) {
      quorumSeenNanos = term.nanoTime();
    } else if (term.nanoTime() - quorumSeenNanos > PATIENCE.toNanos()) {
      term.end(Code.UNAVAILABLE.because("too few routing replicas are within reach"));
    }
  }

  private void onProgress() {
    long held = reachedByQuorum(FeedStream::held);
    if (held >= opening && held > term.log.published().getSequence()) {
      onPublished.accept(term.log.publishOwn(held));
    }
    confirmed.raise(reachedByQuorum(FeedStream::confirmedRound));
  }

  private long reachedByQuorum(ToLongFunction<FeedStream> progress) {
    long[] sorted = streams.stream().mapToLong(progress).sorted().toArray();
    return sorted[sorted.length - writeQuorum];
  }
}
