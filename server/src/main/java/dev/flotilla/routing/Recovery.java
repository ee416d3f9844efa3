package dev.flotilla.routing;

import com.google.protobuf.Empty;
import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.catalog.Quorums;
import dev.flotilla.catalog.feed.FeedCalls;
import dev.flotilla.catalog.feed.FeedReader;
import dev.flotilla.catalog.feed.QuorumPoll;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.feed.FeedStatus;
import dev.flotilla.wire.feed.Inquiry;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Lets a replica count again after its disk may have gone back in time.
 *
 * <p>It fences a read quorum of its peers, and counts once it has the best of their logs. Reading
 * without fencing would not do:
 *
 * <ol>
 *   <li>This replica acknowledges an entry, and loses its disk.
 *   <li>It recovers from peers that the entry has not reached yet.
 *   <li>The sequencer adds the old acknowledgement to a new one, and publishes an entry that fewer
 *       voters than a write quorum hold.
 * </ol>
 *
 * <p>A fence would end the sequencer's term with calls open. It is therefore warned first, answers
 * those calls, and begins that epoch itself.
 *
 * <p>When too few peers count, as in a new fleet or after a power cut everywhere, it waits for all
 * of them. That is safe while fewer than a write quorum have really lost data. A replica may have
 * been destroyed, so after a while it goes on without a few. They then count among the lost, and
 * never take up half of that margin.
 *
 * <p>A newcomer fences nobody. A replica is nominated in one published entry before another makes
 * it a voter, so if the best log has not nominated it, nothing that it said before can ever count.
 */
final class Recovery {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final Duration WAIT_FOR_ALL = Duration.ofSeconds(10);

  /**
   * An only voter may be from before the fleet grew. It gives later replicas this long to call, and
   * then asks all that it knows of.
   */
  private static final Duration WAIT_ALONE = Duration.ofSeconds(3);

  /** Peers that have answered are asked again this seldom, since they may count by then. */
  private static final int PASSES_PER_REFRESH = 5;

  private final NodeContext context;
  private final long startNanos;
  private final CatalogLog log;
  private final CatchUpRounds rounds;
  private final Voter voter;
  private final FeedReader reader;

  Recovery(
      NodeContext context, CatalogLog log, CatchUpRounds rounds, Voter voter, FeedReader reader) {
    this.context = context;
    this.startNanos = context.loop().nanoTime();
    this.log = log;
    this.rounds = rounds;
    this.voter = voter;
    this.reader = reader;
  }

  void start() {
    if (voter.remembers()) {
      return;
    }
    if (wasOnlyVoter() && context.loop().nanoTime() - startNanos < WAIT_ALONE.toNanos()) {
      retry();
    } else {
      // The first poll fences nobody, so a replica that cannot recover disturbs no sequencer.
      // Catching up with it can take long, so a second finds out whom to warn.
      new Poll(0, _ -> new Poll(0, this::fence).ask()).ask();
    }
  }

  private boolean wasOnlyVoter() {
    return log.map().fleet().voters() != null
        && log.map()
            .fleet()
            .quorums()
            .all()
            .getLast()
            .getVotersList()
            .equals(List.of(context.name()));
  }

  private void fence(QuorumPoll first) {
    if (!log.map().fleet().mayVote(context.name())) {
      voter.recover(first.highestPromise(), first);
      return;
    }
    long epoch = Math.max(first.highestPromise(), voter.status().getPromised()) + 1;
    Consumer<QuorumPoll> recover =
        second -> voter.recover(Math.max(epoch, second.highestPromise()), second);
    Futures.on(context.loop(), warnSequencers(first, epoch), _ -> new Poll(epoch, recover).ask());
  }

  /** Safety rests on the fence alone, so it does not matter whether they answer. */
  private CompletableFuture<Void> warnSequencers(QuorumPoll poll, long epoch) {
    Inquiry fence = Inquiry.newBuilder().setFence(epoch).build();
    return Futures.all(
            poll.sequencers()
                .map(
                    node -> context.network().call(node, FeedCalls.RENEW, fence, FeedCalls.RENEWAL))
                .toList())
        .exceptionally(_ -> null);
  }

  /**
   * One poll, whose answers add up over as many passes as it takes. Nothing rests on how soon they
   * come, and in a large fleet that is starting, some peer is always too slow for any one pass.
   */
  private final class Poll {
    private final long fence;
    private final Consumer<QuorumPoll> next;
    private final Map<String, FeedStatus> answers = new LinkedHashMap<>();
    private int passes;

    Poll(long fence, Consumer<QuorumPoll> next) {
      this.fence = fence;
      this.next = next;
    }

    void ask() {
      boolean asksAll = passes++ % PASSES_PER_REFRESH == 0;
      List<Node> peers =
          rounds.peers().stream().filter(it -> asksAll || !answers.containsKey(it.name())).toList();
      Futures.on(
          context.loop(),
          QuorumPoll.take(context, peers, fence, pass -> isEnough(with(pass), false), reader::offer)
              .thenCompose(pass -> reader.drained().thenApply(_ -> with(pass))),
          this::judge,
          _ -> retry());
    }

    private QuorumPoll with(QuorumPoll pass) {
      answers.putAll(pass.statuses());
      return new QuorumPoll(answers);
    }

    private void judge(QuorumPoll poll) {
      boolean overdue = context.loop().nanoTime() - startNanos > WAIT_FOR_ALL.toNanos();
      if (!rounds.hasReached(poll.best()) || !rounds.knowsPublished(poll)) {
        retry(); // The peer that had the best log may be gone, so its answer must not stand.
      } else if (isEnough(poll, overdue)) {
        next.accept(poll);
      } else {
        if (overdue && passes % PASSES_PER_REFRESH == 0) {
          correctFleetFile();
        }
        context.loop().schedule(PAUSE, this::ask);
      }
    }
  }

  /** An empty log takes its voters from the fleet file, which may name nodes that are long gone. */
  private void correctFleetFile() {
    if (log.map().fleet().voters() != null) {
      return;
    }
    for (Node control : context.topology().with(Role.CONTROL)) {
      Futures.on(
          context.loop(),
          context
              .network()
              .call(control.name(), FleetCalls.KNOWN_NODES, Empty.getDefaultInstance(), TIMEOUT),
          answer -> answer.getNodesList().forEach(context.roster()::adopt),
          _ -> {});
    }
  }

  private boolean isEnough(QuorumPoll poll, boolean overdue) {
    Predicate<String> heard = it -> it.equals(context.name()) || poll.statuses().containsKey(it);
    if (wasOnlyVoter() && !overdue && !rounds.peers().stream().map(Node::name).allMatch(heard)) {
      return false;
    }
    return log.map().fleet().quorums().all().stream()
        .allMatch(quorum ->
            Quorums.count(quorum, poll::counts) >= Quorums.read(quorum)
                || Quorums.count(quorum, heard.negate())
                    <= (overdue ? Quorums.mayBeAbsent(quorum) : 0));
  }

  private void retry() {
    context.loop().schedule(PAUSE, this::start);
  }
}
