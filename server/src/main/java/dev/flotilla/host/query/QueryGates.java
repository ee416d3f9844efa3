package dev.flotilla.host.query;

import com.google.protobuf.ByteString;
import dev.flotilla.host.copy.Restores;
import dev.flotilla.host.dedup.Deduplicator;
import dev.flotilla.host.disk.Quarantine;
import dev.flotilla.host.leader.Grants;
import dev.flotilla.host.services.Services;
import dev.flotilla.limits.FairShare;
import dev.flotilla.object.DatabaseObject;
import dev.flotilla.object.Repeats;
import dev.flotilla.object.RequestShares;
import dev.flotilla.protocol.EdgeCalls;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.shard.Attempts;
import dev.flotilla.wire.shard.Grant;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Takes a query from an edge to its object. Everything that can hold or refuse it is here. */
public final class QueryGates implements QueryCall.Handler {
  /** After a longer wait, a query's edge is asked whether it is still to run. */
  private static final long PROMPT_NANOS = Duration.ofMillis(50).toNanos();

  private static final Duration ASK_TIMEOUT = Duration.ofSeconds(2);

  private final Loop loop;
  private final Network network;
  private final RequestShares requests;
  private final Quarantine quarantine;

  private final Function<QueryCall, Leadership> leaders;
  private long arrivals;

  /** {@code leaders} gives a query's, and throws {@code NOT_LEADER} if that is not here. */
  public QueryGates(Services services, Function<QueryCall, Leadership> leaders) {
    this.loop = services.context().loop();
    this.network = services.context().network();
    this.requests = services.awake().requests();
    this.quarantine = services.quarantine();
    this.leaders = leaders;
  }

  @Override
  public void handle(QueryCall call) {
    arrivals++;
    handle(call, /* hasCaughtUp= */ false);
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
  private void handle(QueryCall call, boolean hasCaughtUp) {
    long sequence = call.route.getSequence();
    Leadership leader;
    try {
      leader = leaders.apply(call);
      if (leader.moves.holds(call)) {
        resume(call, leader.requests.during(call, () -> leader.gate.await(sequence)), hasCaughtUp);
        return;
      }
      Restores restores = leader.uploads.restores;
      if (restores.holdsBack(call)) {
        // The wait can be long, so it leaves room for the account's other databases.
        resume(
            call,
            leader.requests.during(call, FairShare.TWO_FIFTHS, () -> restores.await(call)),
            hasCaughtUp);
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
      leader.deduplicator.checkNotMigrated(call);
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
    if (!leader.farReads.onQuery(call, object.database())) {
      leader.load.origins.onQueries(sequence, call.edgeNode, 1);
    }
    leader.hot.onQuery(call);

    object.query(call);
  }

  private void resume(QueryCall call, CompletableFuture<?> wait, boolean hasCaughtUp) {
    long sinceNanos = loop.nanoTime();
    Futures.on(loop, wait, _ -> handleAfterWait(call, sinceNanos, hasCaughtUp), call::fail);
  }

  /** Only its edge knows if its client has hung up meanwhile, or its group's tokens are rotated. */
  private void handleAfterWait(QueryCall call, long sinceNanos, boolean hasCaughtUp) {
    if (loop.nanoTime() - sinceNanos < PROMPT_NANOS || call.edgeNode.isEmpty()) {
      handle(call, hasCaughtUp);
      return;
    }
    Attempts question = Attempts.newBuilder().addAttempts(call.toAttempt()).build();
    Futures.on(
        loop,
        requests.duringMore(
            call, network.call(call.edgeNode, EdgeCalls.AWAITED, question, ASK_TIMEOUT)),
        awaited -> {
          if (awaited.getAttemptsCount() > 0) {
            call.isClientInDoubt = awaited.getUnsureCount() > 0;
            handle(call, hasCaughtUp);
          } else {
            call.fail(Code.UNAVAILABLE.because("a request that waited lost touch with its client"));
          }
        },
        _ -> call.fail(Code.FENCED.because("the request's edge was out of reach after its wait")));
  }

  /**
   * A repeat with the first's baton gets its answer, if that is small. Any other may be another
   * client's, and starts again: if the first wrote it finds the receipt, and if not it runs by
   * itself.
   */
  private void follow(
      QueryCall repeat, CompletableFuture<ByteString> first, DatabaseObject object) {
    boolean isTwin = object.repeats().joinTwin(repeat);
    long sinceNanos = loop.nanoTime();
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
            handleAfterWait(repeat, sinceNanos, /* hasCaughtUp= */ false);
          }
        },
        failure -> {
          if (failure.mayHaveApplied()) {
            repeat.fail(failure);
          } else {
            handleAfterWait(repeat, sinceNanos, /* hasCaughtUp= */ false);
          }
        });
  }
}
