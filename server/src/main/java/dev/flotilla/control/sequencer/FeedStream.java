package dev.flotilla.control.sequencer;

import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.catalog.CatalogPositions;
import dev.flotilla.catalog.feed.FeedCalls;
import dev.flotilla.catalog.feed.FeedReader;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.feed.Append;
import dev.flotilla.wire.feed.Appended;
import dev.flotilla.wire.feed.FeedStatus;
import dev.flotilla.wire.feed.Position;
import dev.flotilla.wire.feed.Voucher;
import dev.flotilla.wire.order.Moment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The sequencer's pipeline of entries to one routing replica. */
final class FeedStream {
  /** How the replica gets its entries. See {@link FeedTree}. */
  enum Feeding {
    AT_ONCE,
    IN_BATCHES,
    /** The stream then only keeps in touch. */
    BY_PEER
  }

  /**
   * Between heartbeats to a replica that publishing does not wait for, or that has no news coming.
   */
  private static final Duration SLOW_HEARTBEAT = Duration.ofMillis(250);

  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_ENTRIES = 500;

  /** Enough that an entry seldom waits for an answer from a distant site before it leaves. */
  private static final int MAX_IN_FLIGHT = 16;

  /** At a high rate a batch is several messages, and peers that missed one would have to ask. */
  private static final int NEARLY_CURRENT = MAX_ENTRIES * MAX_IN_FLIGHT / 2;

  private final Epoch epoch;
  private final CatalogLog log;
  private final String replica;
  private final EncodedRanges encodedRanges;
  private final BooleanSupplier isAnnouncing;
  private final Runnable onProgress;

  /** When each unanswered message left. */
  private final Queue<Long> inFlight = new ArrayDeque<>();

  private Feeding feeding = Feeding.AT_ONCE;
  private List<String> passOnTo = List.of();
  private long sentNanos;
  private long roundTripNanos = TIMEOUT.toNanos();

  private long stored;
  private long round;
  private long sent;
  private long sentRound;
  private long sentPublished;
  private long held;
  private long knownPublished;
  private long confirmedRound;

  /** When the last message left that the replica answered while it counted. */
  private long followedAtNanos = Long.MIN_VALUE;

  /** The reply that is next to be vouched for, and when it came. */
  private @Nullable Moment reply;

  private long replyNanos;
  private @Nullable Voucher voucher;

  /** Counts rewinds, so that refusals of what was sent before one do not cause another. */
  private int generation;

  /** While false, only heartbeats are sent. */
  private boolean flowing = true;

  private boolean answering = true;
  private boolean diskHung;
  private boolean copying;

  FeedStream(
      Epoch epoch,
      String replica,
      long stored,
      EncodedRanges encodedRanges,
      BooleanSupplier isAnnouncing,
      Runnable onProgress) {
    this.isAnnouncing = isAnnouncing;
    this.encodedRanges = encodedRanges;
    this.epoch = epoch;
    this.log = epoch.log;
    this.replica = replica;
    this.onProgress = onProgress;
    this.stored = stored;
    this.sent = stored;
  }

  String replica() {
    return replica;
  }

  Feeding feeding() {
    return feeding;
  }

  boolean passesOn() {
    return !passOnTo.isEmpty();
  }

  /** How long an answer takes, or the one that it owes has taken if that is longer. */
  long delayNanos() {
    return Math.max(roundTripNanos, inFlight.isEmpty() ? 0 : epoch.nanoTime() - inFlight.element());
  }

  void feed(Feeding how, List<String> peers) {
    if (feeding == Feeding.BY_PEER && how != Feeding.BY_PEER) {
      generation++;
      flowing = answering;
      sent = log.published().getSequence();
    }
    feeding = how;
    passOnTo = peers;
  }

  /** The last entry that is on the disk of the replica, as it said while it counted. */
  long held() {
    return held;
  }

  /** The last entry that its disk records as published. */
  long knownPublished() {
    return knownPublished;
  }

  long confirmedRound() {
    return confirmedRound;
  }

  long followedAtNanos() {
    return followedAtNanos;
  }

  /** No later epoch had published anything by {@code nanos}. The next message says so. */
  void onLedAt(long nanos) {
    if (reply != null && nanos > replyNanos) {
      voucher =
          Voucher.newBuilder().setReply(reply).setPublished(log.published().getSequence()).build();
      reply = null;
    }
  }

  boolean isAnswering() {
    return answering;
  }

  boolean isDiskHung() {
    return diskHung;
  }

  void advance(long stored, long round) {
    this.stored = stored;
    this.round = round;
    pump();
  }

  void heartbeat() {
    boolean hasNews = !flowing || sentPublished < log.published().getSequence();
    boolean due =
        (feeding == Feeding.AT_ONCE && hasNews)
            || epoch.nanoTime() - sentNanos >= SLOW_HEARTBEAT.toNanos();
    if (!due || !inFlight.isEmpty()) {
      return;
    }
    if (feeding == Feeding.BY_PEER) {
      call(Append.newBuilder());
    } else {
      send(0);
    }
  }

  private void pump() {
    while (flowing
        && feeding != Feeding.BY_PEER
        && inFlight.size() < MAX_IN_FLIGHT
        && (sent < stored || sentRound < round)) {
      send(MAX_ENTRIES);
    }
  }

  private void send(int limit) {
    long published = log.published().getSequence();
    Append.Builder append = Append.newBuilder().setPublished(published);
    sentPublished = published;
    Position previous = canContinue() ? log.position(sent) : null;
    if (previous == null || copying) {
      append.setTooFarBehind(true);
      flowing = false;
    } else {
      long through = Math.min(stored, sent + limit);
      append.setPrevious(previous).setStretch(encodedRanges.between(sent, through));
      if (through - sent == MAX_ENTRIES) {
        epoch.trimmer.hold();
      }
      sent = through;
      // What a replica is sent while it catches up would only make its peers think themselves fed.
      if (stored - sent <= NEARLY_CURRENT) {
        append.addAllPassOnTo(passOnTo);
      }
    }
    call(append);
  }

  /** A long way is for the replica's peers to send, or the sequencer would have no time left. */
  private boolean canContinue() {
    return CatalogPositions.isPast(log.horizon(), sent)
        && log.published().getSequence() - sent <= FeedReader.FAR_BEHIND;
  }

  private void call(Append.Builder append) {
    append.setAnnouncing(isAnnouncing.getAsBoolean()).setNow(epoch.orderClock.now());
    if (voucher != null) {
      append.setVoucher(voucher);
      voucher = null;
    }
    sentRound = round;
    sentNanos = epoch.nanoTime();
    inFlight.add(sentNanos);
    Sent message = new Sent(sentNanos, round, generation, feeding != Feeding.BY_PEER);
    epoch.after(
        epoch
            .context
            .network()
            .call(replica, FeedCalls.APPEND, append.setEpoch(epoch.number).build(), TIMEOUT),
        appended -> onAnswer(message, appended),
        _ -> onSilence());
  }

  private record Sent(long nanos, long round, int generation, boolean feeds) {}

  private void onAnswer(Sent message, Appended appended) {
    long tookNanos = epoch.nanoTime() - inFlight.remove();
    // It falls at once and rises slowly, so that one late answer does not change the tree.
    roundTripNanos = Math.min(tookNanos, roundTripNanos + (tookNanos - roundTripNanos) / 16);
    FeedStatus status = appended.getStatus();
    if (status.getPromised() > epoch.number) {
      epoch.end(Code.NOT_LEADER.because(replica + " has promised a later epoch"));
      return;
    }
    if (reply == null) {
      reply = appended.getNow();
      replyNanos = epoch.nanoTime();
    }
    answering = status.getCounts();
    diskHung = appended.getDiskHung();
    copying = !status.getWhole();
    if (appended.getAccepted()) {
      flowing = true;
    } else if (message.feeds() && message.generation() == generation) {
      generation++;
      sent = Math.min(status.getPublished(), stored);
      flowing = !copying && canContinue();
    }
    if (status.getCounts()) {
      // A log that ends in this epoch agrees with the sequencer's, whoever brought the entries.
      Position last = status.getLast();
      held =
          Math.max(
              held, last.getEpoch() == epoch.number && status.getWhole() ? last.getSequence() : 0);
      knownPublished = status.getPublished();
      confirmedRound = Math.max(confirmedRound, message.round());
      followedAtNanos = Math.max(followedAtNanos, message.nanos());
      onProgress.run();
    }
    pump();
  }

  /** The next heartbeat finds out what the replica has missed. */
  private void onSilence() {
    inFlight.remove();
    answering = false;
    flowing = false;
    sent = stored;
  }
}
