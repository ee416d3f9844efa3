package dev.flotilla.host.query;

import com.google.protobuf.ByteString;
import dev.flotilla.host.dedup.Deduplicator;
import dev.flotilla.host.dedup.EarlierTries;
import dev.flotilla.host.disk.Quarantine;
import dev.flotilla.host.leader.Grants;
import dev.flotilla.host.leader.LocalLeaders;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.services.Services;
import dev.flotilla.object.DatabaseObject;
import dev.flotilla.object.Repeats;
import dev.flotilla.object.port.ReadSource;
import dev.flotilla.object.port.RequestShares;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.shard.Grant;
import dev.flotilla.wire.shard.Receipt;
import dev.flotilla.wire.shard.UnusedKey;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes a query from an edge to its object. Everything that can hold or refuse it is here. */
public final class QueryGates implements QueryCall.Handler {
  /** How a try stands to another under its key, which has left that unused. */
  private record Order(UnusedKey other, boolean isOvertaken) {}

  private final Loop loop;
  private final Store store;
  private final RequestShares requests;
  private final Quarantine quarantine;

  private final LocalLeaders<Leadership> leaders;
  private long arrivals;

  public QueryGates(Services services, LocalLeaders<Leadership> leaders) {
    this.loop = services.context().loop();
    this.store = services.context().store();
    this.requests = services.awake().requests();
    this.quarantine = services.quarantine();
    this.leaders = leaders;
  }

  @Override
  public void handle(QueryCall call) {
    arrivals++;
    handle(call, /* hasWaited= */ false);
  }

  /** Counts a lone read that is served outside its object. */
  public void countRead(
      Leadership leadership, Database database, String edge, boolean isBacklogged) {
    arrivals++;
    leadership.countRead(database, edge, isBacklogged);
  }

  /** How many queries have come so far. */
  public long arrivals() {
    return arrivals;
  }

  /**
   * The gates that a lone read must pass outside its object, where it changes nothing. For any
   * thread.
   */
  public boolean admitsRead(Grant grant, Database database) {
    try {
      checkAccess(grant, database);
      return true;
    } catch (Failure forTheLoopToConfirm) {
      return false;
    }
  }

  private void checkAccess(Grant grant, Database database) {
    Grants.checkRead(grant, database);
    quarantine.check(database.getRoute().getId());
    quarantine.checkAccount(database.getAccount());
  }

  /** A query that has waited starts again from the top, since the shard may have changed hands. */
  private void handle(QueryCall call, boolean hasWaited) {
    handle(call, hasWaited, /* order= */ null);
  }

  private void handle(QueryCall call, boolean hasWaited, @Nullable Order order) {
    Leadership leadership;
    try {
      leadership = leaders.of(call.route.getShard(), call.era);
      if (waits(call, leadership.leader, hasWaited)) {
        return;
      }
    } catch (RuntimeException thrown) {
      call.fail(Failure.contain(thrown));
      return;
    }
    DatabaseObject object;
    try {
      object = leadership.leader.objects().at(call.route);
      if (!passesAccess(call, leadership, object, order)
          || isTakenAsRepeat(call, leadership, object, order)) {
        return;
      }
      if (!(call.triedOn instanceof ReadSource)) {
        leadership.countQuery(call, object.database());
      }
    } catch (Failure refusal) {
      Futures.on(loop, leadership.leader.refuse(refusal), _ -> {}, call::fail);
      return;
    } catch (RuntimeException bug) {
      Failure failure = Failure.contain(bug);
      leadership
          .leader
          .awake(call.route.getSequence())
          .ifPresent(it -> it.endTransaction(call.baton));
      call.fail(failure);
      return;
    }
    object.query(call);
  }

  /** True if the query waits at its database's gate, for its create, or for the disk. */
  private boolean waits(QueryCall call, ShardLeader leader, boolean hasWaited) {
    CompletableFuture<Void> parked = leader.gate().park(call);
    if (parked != null) {
      resume(call, parked, hasWaited);
      return true;
    }
    if (leader.objects().isBehind(call.route.getSequence()) && !hasWaited) {
      resume(call, requests.during(call, leader.objects()::catchUp), /* hasWaited= */ true);
      return true;
    }
    return store.isCold() && !hasWaited && waitsForDisk(call, leader);
  }

  private boolean waitsForDisk(QueryCall call, ShardLeader leader) {
    long sequence = call.route.getSequence();
    boolean wakes = leader.awake(sequence).isEmpty();
    if (!wakes && call.idempotencyKey.isEmpty()) {
      return false;
    }
    List<byte[]> keys =
        leader.state().coldKeys.readForQuery(call.account(), sequence, wakes, call.idempotencyKey);
    CompletableFuture<Void> fetched = store.fetch(Space.STATE, keys);
    if (fetched.isDone()) {
      return false;
    }
    resume(call, requests.during(call, () -> fetched), /* hasWaited= */ true);
    return true;
  }

  /**
   * True if the query follows or repeats an earlier one, or waits to learn which was the earlier.
   * Throws if it might run twice.
   */
  private boolean isTakenAsRepeat(
      QueryCall call, Leadership leadership, DatabaseObject object, @Nullable Order order) {
    Deduplicator deduplicator = leadership.deduplicator;
    deduplicator.checkNotFenced(call);
    deduplicator.checkNotMigrated(call);
    Optional<CompletableFuture<ByteString>> first = deduplicator.firstUnderWay(call, object);
    if (first.isPresent()) {
      follow(call, requests.during(call, first::get), object);
      return true;
    }
    Receipt receipt = deduplicator.receiptOf(call);
    if (receipt != null && deduplicator.answerIfRepeat(call, receipt, object)) {
      return true;
    }
    deduplicator.checkBatonUnspent(call, object);
    deduplicator.checkRoomForKey(call, object.database().getAccount());
    return waitsForOrder(call, leadership, object, receipt, order);
  }

  /** Throws its refusal, or gives false if that must first keep the earlier tries from writing. */
  private boolean passesAccess(
      QueryCall call, Leadership leadership, DatabaseObject object, @Nullable Order order) {
    try {
      checkAccess(call.grant, object.database());
      return true;
    } catch (Failure refusal) {
      if (refusal.code() != Code.BLOCKED || call.idempotencyKey.isEmpty()) {
        throw refusal;
      }
      Receipt receipt = leadership.deduplicator.receiptOf(call);
      if (receipt != null && !receipt.hasUnused()) {
        throw refusal;
      }
      leadership.deduplicator.checkRoomForKey(call, object.database().getAccount());
      if (waitsForOrder(call, leadership, object, receipt, order)) {
        return false;
      }
      if (call.ifUnused == null) {
        throw refusal;
      }
      Futures.on(
          loop,
          requests.during(call, () -> object.repeats().logUnusedKey(call)),
          _ -> call.fail(refusal),
          call::fail);
      return false;
    }
  }

  /** Tells the call how it stands to the earlier tries under its key, unless that takes a wait. */
  private boolean waitsForOrder(
      QueryCall call,
      Leadership leadership,
      DatabaseObject object,
      @Nullable Receipt receipt,
      @Nullable Order order) {
    call.isOvertaken = false;
    if (receipt != null
        && receipt.hasUnused()
        && !EarlierTries.isSameTry(call, receipt.getUnused())) {
      if (order == null || !order.other.equals(receipt.getUnused())) {
        findOrder(call, leadership.earlierTries, receipt.getUnused());
        return true;
      }
      call.isOvertaken = order.isOvertaken;
    }
    call.ifUnused =
        call.idempotencyKey.isEmpty() || call.isOvertaken
            ? null
            : leadership.earlierTries.noteFor(call, object);
    return false;
  }

  private void findOrder(QueryCall call, EarlierTries tries, UnusedKey other) {
    Futures.on(
        loop,
        requests.during(call, () -> tries.isOvertaken(call, other)),
        isOvertaken -> handle(call, /* hasWaited= */ true, new Order(other, isOvertaken)),
        call::fail);
  }

  private void resume(QueryCall call, CompletableFuture<?> wait, boolean hasWaited) {
    Futures.on(loop, wait, _ -> handle(call, hasWaited), call::fail);
  }

  /**
   * A repeat with the first's baton gets its answer, if that is small. Any other may be another
   * client's, and starts again: if the first wrote it finds the receipt, and if not it runs by
   * itself.
   */
  private void follow(
      QueryCall repeat, CompletableFuture<ByteString> first, DatabaseObject object) {
    boolean isTwin = object.repeats().joinTwin(repeat);
    Futures.on(
        loop,
        first,
        answer -> {
          if (answer.size() <= Repeats.REPEATED_ANSWER_BYTES
              && isTwin
              && Deduplicator.fits(answer, repeat)
              && admitsRead(repeat.grant, object.database())) {
            repeat.succeed(new Buffer().put(answer));
          } else {
            handle(repeat, /* hasWaited= */ false);
          }
        },
        failure -> {
          if (failure.mayHaveApplied()) {
            repeat.fail(failure);
          } else {
            handle(repeat, /* hasWaited= */ false);
          }
        });
  }
}
