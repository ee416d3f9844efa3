package dev.flotilla.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.catalog.CatalogPositions;
import dev.flotilla.catalog.Quorums;
import dev.flotilla.catalog.feed.FeedReader;
import dev.flotilla.catalog.feed.QuorumPoll;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.SharedRun;
import dev.flotilla.wire.feed.FeedStatus;
import dev.flotilla.wire.feed.Position;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Catch-up rounds: a replica asks its peers where they stand, and takes the best of their logs. */
final class CatchUpRounds {
  /** The pause between rounds grows with the fleet, to keep a replica's calls at this rate. */
  private static final Duration PAUSE_PER_PEER = Duration.ofMillis(1);

  /**
   * A replica that needs longer to catch up gives what it has, and reads on. A second's entries can
   * take seven round trips on a connection that has been idle.
   */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private static final Duration FEED_LAG = Duration.ofMillis(50);

  private static final Duration LOOK_PERIOD = Duration.ofMillis(10);

  /**
   * A round is {@code heardOut} if the log has reached the best of a read quorum, and {@code
   * complete} if those replicas are also sure that their disks have not gone back.
   */
  private record Round(QuorumPoll poll, boolean heardOut, boolean complete) {}

  private final NodeContext context;
  private final CatalogLog log;
  private final Voter voter;
  private final FeedReader reader;

  /** A run ends with its poll, so a caller never waits for an earlier round's entries. */
  private final SharedRun<CompletableFuture<Round>> runs;

  private final Counter started;
  private boolean hasHeardOut;

  CatchUpRounds(NodeContext context, CatalogLog log, Voter voter, FeedReader reader) {
    this.context = context;
    this.log = log;
    this.voter = voter;
    this.reader = reader;
    this.runs = new SharedRun<>(context.loop(), this::pause, this::run);
    this.started = context.metrics().counter("flotilla.routing.rounds");
  }

  /**
   * Waits for a round that starts after this call. The result is true if the log then holds every
   * entry that had been published before the call.
   */
  CompletableFuture<Boolean> join() {
    return nextRound().thenApply(Round::complete);
  }

  /**
   * As {@link #join}, but the result is true only if the log also knows to be published every entry
   * that the sequencer had announced.
   */
  CompletableFuture<Boolean> joinToLearnPublished() {
    return joinToLearnPublished(Round::complete);
  }

  /**
   * Like {@link #joinToLearnPublished}, but replicas count that cannot rule out old disks. Shards
   * wait for this after a power cut, and so it must not need the centre. One whose mark shows an
   * old disk still does not count.
   */
  CompletableFuture<Boolean> joinToLearnPlacements() {
    return joinToLearnPublished(Round::heardOut);
  }

  private CompletableFuture<Boolean> joinToLearnPublished(Predicate<Round> isEnough) {
    return nextRound()
        .thenCompose(round ->
            readUntil(() -> knowsPublished(round.poll()), round.poll())
                .thenApply(_ -> {
                  boolean knows = knowsPublished(round.poll());
                  hasHeardOut |= knows && round.heardOut();
                  return knows && isEnough.test(round);
                }));
  }

  /** Whether some round since the start has left it as well off as a power cut would have. */
  boolean hasHeardOut() {
    return hasHeardOut;
  }

  /** The refusal for an answer that needed a complete round. */
  static Failure tooFewSites() {
    return Code.UNAVAILABLE.because("too few sites are within reach to be sure of the answer");
  }

  /** The other replicas, by this one's log. */
  List<Node> peers() {
    return quorums().replicas(context.topology()).stream()
        .filter(node -> !node.name().equals(context.name()))
        .toList();
  }

  /** Only voters' answers count, but a replica that is not fed may not know who votes by now. */
  private List<Node> peersToAsk() {
    Quorums quorums = quorums();
    return voter.isFed()
        ? peers().stream().filter(peer -> quorums.isVoter(peer.name())).toList()
        : peers();
  }

  private Duration pause() {
    return PAUSE_PER_PEER.multipliedBy(peersToAsk().size());
  }

  private CompletableFuture<Round> nextRound() {
    return runs.join().thenCompose(round -> round);
  }

  private CompletableFuture<CompletableFuture<Round>> run() {
    started.increment();
    Quorums before = quorums();
    Position own = log.last();
    boolean counts = voter.mayBeWhole();
    String counted = voter.isSure() ? context.name() : "";
    boolean alone = before.canRead(counted::equals) && voter.isFed();
    return QuorumPoll.take(
            context,
            alone ? List.of() : peersToAsk(),
            /* fence= */ 0,
            poll -> isEnough(before, poll, counted),
            this::offerUnlessFedSoon)
        .thenApply(poll ->
            catchUp(poll, CatalogPositions.later(own, poll.best()), before, counts, counted));
  }

  private CompletableFuture<Round> catchUp(
      QuorumPoll poll, Position best, Quorums before, boolean counts, String counted) {
    return readUntil(() -> hasReached(best), poll)
        .thenCompose(_ -> {
          // Even a fleet's first sequencer leaves an entry, so empty logs prove nothing.
          boolean reached = best.getEpoch() > 0 && hasReached(best);
          boolean enough = isEnough(quorums(), poll, counted);
          boolean heard =
              quorums().canRead(it -> it.equals(context.name()) ? counts : poll.mayBeWhole(it));
          return reached && !enough && !quorums().equals(before)
              ? nextRound()
              : completedFuture(new Round(poll, reached && heard, reached && enough));
        });
  }

  /** While entries flow some peer is always a little ahead, and reading from it would be waste. */
  private void offerUnlessFedSoon(Node peer, FeedStatus status) {
    if (!voter.isFed()) {
      reader.offer(peer, status);
    } else if (!hasReached(status.getLast())) {
      context.loop().schedule(FEED_LAG, () -> reader.offer(peer, status));
    }
  }

  private static boolean isEnough(Quorums quorums, QuorumPoll poll, String counted) {
    return quorums.canRead(replica -> replica.equals(counted) || poll.isSure(replica));
  }

  private Quorums quorums() {
    return log.map().fleet().quorums();
  }

  /** The feed may bring the entries long before a distant peer does. */
  private CompletableFuture<?> readUntil(BooleanSupplier hasEnough, QuorumPoll poll) {
    if (hasEnough.getAsBoolean()) {
      return completedFuture(null);
    }
    poll.statuses().forEach((peer, it) -> reader.offer(context.topology().node(peer), it));
    CompletableFuture<Void> drained = reader.drained();
    return CompletableFuture.anyOf(
        drained,
        Futures.poll(
            context.loop(),
            LOOK_PERIOD,
            PATIENCE,
            () -> drained.isDone() || hasEnough.getAsBoolean()));
  }

  boolean knowsPublished(QuorumPoll poll) {
    return log.published().getSequence() >= poll.published();
  }

  boolean hasReached(Position best) {
    return log.isWhole() && !CatalogPositions.isAfter(best, log.last());
  }
}
