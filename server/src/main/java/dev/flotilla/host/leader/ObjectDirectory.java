package dev.flotilla.host.leader;

import static dev.flotilla.host.state.ObjectRecords.sequenceOf;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.host.state.ShardState;
import dev.flotilla.object.DatabaseObject;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.routing.RoutingClient;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.SharedRun;
import dev.flotilla.shard.Shard;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.routing.EntriesQuery;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Finds and wakes the objects of a leader's databases. A database has one writer at a time: its
 * object, or an upload or a restore that stands in for the object.
 */
public final class ObjectDirectory implements LeaderFeature {
  private static final Duration CATCH_UP_PAUSE = Duration.ofMillis(20);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(1);
  private static final String HAS_STAND_IN = "a file or a restore is being written to the database";

  /** Makes a database's object, which calls {@code onAsleep} when it is gone. */
  public interface Waker {
    DatabaseObject wake(ObjectRecord record, Consumer<DatabaseObject> onAsleep);
  }

  private final Shard shard;
  private final ShardState state;
  private final Waker waker;
  private final SharedRun<Long> catchUp;

  // By the sequence number of the create.
  private final LongObjectMap<DatabaseObject> awake = new LongObjectHashMap<>();

  /** The databases that have a stand-in, each with the end of what that has been let write. */
  private final Map<Long, CompletableFuture<?>> standIns = new HashMap<>();

  public ObjectDirectory(
      Loop loop, RoutingClient routing, Shard shard, ShardState state, Waker waker) {
    this.shard = shard;
    this.state = state;
    this.waker = waker;
    this.catchUp = new SharedRun<>(loop, CATCH_UP_PAUSE, () -> pullFeed(routing));
  }

  public Optional<DatabaseObject> awake(long sequence) {
    return Optional.ofNullable(awake.get(sequence));
  }

  public Collection<DatabaseObject> awake() {
    return awake.values();
  }

  /** Wakes the database if it sleeps, and throws if this shard cannot serve it. */
  public DatabaseObject at(Route route) {
    DatabaseObject object = awake.get(route.getSequence());
    if (object != null && object.id().equals(route.getId())) {
      return object;
    }
    if (isBehind(route.getSequence())) {
      throw Code.UNAVAILABLE.because("the database's create has not reached its shard");
    }
    ObjectRecord record = state.records.require(route);
    if (hasStandIn(route.getSequence())) {
      throw Code.UNAVAILABLE.because(HAS_STAND_IN);
    }
    object = waker.wake(record, it -> awake.remove(it.database().getRoute().getSequence(), it));
    awake.put(sequenceOf(record), object);
    return object;
  }

  /** Whether the feed has an entry with this number that the shard has not had. */
  public boolean isBehind(long sequence) {
    return sequence > shard.cursor();
  }

  /** Tries to fetch the entries that the shard has missed. It never fails. */
  public CompletableFuture<?> catchUp() {
    return catchUp.join().handle((_, _) -> true);
  }

  /**
   * Stops the database's object, and makes the caller its writer until {@link #endStandIn}. False
   * while it has another stand-in, or the object still has commits in the log.
   */
  public boolean tryToStandIn(long sequence) {
    // Its edges send again what has changed nothing, and that waits or is refused like any other.
    awake(sequence).ifPresent(object -> object.stop(Code.FENCED.because(HAS_STAND_IN)));
    return !awake.containsKey(sequence)
        && standIns.putIfAbsent(sequence, completedFuture(null)) == null;
  }

  /**
   * A stand-in passes each write through here once the database's rules have allowed it, so that a
   * change of those rules is not acknowledged before the write has ended.
   */
  public <T> CompletableFuture<T> writeAsStandIn(long sequence, CompletableFuture<T> write) {
    standIns.computeIfPresent(
        sequence, (_, earlier) -> earlier.thenCompose(_ -> write.handle((_, _) -> true)));
    return write;
  }

  /** Completes once nothing can commit that the database's earlier rules allowed. */
  public CompletableFuture<?> enforceRules(long sequence) {
    DatabaseObject object = awake.get(sequence);
    return object != null
        ? object.ruleChanges().enforce()
        : standIns.getOrDefault(sequence, completedFuture(null));
  }

  public void endStandIn(long sequence) {
    standIns.remove(sequence);
  }

  public boolean hasStandIn(long sequence) {
    return !standIns.isEmpty() && standIns.containsKey(sequence);
  }

  boolean isQuiet(long sequence) {
    return !hasStandIn(sequence) && awake(sequence).map(DatabaseObject::isQuiet).orElse(true);
  }

  @Override
  public void onChanged(Database database) {
    awake(database.getRoute().getSequence())
        .ifPresent(object -> object.ruleChanges().apply(database, Grants::checkRead));
  }

  @Override
  public void onDeleted(ObjectRecord last) {
    DatabaseObject object = awake.remove(sequenceOf(last));
    if (object != null) {
      object.stop(ObjectRecords.notFound(), last.getVolume().getHead().getVersion());
      object.onDeleted();
    }
  }

  /**
   * After a delete this is routine, and the object is gone. Otherwise its replies must not leave.
   */
  @Override
  public void onRejected(CommitEntry commit) {
    DatabaseObject object = awake.get(commit.layer());
    if (object != null) {
      object.stop(
          Failure.of(new IllegalStateException("the log rejected version " + commit.version())));
    }
  }

  void stopAll(Failure cause) {
    List<DatabaseObject> objects = List.copyOf(awake.values());
    awake.clear();
    objects.forEach(object -> object.stop(cause));
  }

  private CompletableFuture<Long> pullFeed(RoutingClient routing) {
    EntriesQuery query =
        EntriesQuery.newBuilder()
            .setShard(shard.replica().shard())
            .setAfter(shard.cursor())
            .build();
    return routing
        .call(RoutingCalls.ENTRIES, query, CATCH_UP_TIMEOUT)
        .thenCompose(entries -> shard.follow(entries.getEntriesList(), entries.getDelivered()));
  }
}
