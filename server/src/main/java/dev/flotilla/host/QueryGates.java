package dev.flotilla.host;

import com.google.protobuf.ByteString;
import dev.flotilla.host.leader.Grants;
import dev.flotilla.object.DatabaseObject;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.shard.Grant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** Takes a query from an edge to its object. Everything that can hold or refuse it is here. */
final class QueryGates implements QueryCall.Handler {
  private final Loop loop;
  private final Quarantine quarantine;

  private final IntFunction<Leadership> leaders;

  /** {@code leaders} gives a shard's, and throws {@code NOT_LEADER} if that is not here. */
  QueryGates(Loop loop, Quarantine quarantine, IntFunction<Leadership> leaders) {
    this.loop = loop;
    this.quarantine = quarantine;
    this.leaders = leaders;
  }

  @Override
  public void handle(QueryCall call) {
    handle(call, /* hasCaughtUp= */ false);
  }

  /**
   * The gates that a lone read must pass off the loop, where it changes nothing. For any thread.
   */
  boolean admitsRead(Grant grant, Database database) {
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
  }

  /** A query that has waited starts again from the top, since the shard may have changed hands. */
  private void handle(QueryCall call, boolean hasCaughtUp) {
    long sequence = call.route.getSequence();
    Leadership leader;
    try {
      leader = leaders.apply(call.route.getShard());
      if (leader.moves.holds(call)) {
        resume(call, leader.requests.during(call, () -> leader.gate.await(sequence)), hasCaughtUp);
        return;
      }
      if (leader.handoff.holds(call)) {
        resume(call, leader.requests.during(call, () -> leader.handoff.await(call)), hasCaughtUp);
        return;
      }
      if (leader.isBehind(sequence) && !hasCaughtUp) {
        resume(call, leader.requests.during(call, leader::catchUp), /* hasCaughtUp= */ true);
        return;
      }
    } catch (Failure refusal) {
      call.fail(refusal);
      return;
    }
    DatabaseObject object;
    try {
      object = leader.objectAt(call.route);
      checkAccess(call.grant, object.database());
      leader.deduplicator.checkNotFenced(call);
      Optional<CompletableFuture<ByteString>> first =
          leader.deduplicator.firstUnderWay(call, object);
      if (first.isPresent()) {
        follow(call, leader.requests.during(call, first::get), object);
        return;
      }
      if (leader.deduplicator.answerIfRepeat(call, object)) {
        return;
      }
      leader.deduplicator.checkBatonUnspent(call, object);
      leader.deduplicator.checkRoomForKey(call, object.database().getAccount());
    } catch (Failure refusal) {
      Futures.on(loop, leader.refuse(refusal), _ -> {}, call::fail);
      return;
    }
    leader.load.origins.onQuery(sequence, call.edgeNode);
    object.query(call);
  }

  private void resume(QueryCall call, CompletableFuture<?> wait, boolean hasCaughtUp) {
    Futures.on(loop, wait, _ -> handle(call, hasCaughtUp), call::fail);
  }

  /**
   * A repeat gets a small answer of the request that it repeats. Otherwise it starts again: if the
   * first wrote it finds the receipt, and if not it runs by itself.
   */
  private void follow(
      QueryCall repeat, CompletableFuture<ByteString> first, DatabaseObject object) {
    // In a transaction or with stored SQL, only a request with the same baton is sure to be the
    // same.
    boolean isTwin = DatabaseObject.contextOf(repeat.baton) == 0 || object.isInUse(repeat.baton);
    Futures.on(
        loop,
        first,
        answer -> {
          if (answer.size() <= DatabaseObject.REPEATED_ANSWER_BYTES
              && isTwin
              && Deduplicator.fits(answer, repeat)
              && admitsRead(repeat.grant, object.database())) {
            repeat.succeed(new Buffer().put(answer));
          } else {
            handle(repeat);
          }
        },
        failure -> {
          if (failure.mayHaveApplied()) {
            repeat.fail(failure);
          } else {
            handle(repeat);
          }
        });
  }
}
