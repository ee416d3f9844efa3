package dev.flotilla.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.catalog.feed.FeedCalls;
import dev.flotilla.catalog.feed.FeedReader;
import dev.flotilla.catalog.feed.QuorumPoll;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.ClockReading;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.KnownOld;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.wire.feed.Append;
import dev.flotilla.wire.feed.Appended;
import dev.flotilla.wire.feed.FeedStatus;
import dev.flotilla.wire.feed.Inquiry;
import dev.flotilla.wire.feed.Promise;
import dev.flotilla.wire.routing.Placements;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A routing replica's part in publishing: it promises epochs, and puts entries on its disk. */
final class Voter {
  /** A sequencer that has been silent for this long may be replaced. */
  private static final Duration SILENCE = Duration.ofSeconds(1);

  /** How long a replica that is far behind tries its peers alone, before it burdens the centre. */
  private static final Duration PEERS_FIRST = Duration.ofSeconds(3);

  private static final byte[] PROMISE = new Key().tag('P').bytes();

  private final NodeContext context;
  private final CatalogLog log;
  private final FeedReader reader;
  private Promise promise;
  private KnownOld knownOld;

  /** The last status that a sequencer was given. All of it is on disk. */
  private FeedStatus durable = FeedStatus.getDefaultInstance();

  private String sequencer = "";
  private @Nullable ClockReading sequencerClock;
  private long heardNanos;
  private long acceptedNanos;

  Voter(NodeContext context, CatalogLog log, FeedReader reader) {
    this.context = context;
    this.log = log;
    this.reader = reader;
    Promise stored = Records.get(context.store(), Space.ROUTING, PROMISE, Promise.parser());
    this.promise = stored == null ? Promise.getDefaultInstance() : stored;
    this.knownOld = KnownOld.ofCatalog(context.store());
    this.acceptedNanos = context.loop().nanoTime() - SILENCE.toNanos();
  }

  /** False while the disk may have lost promises, or entries, that others rely on. */
  boolean remembers() {
    return promise.getIncarnation() == context.store().incarnation();
  }

  boolean counts() {
    return remembers() && log.isAboveFloor();
  }

  /** Disks that may be old can elect a sequencer, but cannot tell where the log ends. */
  boolean isSure() {
    return counts() && knownOld.isEmpty();
  }

  /** Whether it counts, and its disk has not been shown to be old. */
  boolean mayBeWhole() {
    return counts() && !knownOld.isProven();
  }

  /** Whether its disk is empty or has been shown to be old, which no power cut explains. */
  boolean hasGoneBack() {
    return isBlank() || knownOld.isProven();
  }

  private boolean isBlank() {
    return promise.getIncarnation() == 0;
  }

  /** The log has every published entry, so an old disk has been made good. */
  void onCurrent() {
    if (!knownOld.isEmpty()) {
      context.store().write(knownOld.clearing());
      knownOld = KnownOld.ofCatalog(context.store());
    }
  }

  /** Whether a sequencer is keeping the log up to date. */
  boolean isFed() {
    return isRecent(acceptedNanos);
  }

  /**
   * The replica promised nothing above {@code epoch}, and is to count again from the best log of
   * its peers. Unless a read quorum of them is sure of that log, their disks may all be old. A
   * blank replica has only what it has copied, and is as old as that.
   */
  void recover(long epoch, QuorumPoll peers) {
    if (!log.map().fleet().quorums().canRead(peers::isSure)) {
      long incarnation = context.store().incarnation();
      boolean isOld = isBlank() && peers.hasOnlyOldDisks();
      context
          .store()
          .write(
              isOld ? KnownOld.provingCatalog(incarnation) : KnownOld.doubtingCatalog(incarnation));
      knownOld = KnownOld.ofCatalog(context.store());
    }
    log.raiseFloor(peers.best());
    context.store().outdateEarlierDisks(KnownOld.CATALOG);
    save(
        Promise.newBuilder()
            .setEpoch(Math.max(epoch, promised()))
            .setIncarnation(context.store().incarnation()));
  }

  CompletableFuture<FeedStatus> inquire(String from, Inquiry inquiry) {
    if (inquiry.getPublished() != 0) {
      return learn(from, inquiry.getPublished()).thenCompose(_ -> onceDurable(status().build()));
    }
    if (inquiry.getFence() == 0) {
      return completedFuture(status().build());
    }
    boolean fenced = raisePromise(inquiry.getFence());
    return onceDurable(status().setFenced(fenced).build());
  }

  private CompletableFuture<Void> learn(String peer, long published) {
    if (published <= log.published().getSequence() || !context.topology().isInService(peer)) {
      return completedFuture(null);
    }
    FeedStatus offer = FeedStatus.newBuilder().setWhole(true).setPublished(published).build();
    reader.offer(context.topology().node(peer), offer);
    return reader.drained();
  }

  CompletableFuture<Appended> append(String from, Append append) {
    boolean accepted = false;
    if (append.getEpoch() >= promised()) {
      raisePromise(append.getEpoch());
      sequencer = from;
      heardNanos = context.loop().nanoTime();
      sequencerClock = new ClockReading(from, append.getNow(), heardNanos);
      if (append.getTooFarBehind()) {
        if (heardNanos - acceptedNanos > PEERS_FIRST.toNanos()) {
          reader.offerSequencer(context.topology().node(from), append.getPublished());
        }
      } else if (append.hasPrevious()) {
        passOn(append);
        accepted = accept(append);
      }
    }
    FeedStatus now = status().build();
    Appended.Builder answer = Appended.newBuilder().setAccepted(accepted);
    // That more is published need not be on disk yet, so a heartbeat costs no fsync.
    boolean onlyPublished =
        accepted
            && !append.getAnnouncing()
            && now.toBuilder().setPublished(durable.getPublished()).build().equals(durable);
    if (onlyPublished || now.equals(durable)) {
      return completedFuture(answer.setStatus(durable).build());
    }
    return context
        .store()
        .sync()
        .thenApply(_ -> {
          durable = now;
          return answer.setStatus(now).build();
        });
  }

  /** Takes what the sequencer has sent by way of a peer, and reads any gap from that peer. */
  void takeFromPeer(String peer, Append append) {
    if (append.getEpoch() < promised()) {
      return;
    }
    raisePromise(append.getEpoch());
    if (!accept(append) && log.isWhole() && context.topology().isInService(peer)) {
      FeedStatus.Builder offer =
          FeedStatus.newBuilder().setWhole(true).setLast(append.getPrevious());
      reader.offer(context.topology().node(peer), offer.build());
    }
  }

  private void passOn(Append append) {
    Append onward = append.toBuilder().clearPassOnTo().clearVoucher().build();
    for (String peer : append.getPassOnToList()) {
      context.network().send(peer, FeedCalls.PASS_ON, onward);
    }
  }

  private boolean accept(Append append) {
    boolean accepted =
        log.isWhole()
            && log.accept(append.getPrevious(), append.getStretch(), append.getPublished());
    if (accepted) {
      acceptedNanos = context.loop().nanoTime();
    }
    return accepted;
  }

  FeedStatus.Builder status() {
    return FeedStatus.newBuilder()
        .setLast(log.last())
        .setPublished(log.published().getSequence())
        .setPromised(promised())
        .setWhole(log.isWhole())
        .setCounts(counts())
        .setKnownOld(!knownOld.isEmpty())
        .setUnproven(!knownOld.isEmpty() && !knownOld.isProven())
        .setSequencer(isRecent(heardNanos) ? sequencer : "");
  }

  /** Tells an edge where to send its next change, and the clock by which that must expire. */
  Placements withSequencer(Placements answer) {
    return sequencerClock == null || !isRecent(heardNanos)
        ? answer
        : answer.toBuilder()
            .setSequencer(sequencer)
            .setSequencerClock(sequencerClock.reachedBy(context.loop().nanoTime()))
            .build();
  }

  /** An entry that came from a peer shows that its epoch has begun, as a fence would have. */
  private long promised() {
    return Math.max(promise.getEpoch(), log.last().getEpoch());
  }

  private boolean raisePromise(long epoch) {
    if (epoch <= promised()) {
      return false;
    }
    save(promise.toBuilder().setEpoch(epoch));
    return true;
  }

  private void save(Promise.Builder next) {
    promise = next.build();
    context.store().write(new Batch().put(Space.ROUTING, PROMISE, promise.toByteArray()));
  }

  private boolean isRecent(long nanos) {
    return context.loop().nanoTime() - nanos < SILENCE.toNanos();
  }

  private <T> CompletableFuture<T> onceDurable(T answer) {
    return context.store().sync().thenApply(_ -> answer);
  }
}
