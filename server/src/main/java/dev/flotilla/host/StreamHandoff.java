package dev.flotilla.host;

import static java.util.Comparator.comparingInt;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.leader.CutOverGate;
import dev.flotilla.host.leader.StreamParts;
import dev.flotilla.object.DatabaseObject;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.move.IdleStream;
import dev.flotilla.wire.placer.HandedStreams;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets streams outlive a hand-over that can wait. Requests that would use or leave a stream, or may
 * commit several times, are held back while open transactions end, and the idle streams then go to
 * the successor. A simple request is never held, since the edge can resend it. One that has made
 * some of its commits, or has run for long, is waited for, and no other database waits with it.
 *
 * <p>A baton names one state of its stream, so a handoff can be late or in vain, but never wrong.
 */
final class StreamHandoff {
  /** A transaction that stays open for longer is rolled back. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  /** After that, for the requests that are about to end. */
  private static final Duration LAST_WAIT = Duration.ofMillis(500);

  /** How long a database is held while its long requests end. It doubles with each attempt. */
  private static final Duration FIRST_EXTENSION = Duration.ofSeconds(2);

  /** Between attempts, for what was held back. */
  private static final Duration REST = Duration.ofSeconds(3);

  /** A hand-over that has not happened by then has been given up. */
  static final Duration HAND_OVER = Duration.ofSeconds(1);

  private static final Duration POLL = Duration.ofMillis(5);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** The gate of all the shard's databases. The others go by a database's sequence number. */
  private static final long SHARD = 0;

  private final NodeContext context;
  private final int shard;
  private final Map<Long, DatabaseObject> awake;
  private final CutOverGate gate;

  /** The databases whose long requests have been in this hand-over's way. */
  private final Set<Long> slow = new TreeSet<>();

  private Loop.@Nullable Timer reopening;

  StreamHandoff(NodeContext context, int shard, Map<Long, DatabaseObject> awake) {
    this.context = context;
    this.shard = shard;
    this.awake = awake;
    this.gate = new CutOverGate(context.loop());
  }

  /** Whether a query must wait for the hand-over. One that the hand-over waits for does not. */
  boolean holds(QueryCall call) {
    if (!gate.isClosed(gateOf(call)) || DatabaseObject.isSimple(call)) {
      return false;
    }
    DatabaseObject object = awake.get(call.route.getSequence());
    return object == null || !object.isInTransaction(call.baton);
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
  CompletableFuture<Void> prepare(String successor) {
    if (reopening != null) {
      reopening.cancel();
    }
    slow.clear();
    return drain()
        .thenCompose(ready -> ready ? completedFuture(true) : awaitLongRequests())
        .thenCompose(ready -> ready ? completedFuture(true) : holdSlowDatabases(FIRST_EXTENSION))
        .thenCompose(_ -> sendStreams(successor))
        .handle((_, _) -> {
          reopening = context.loop().schedule(HAND_OVER, this::stop);
          return null;
        });
  }

  void stop() {
    gate.openAll();
  }

  /** Holds the whole shard, and so never waits for long. True if the leader may go. */
  private CompletableFuture<Boolean> drain() {
    gate.close(SHARD);
    return Futures.poll(context.loop(), POLL, PATIENCE, this::isQuiet)
        .thenCompose(_ -> Futures.poll(context.loop(), POLL, LAST_WAIT, this::mayCutOff));
  }

  /** Holds nothing back, for as long as a request may run. */
  private CompletableFuture<Boolean> awaitLongRequests() {
    stop();
    Duration longest = Duration.ofMillis(context.limits().requestMillis());
    return Futures.poll(context.loop(), POLL, longest, () -> !noteSlowDatabases())
        .thenCompose(over -> over ? drain() : completedFuture(false));
  }

  /** For long requests that follow each other with no gap. Only their own databases wait. */
  private CompletableFuture<Boolean> holdSlowDatabases(Duration extension) {
    var _ = noteSlowDatabases();
    stop();
    return Futures.delay(context.loop(), REST)
        .thenCompose(_ -> Futures.poll(context.loop(), POLL, extension, this::haveSlowOnesStopped))
        .thenCompose(stopped -> stopped ? drain() : completedFuture(false))
        .thenCompose(
            ready -> ready ? completedFuture(true) : holdSlowDatabases(extension.multipliedBy(2)));
  }

  /** Returns whether there are any now. */
  private boolean noteSlowDatabases() {
    List<Long> now =
        awake.values().stream()
            .filter(DatabaseObject::hasLongHalfDoneRequest)
            .map(object -> object.database().getRoute().getSequence())
            .toList();
    slow.addAll(now);
    return !now.isEmpty();
  }

  private boolean haveSlowOnesStopped() {
    var _ = noteSlowDatabases();
    boolean stopped = true;
    for (long sequence : slow) {
      gate.close(sequence);
      DatabaseObject object = awake.get(sequence);
      stopped &=
          object == null
              || (object.sendBack(/* runningToo= */ true) && !object.hasHalfDoneRequest());
    }
    return stopped;
  }

  private boolean mayCutOff() {
    boolean isWhole = awake.values().stream().noneMatch(DatabaseObject::hasHalfDoneRequest);
    return sendBack(/* runningToo= */ isWhole) && isWhole;
  }

  /** One that got the lock now would open a transaction that has no time left. */
  private boolean sendBack(boolean runningToo) {
    boolean done = true;
    for (DatabaseObject object : List.copyOf(awake.values())) {
      done &= object.sendBack(runningToo);
    }
    return done;
  }

  private boolean isQuiet() {
    return sendBack(/* runningToo= */ false)
        && awake.values().stream().noneMatch(DatabaseObject::hasBusyStream);
  }

  /** The smallest go first, in case there is no time for all. */
  private CompletableFuture<?> sendStreams(String successor) {
    List<HandedStreams.Streams> streams = new ArrayList<>();
    for (DatabaseObject object : awake.values()) {
      Route route = object.database().getRoute();
      for (IdleStream stream : object.packPortableStreams()) {
        streams.add(HandedStreams.Streams.newBuilder().setRoute(route).addStreams(stream).build());
      }
    }
    streams.sort(comparingInt(HandedStreams.Streams::getSerializedSize));
    CompletableFuture<?> sent = completedFuture(null);
    for (List<HandedStreams.Streams> part : StreamParts.of(streams)) {
      HandedStreams handed =
          HandedStreams.newBuilder().setShard(shard).addAllDatabases(part).build();
      sent =
          sent.thenCompose(
              _ -> context.network().call(successor, FleetCalls.HAND_OFF_STREAMS, handed, TIMEOUT));
    }
    return sent;
  }
}
