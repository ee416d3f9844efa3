package dev.flotilla.host.query;

import static com.google.common.collect.Comparators.max;
import static com.google.common.collect.Comparators.min;
import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.leader.CutOverGate;
import dev.flotilla.host.leader.StreamParts;
import dev.flotilla.host.move.Moves;
import dev.flotilla.object.DatabaseObject;
import dev.flotilla.object.ObjectHandOver;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.move.IdleStream;
import dev.flotilla.wire.placer.HandedStreams;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets streams outlive a hand-over that can wait. Requests that would use or leave a stream, or may
 * commit several times, are held back while open transactions end, and the idle streams then go to
 * the successor. A simple request is never held, since the edge can resend it. One that has made
 * some of its commits, or has run for long, is waited for, and no other database waits with it.
 *
 * <p>A baton names one state of its stream, so a handoff can be late or in vain, but never wrong.
 */
public final class StreamHandoff {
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
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** The gate of all the shard's databases. The others go by a database's sequence number. */
  private static final long SHARD = 0;

  private final NodeContext context;
  private final int shard;
  private final Map<Long, DatabaseObject> awake;
  private final Moves moves;
  private final CutOverGate gate;

  /** When a database was first and last in the way, since it has been held. */
  private record Delay(long sinceNanos, long untilNanos) {}

  /** The databases that are held for their own long requests. */
  private final Map<Long, Delay> slow = new TreeMap<>();

  /** Whether the transactions behind the shard's gate have had their time, and get no more. */
  private boolean isShardOverdue;

  /**
   * After this a long simple request is cut off, or such requests could put the leader's going off
   * for ever.
   */
  private long heedsSimpleUntilNanos;

  private Supplier<Duration> timeLeft = () -> Duration.ZERO;
  private Loop.@Nullable Timer reopening;

  /** The successor, from when the streams are packed for it until the hand-over is given up. */
  private @Nullable String recipient;

  /** The batons of the streams that it has been sent. */
  private final Set<String> sentBatons = new HashSet<>();

  StreamHandoff(NodeContext context, int shard, Map<Long, DatabaseObject> awake, Moves moves) {
    this.context = context;
    this.shard = shard;
    this.awake = awake;
    this.moves = moves;
    this.gate = new CutOverGate(context.loop());
  }

  /**
   * Whether a query must wait for the hand-over. One in a transaction does not, unless that has had
   * its time and is rolled back here. Or its requests could be in the way one after another.
   */
  boolean holds(QueryCall call) {
    if (!gate.isClosed(gateOf(call)) || ObjectHandOver.isSimple(call)) {
      return false;
    }
    DatabaseObject object = awake.get(call.route.getSequence());
    if (object != null && isOverdue(call.route.getSequence())) {
      object.endTransaction(call.baton);
    }
    return object == null || !object.handOver().isInTransaction(call.baton);
  }

  private boolean isOverdue(long sequence) {
    Delay delay = slow.get(sequence);
    return isShardOverdue
        || (delay != null && context.loop().nanoTime() - delay.sinceNanos() > PATIENCE.toNanos());
  }

  /** Completes once the hand-over has happened or been given up. */
  CompletableFuture<Void> await(QueryCall call) {
    return gate.await(gateOf(call));
  }

  private long gateOf(QueryCall call) {
    long own = call.route.getSequence();
    return gate.isClosed(own) ? own : SHARD;
  }

  /** Completes when the hand-over may go ahead. It never fails. */
  public CompletableFuture<Void> prepare(String successor, Supplier<Duration> timeLeft) {
    if (reopening != null) {
      reopening.cancel();
    }
    this.timeLeft = timeLeft;
    heedsSimpleUntilNanos =
        context.loop().nanoTime() + longestRequest().multipliedBy(HEEDED_REQUESTS).toNanos();
    stop();
    return awaitLongSimpleRequests()
        .thenCompose(_ -> drain(/* endsTransactions= */ false))
        .thenCompose(ready -> unlessOver(ready, this::awaitLongRequests))
        .thenCompose(ready -> unlessOver(ready, () -> holdSlowDatabases(FIRST_EXTENSION)))
        .thenCompose(ready -> ready ? sendStreams(successor) : leaveInTime(successor))
        .handle((_, _) -> {
          reopening = context.loop().schedule(HAND_OVER, this::stop);
          return null;
        });
  }

  /** For streams that a move brings after the others have been sent. It never fails. */
  CompletableFuture<Void> add(Route route, List<IdleStream> streams) {
    return recipient == null
        ? completedFuture(null)
        : send(recipient, Map.of(route, streams)).exceptionally(_ -> null);
  }

  void stop() {
    recipient = null;
    sentBatons.clear();
    slow.clear();
    isShardOverdue = false;
    gate.openAll();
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
    gate.close(SHARD);
    return waitFor(PATIENCE, this::isQuiet)
        .thenRun(() -> isShardOverdue = endsTransactions)
        .thenCompose(_ -> waitFor(LAST_WAIT, this::mayCutOff));
  }

  /** Saves the streams whatever is half done, and leaves that the rest of the time. */
  private CompletableFuture<Void> leaveInTime(String successor) {
    gate.close(SHARD);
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
    stop();
    return waitFor(
            longestRequest(), () -> objects().noneMatch(ObjectHandOver::hasLongHalfDoneRequest))
        .thenCompose(over ->
            over
                ? awaitLongSimpleRequests().thenCompose(_ -> drain(/* endsTransactions= */ false))
                : completedFuture(false));
  }

  /** For long requests that follow each other with no gap. Only their own databases wait. */
  private CompletableFuture<Boolean> holdSlowDatabases(Duration extension) {
    stop();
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
    awake.forEach((sequence, object) -> {
      if (object.handOver().hasLongHalfDoneRequest()) {
        slow.putIfAbsent(sequence, new Delay(now, now));
        gate.close(sequence);
      }
    });
    boolean stopped = true;
    for (long sequence : List.copyOf(slow.keySet())) {
      DatabaseObject object = awake.get(sequence);
      Delay delay = requireNonNull(slow.get(sequence));
      if (object != null
          && (!object.handOver().sendBack(/* runningToo= */ true)
              || object.handOver().hasHalfDoneRequest())) {
        slow.put(sequence, new Delay(delay.sinceNanos(), now));
        stopped = false;
      } else if (now - delay.untilNanos() > delay.untilNanos() - delay.sinceNanos()) {
        slow.remove(sequence);
        gate.open(sequence);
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
    return awake.values().stream().map(DatabaseObject::handOver);
  }

  private boolean isQuiet() {
    return sendBack(/* runningToo= */ false) && objects().noneMatch(ObjectHandOver::hasBusyStream);
  }

  private CompletableFuture<Void> sendStreams(String successor) {
    recipient = successor;
    Map<Route, List<IdleStream>> streams = new LinkedHashMap<>();
    for (DatabaseObject object : awake.values()) {
      streams.put(object.database().getRoute(), object.handOver().packPortableStreams());
    }
    streams.putAll(moves.streamsUnderWay());
    return send(successor, streams);
  }

  /** The smallest go first, in case there is no time for all. */
  private CompletableFuture<Void> send(String successor, Map<Route, List<IdleStream>> byRoute) {
    List<HandedStreams.Streams> streams = new ArrayList<>();
    byRoute.forEach((route, idle) -> {
      for (IdleStream stream : idle) {
        if (sentBatons.add(stream.getBaton())) {
          streams.add(
              HandedStreams.Streams.newBuilder().setRoute(route).addStreams(stream).build());
        }
      }
    });
    streams.sort(comparingInt(HandedStreams.Streams::getSerializedSize));
    CompletableFuture<?> sent = completedFuture(null);
    for (List<HandedStreams.Streams> part : StreamParts.of(streams)) {
      HandedStreams handed =
          HandedStreams.newBuilder().setShard(shard).addAllDatabases(part).build();
      sent =
          sent.thenCompose(
              _ -> context.network().call(successor, FleetCalls.HAND_OFF_STREAMS, handed, TIMEOUT));
    }
    return sent.thenRun(() -> {});
  }
}
