package dev.flotilla.control.sequencer;

import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Watermark;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.shard.Cursor;
import dev.flotilla.wire.shard.Follow;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Hands one shard its published entries, again and again, until it has committed them. */
final class ShardDelivery {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(50);
  private static final int MAX_ENTRIES = 200;
  private static final int MAX_IN_FLIGHT = 8;

  private final Epoch epoch;
  private final ShardClient shards;
  private final ShardProbes probes;
  private final ShardObservedCommits observedCommits;
  private final int shard;
  private final Consumer<Database> onUnborn;

  /** The shard has committed all of its entries up to here. */
  private final Watermark committed;

  private long sent;
  private int inFlight;
  private boolean paused;

  /** When the shard last answered well, or was first asked after that. */
  private long waitingSinceNanos;

  private boolean failing;

  ShardDelivery(
      Epoch epoch,
      ShardClient shards,
      ShardProbes probes,
      ShardObservedCommits observedCommits,
      int shard,
      Consumer<Database> onUnborn) {
    this.onUnborn = onUnborn;
    this.epoch = epoch;
    this.shards = shards;
    this.probes = probes;
    this.observedCommits = observedCommits;
    this.shard = shard;
    this.sent = epoch.log.map().delivered();
    this.committed = new Watermark(sent);
  }

  long committed() {
    return committed.level();
  }

  CompletableFuture<Void> committing(long sequence) {
    return committed.reaching(sequence);
  }

  boolean isBehind() {
    return committed.level() < lastPublished();
  }

  /** Whether the shard has owed an answer for longer than {@code patience}. */
  boolean isSilentFor(Duration patience) {
    return (failing || inFlight > 0) && epoch.nanoTime() - waitingSinceNanos > patience.toNanos();
  }

  /** Sends the shard's newest entries as they are, if they are next, to spare reading them back. */
  void onPublished(List<Entry> entries) {
    Entry first = entries.getFirst();
    if (first.getPreviousInShard() <= committed.level()) {
      // An idle shard's cursor is old, and would hold back trimming each time that it got an entry.
      committed.raise(first.getSequence() - 1);
    }
    if (canSend() && first.getPreviousInShard() <= sent && entries.size() <= MAX_ENTRIES) {
      sent = entries.getLast().getSequence();
      send(entries, sent);
    }
    pump();
  }

  private boolean canSend() {
    return !paused && inFlight < MAX_IN_FLIGHT;
  }

  void pump() {
    while (canSend() && sent < lastPublished()) {
      List<Entry> entries = epoch.log.entriesOf(shard, sent, MAX_ENTRIES);
      sent = entries.isEmpty() ? lastPublished() : entries.getLast().getSequence();
      send(entries, entries.isEmpty() ? 0 : sent);
    }
  }

  /** Finds out whether an idle shard still has a leader. */
  CompletableFuture<?> probe() {
    return inFlight == 0 && !isBehind()
        ? send(List.of(), 0)
        : CompletableFuture.completedFuture(null);
  }

  private CompletableFuture<Cursor> send(List<Entry> entries, long through) {
    if (inFlight++ == 0 && !failing) {
      waitingSinceNanos = epoch.nanoTime();
    }
    Follow follow =
        Follow.newBuilder()
            .setShard(shard)
            .addAllEntries(entries)
            .setDelivered(committed())
            .setObserved(observedCommits.observedCommit(shard))
            .build();
    CompletableFuture<Cursor> call = shards.call(shard, ShardCalls.FOLLOW, follow, TIMEOUT);
    epoch.after(call, reply -> onReply(follow, reply, through), _ -> retryAfter(committed.level()));
    return call;
  }

  private void onReply(Follow follow, Cursor reply, long through) {
    if (reply.hasObservedCommit()) {
      observedCommits.advance(follow.getObserved(), reply.getObservedCommit());
    }
    if (reply.getSequence() > epoch.log.published().getSequence()) {
      // The cursor counts a successor's entries, which have the numbers of this epoch's next ones.
      epoch.end(Code.NOT_LEADER.because("shard " + shard + " has entries of a later sequencer"));
      return;
    }
    reply.getUnbornList().forEach(onUnborn);
    long cursor =
        reply.getIsStarting()
            ? Math.min(reply.getSequence(), committed.level())
            : reply.getSequence();
    if (cursor < through) {
      retryAfter(cursor);
    } else {
      inFlight--;
      failing = false;
      waitingSinceNanos = epoch.nanoTime();
    }
    // A cursor can run ahead, when a host has had the entries from its routing replica.
    sent = Math.max(sent, cursor);
    committed.raise(cursor);
    pump();
  }

  private void retryAfter(long cursor) {
    inFlight--;
    failing = true;
    if (!paused) {
      paused = true;
      epoch.after(
          RETRY_PAUSE,
          () -> {
            paused = false;
            sent = cursor;
            pump();
            probes.onFailed(shard);
          });
    }
  }

  private long lastPublished() {
    return epoch.log.tallies().last(shard);
  }
}
