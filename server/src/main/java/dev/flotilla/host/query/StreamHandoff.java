package dev.flotilla.host.query;

import static com.google.common.collect.Comparators.max;
import static com.google.common.collect.Comparators.min;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.leader.DatabaseGate.Hold;
import dev.flotilla.host.leader.DatabaseGate.Reason;
import dev.flotilla.host.leader.LeaderFeature;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.leader.StreamSender;
import dev.flotilla.host.move.IncomingMoves;
import dev.flotilla.host.move.OutgoingMoves;
import dev.flotilla.object.DatabaseObject;
import dev.flotilla.object.ObjectHandOver;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.move.IdleStream;
import dev.flotilla.wire.placer.HandedStreams;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets streams outlive a hand-over that can wait. Requests that would use or leave a stream, or may
 * commit several times, are held back while open transactions end, and the idle streams then go to
 * the successor. A simple request is never held, since the edge can resend it. One that has made
 * some of its commits, or has run for long, is waited for, and no other database waits with it.
 *
 * <p>A baton names one state of its stream, so a handoff can be late or in vain, but never wrong.
 */
public final class StreamHandoff implements LeaderFeature {
  private static final Logger LOG = LoggerFactory.getLogger(StreamHandoff.class);

  /** A transaction that stays open for longer is rolled back. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  /** Once the transactions have had their time, requests that are about to end get this long. */
  private static final Duration LAST_WAIT = Duration.ofMillis(500);

  /** How long a database is held while its long requests end. It doubles with each attempt. */
  private static final Duration FIRST_EXTENSION = Duration.ofSeconds(2);

  /** Long simple requests are waited for during this many times a request's running time. */
  private static final int HEEDED_REQUESTS = 6;

  /** Between attempts, for what was held back. */
  private static final Duration REST = Duration.ofSeconds(3);

  /**
   * A leader that is being stopped holds the shard for the last time when it has this long left.
   */
  private static final Duration LAST_CALL = PATIENCE.plus(LAST_WAIT);

  /** How long it then waits for the requests that it sends back. */
  private static final Duration SEND_BACK = Duration.ofMillis(200);

  /** With this long left, it cuts short the requests that have committed, so that they answer. */
  private static final Duration LAST_ANSWERS = Duration.ofMillis(250);

  /** A hand-over that has not happened by then has been given up. */
  public static final Duration HAND_OVER = Duration.ofSeconds(1);

  private static final Duration POLL = Duration.ofMillis(5);

  /** A database that is held for its own long requests. */
  private static final class SlowDatabase {
    final Hold hold;

    // When it was first and last in the way.
    final long sinceNanos;
    long untilNanos;

    SlowDatabase(Hold hold, long nowNanos) {
      this.hold = hold;
      this.sinceNanos = nowNanos;
      this.untilNanos = nowNanos;
    }
  }

  private final NodeContext context;
  private final ShardLeader leader;
  private final StreamSender sender;
  private final OutgoingMoves outgoing;
  private final IncomingMoves incoming;

  /** By sequence number. */
  private final Map<Long, SlowDatabase> slow = new TreeMap<>();

  private @Nullable Hold shardHold;

  /** Whether the transactions of the held shard have had their time, and get no more. */
  private boolean isShardOverdue;

  /**
   * After this a long simple request is cut off, or such requests could put the leader's going off
   * for ever.
   */
  private long heedsSimpleUntilNanos;

  private Supplier<Duration> timeLeft = () -> Duration.ZERO;
  private Loop.@Nullable Timer reopening;

  StreamHandoff(
      NodeContext context,
      ShardLeader leader,
      StreamSender sender,
      OutgoingMoves outgoing,
      IncomingMoves incoming) {
    this.context = context;
    this.leader = leader;
    this.sender = sender;
    this.outgoing = outgoing;
    this.incoming = incoming;
  }

  /** Takes up the idle streams of the last leader. */
  void adopt(HandedStreams handed) {
    for (HandedStreams.Streams each : handed.getDatabasesList()) {
      try {
        if (!outgoing.keepIfFrozen(each.getRoute(), each.getStreamsList())) {
          leader.objects().at(each.getRoute()).handOver().adoptStreams(each.getStreamsList());
        }
      } catch (Failure gone) {
        LOG.debug("Streams end with their database: {}", gone.getMessage());
      }
    }
  }

  /** Completes when the hand-over may go ahead. It never fails. */
  CompletableFuture<Void> prepare(String successor, Supplier<Duration> timeLeft) {
    if (reopening != null) {
      reopening.cancel();
    }
    this.timeLeft = timeLeft;
    heedsSimpleUntilNanos =
        context.loop().nanoTime() + longestRequest().multipliedBy(HEEDED_REQUESTS).toNanos();
    releaseAll();
    return awaitLongSimpleRequests()
        .thenCompose(_ -> drain(/* endsTransactions= */ false))
        .thenCompose(ready -> unlessOver(ready, this::awaitLongRequests))
        .thenCompose(ready -> unlessOver(ready, () -> holdSlowDatabases(FIRST_EXTENSION)))
        .thenCompose(ready -> ready ? sendStreams(successor) : leaveInTime(successor))
        .handle((_, _) -> {
          reopening = context.loop().schedule(HAND_OVER, this::releaseAll);
          return null;
        });
  }

  @Override
  public void stop(Failure cause) {
    releaseAll();
  }

  private void releaseAll() {
    sender.reset();
    isShardOverdue = false;
    if (shardHold != null) {
      shardHold.release();
      shardHold = null;
    }
    slow.values().forEach(database -> database.hold.release());
    slow.clear();
  }

  private void holdShard() {
    if (shardHold == null) {
      shardHold = leader.gate().holdShard();
      shardHold.endTransactionsWhen(() -> isShardOverdue);
    }
  }

  /**
   * The database's transactions get their time too, or their requests could be in the way one by
   * one.
   */
  private SlowDatabase holdSlow(long sequence, long nowNanos) {
    Hold hold = leader.gate().hold(sequence, Reason.HAND_OVER);
    hold.endTransactionsWhen(() -> context.loop().nanoTime() - nowNanos > PATIENCE.toNanos());
    return new SlowDatabase(hold, nowNanos);
  }

  private boolean isLastCall() {
    return timeLeft.get().compareTo(LAST_CALL) <= 0;
  }

  private CompletableFuture<Boolean> unlessOver(
      boolean ready, Supplier<CompletableFuture<Boolean>> next) {
    return ready || isLastCall() ? completedFuture(ready) : next.get();
  }

  /** Whether the condition came to hold in time. The last call ends the wait too. */
  private CompletableFuture<Boolean> waitFor(Duration patience, BooleanSupplier condition) {
    return poll(patience, () -> isLastCall() || condition.getAsBoolean())
        .thenApply(holds -> holds && !isLastCall());
  }

  private CompletableFuture<Boolean> poll(Duration patience, BooleanSupplier condition) {
    return Futures.poll(context.loop(), POLL, patience, condition);
  }

  /** Holds the whole shard, and so never waits for long. True if the leader may go. */
  private CompletableFuture<Boolean> drain(boolean endsTransactions) {
    holdShard();
    return waitFor(PATIENCE, this::isQuiet)
        .thenRun(() -> isShardOverdue = endsTransactions)
        .thenCompose(_ -> waitFor(LAST_WAIT, this::mayCutOff));
  }

  /** Saves the streams whatever is half done, and leaves that the rest of the time. */
  private CompletableFuture<Void> leaveInTime(String successor) {
    holdShard();
    return poll(timeLeft.get().minus(LAST_WAIT), this::isQuiet)
        .thenRun(() -> isShardOverdue = true)
        .thenCompose(_ -> poll(SEND_BACK, () -> onAll(ObjectHandOver::sendBackLongOnes)))
        .thenCompose(_ -> sendStreams(successor))
        .thenCompose(_ ->
            poll(
                timeLeft.get().minus(LAST_ANSWERS),
                () -> mayCutOffAfter(ObjectHandOver::endTransactions)))
        .thenCompose(
            _ -> poll(timeLeft.get(), () -> mayCutOffAfter(ObjectHandOver::cutShortHalfDone)))
        // The requests that have ended since have left streams too.
        .thenCompose(_ -> sendStreams(successor));
  }

  private boolean mayCutOffAfter(Consumer<ObjectHandOver> step) {
    objects().toList().stream().filter(ObjectHandOver::hasHalfDoneRequest).forEach(step);
    return mayCutOff();
  }

  /** Holds nothing back: a held one would lose the time that this is to save. */
  private CompletableFuture<Void> awaitLongSimpleRequests() {
    return waitFor(longestRequest(), () -> !isSimpleRequestInWay())
        .thenAccept(foundGap -> {
          if (!foundGap) {
            heedsSimpleUntilNanos = context.loop().nanoTime();
          }
        });
  }

  private boolean isSimpleRequestInWay() {
    return heedsSimpleUntilNanos - context.loop().nanoTime() > 0
        && timeLeft.get().compareTo(longestRequest()) >= 0
        && objects().anyMatch(ObjectHandOver::hasLongSimpleRequest);
  }

  private Duration longestRequest() {
    return Duration.ofMillis(context.limits().requestMillis());
  }

  /** Holds nothing back, for as long as a request may run. */
  private CompletableFuture<Boolean> awaitLongRequests() {
    releaseAll();
    return waitFor(
            longestRequest(), () -> objects().noneMatch(ObjectHandOver::hasLongHalfDoneRequest))
        .thenCompose(over ->
            over
                ? awaitLongSimpleRequests().thenCompose(_ -> drain(/* endsTransactions= */ false))
                : completedFuture(false));
  }

  /** For long requests that follow each other with no gap. Only their own databases wait. */
  private CompletableFuture<Boolean> holdSlowDatabases(Duration extension) {
    releaseAll();
    return waitFor(REST, () -> false)
        .thenCompose(_ -> awaitLongSimpleRequests())
        .thenCompose(_ -> waitFor(extension, this::haveSlowOnesStopped))
        .thenCompose(stopped ->
            stopped && !isSimpleRequestInWay()
                ? drain(/* endsTransactions= */ true)
                : completedFuture(false))
        .thenCompose(ready -> unlessOver(ready, () -> holdSlowDatabases(longer(extension))));
  }

  /**
   * No request is in the way for longer than its time, and those that are held have little more.
   */
  private Duration longer(Duration extension) {
    Duration longest = max(FIRST_EXTENSION, longestRequest());
    return min(extension.multipliedBy(2), longest);
  }

  /**
   * A held database that has come to rest waits for the others only for as long as they have waited
   * for it.
   */
  private boolean haveSlowOnesStopped() {
    long now = context.loop().nanoTime();
    for (DatabaseObject object : leader.objects().awake()) {
      if (object.handOver().hasLongHalfDoneRequest()) {
        slow.computeIfAbsent(object.database().getRoute().getSequence(), it -> holdSlow(it, now));
      }
    }
    boolean stopped = true;
    for (long sequence : List.copyOf(slow.keySet())) {
      ObjectHandOver object = leader.awake(sequence).map(DatabaseObject::handOver).orElse(null);
      SlowDatabase database = requireNonNull(slow.get(sequence));
      if (object != null
          && (!object.sendBack(/* runningToo= */ true) || object.hasHalfDoneRequest())) {
        database.untilNanos = now;
        stopped = false;
      } else if (now - database.untilNanos > database.untilNanos - database.sinceNanos) {
        slow.remove(sequence);
        database.hold.release();
      }
    }
    return stopped;
  }

  private boolean mayCutOff() {
    boolean isWhole = objects().noneMatch(ObjectHandOver::hasHalfDoneRequest);
    return sendBack(/* runningToo= */ isWhole) && isWhole;
  }

  /** A request that got the lock now would open a transaction that has no time left. */
  private boolean sendBack(boolean runningToo) {
    return onAll(it -> it.sendBack(runningToo));
  }

  private boolean onAll(Predicate<ObjectHandOver> step) {
    boolean done = true;
    for (ObjectHandOver object : objects().toList()) {
      done &= step.test(object);
    }
    return done;
  }

  private Stream<ObjectHandOver> objects() {
    return leader.objects().awake().stream().map(DatabaseObject::handOver);
  }

  private boolean isQuiet() {
    return sendBack(/* runningToo= */ false) && objects().noneMatch(ObjectHandOver::hasBusyStream);
  }

  private CompletableFuture<Void> sendStreams(String successor) {

    Map<Route, List<IdleStream>> streams = new LinkedHashMap<>();
    for (DatabaseObject object : leader.objects().awake()) {
      streams.put(object.database().getRoute(), object.handOver().packPortableStreams());
    }
    // No object has the streams of a database that is between two shards.
    outgoing.listStreams(streams);
    incoming.listStreams(streams);
    return sender.send(successor, streams);
  }
}
