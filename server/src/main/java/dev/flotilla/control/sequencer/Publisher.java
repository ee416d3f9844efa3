package dev.flotilla.control.sequencer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.catalog.Quorums;
import dev.flotilla.control.sequencer.FeedStream.Feeding;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.SharedRun;
import dev.flotilla.runtime.Watermark;
import dev.flotilla.wire.catalog.Entry;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** Streams stored entries to the routing replicas, and publishes those that enough have. */
public final class Publisher {
  private static final Duration HEARTBEAT_PERIOD = Duration.ofMillis(100);

  private static final Duration BATCH_PERIOD = Duration.ofMillis(25);

  /** With no quorum for this long, the sequencer makes way for one that may have it. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final Epoch epoch;
  private final Map<String, FeedStream> streams = new LinkedHashMap<>();
  private final Consumer<List<Entry>> onPublished;
  private final EncodedRanges encodedRanges;
  private final SharedRun<Void> batches;

  /** As in Raft, copies are counted only for entries of this epoch. */
  private final long opening;

  /** Each message carries the round that was current when it left. */
  private final Watermark confirmed = new Watermark(0);

  /** A write quorum knows that the entries up to here are published. */
  private final Watermark announced = new Watermark(0);

  private long round;
  private boolean roundScheduled;
  private long stored;
  private long quorumSeenNanos;

  Publisher(Epoch epoch, Consumer<List<Entry>> onPublished) {
    this.epoch = epoch;
    this.encodedRanges = new EncodedRanges(epoch.log);
    this.batches = new SharedRun<>(epoch.context.loop(), BATCH_PERIOD, this::sendBatch);
    this.onPublished = onPublished;
    this.stored = epoch.log.last().getSequence();
    this.opening = stored + 1;
    this.quorumSeenNanos = epoch.nanoTime();
    followFleet();
    epoch.every(HEARTBEAT_PERIOD, this::heartbeat);
  }

  void onStored(long sequence) {
    stored = sequence;
    advance();
  }

  /** Completes once it is certain that no later epoch had published anything before this call. */
  CompletableFuture<Void> confirmLeadership() {
    scheduleRound();
    return confirmed.reaching(round + 1);
  }

  /** Completes once the sites know what has been published so far, and so need no centre for it. */
  public CompletableFuture<Void> announce() {
    scheduleRound();
    return announced.reaching(epoch.log.published().getSequence());
  }

  boolean hasQuorum() {
    return quorums().canWrite(this::isAnswering);
  }

  /** Whether a replica answers, and counts. */
  private boolean isAnswering(String replica) {
    FeedStream stream = streams.get(replica);
    return stream != null && stream.isAnswering();
  }

  /**
   * Whether it could also store an entry. One whose disk hangs only keeps a sequencer in office.
   */
  public boolean isFit(String replica) {
    FeedStream stream = streams.get(replica);
    return stream != null && stream.isAnswering() && !stream.isDiskHung();
  }

  /** The last entry that is on a replica's disk, as it said while it counted. */
  public long held(String replica) {
    return progress(replica, FeedStream::held);
  }

  private void followFleet() {
    List<String> replicas =
        quorums().replicas(epoch.context.topology()).stream().map(Node::name).toList();
    streams.keySet().retainAll(Set.copyOf(replicas));
    for (String replica : replicas) {
      streams.computeIfAbsent(
          replica,
          _ ->
              new FeedStream(
                  epoch, replica, stored, encodedRanges, announced::isAwaited, this::onProgress));
    }
  }

  private void scheduleRound() {
    if (!roundScheduled) {
      roundScheduled = true;
      epoch.after(Duration.ofMillis(1), this::startRound);
    }
  }

  private void startRound() {
    roundScheduled = false;
    round++;
    advance();
  }

  private void advance() {
    for (FeedStream stream : streams.values()) {
      if (stream.feeding() == Feeding.AT_ONCE) {
        stream.advance(stored, round);
      } else {
        batches.join();
      }
    }
  }

  private CompletableFuture<Void> sendBatch() {
    if (!epoch.isOver()) {
      streams.values().forEach(stream -> stream.advance(stored, round));
    }
    return completedFuture(null);
  }

  private void heartbeat() {
    followFleet();
    FeedTree.arrange(streams.values(), quorums(), epoch.context.topology());
    // A stream that has changed its place may be behind.
    sendBatch();
    vouch();
    streams.values().forEach(FeedStream::heartbeat);
    if (hasQuorum()) {
      quorumSeenNanos = epoch.nanoTime();
    } else if (epoch.nanoTime() - quorumSeenNanos > PATIENCE.toNanos()) {
      epoch.end(Code.UNAVAILABLE.because("too few routing replicas are within reach"));
    }
  }

  /**
   * Lets the replicas know how current they are. Earlier epochs' entries come before the opening.
   */
  private void vouch() {
    if (epoch.log.published().getSequence() >= opening) {
      long ledAtNanos =
          quorums()
              .written(replica -> {
                FeedStream stream = streams.get(replica);
                return stream == null ? Long.MIN_VALUE : stream.followedAtNanos();
              });
      streams.values().forEach(stream -> stream.onLedAt(ledAtNanos));
    }
  }

  private void onProgress() {
    long held = quorums().written(this::held);
    if (held >= opening && held > epoch.log.published().getSequence()) {
      onPublished.accept(epoch.log.publishOwn(held));
    }
    if (confirmed.isAwaited()) {
      confirmed.raise(quorums().written(replica -> progress(replica, FeedStream::confirmedRound)));
    }
    if (announced.isAwaited()) {
      announced.raise(quorums().written(replica -> progress(replica, FeedStream::knownPublished)));
    }
  }

  private long progress(String replica, ToLongFunction<FeedStream> measure) {
    FeedStream stream = streams.get(replica);
    return stream == null ? 0 : measure.applyAsLong(stream);
  }

  private Quorums quorums() {
    return epoch.log.map().fleet().quorums();
  }
}
