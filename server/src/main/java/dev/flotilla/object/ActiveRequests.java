package dev.flotilla.object;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.flotilla.limits.FairShare;
import dev.flotilla.limits.guard.MemoryTab;
import dev.flotilla.object.Request.Mode;
import dev.flotilla.object.client.ClientDoubt;
import dev.flotilla.object.port.RequestShares;
import dev.flotilla.object.port.UsageGate;
import dev.flotilla.object.session.OpenDatabase;
import dev.flotilla.object.session.ReadWriteSession;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Admits an object's requests, and keeps those that are under way. One that ends within its
 * admission is never kept. It belongs to the loop.
 */
final class ActiveRequests {
  /** Left for replicating a commit, and for the answer's way back. */
  private static final long REPLY_MILLIS = 2_000;

  private final Resources node;
  private final RequestShares shares;
  private final OpenDatabase database;

  // The requests hold the links of their list, so keeping one fetches nothing more from memory.
  private @Nullable Request oldest;
  private @Nullable Request newest;

  ActiveRequests(Resources node, RequestShares shares, OpenDatabase database) {
    this.node = node;
    this.shares = shares;
    this.database = database;
  }

  /**
   * Why a new request cannot be taken, or null. A transaction may be what the others wait for, so
   * it has room when they have none.
   */
  @Nullable Failure refusal(@Nullable Stream open) {
    if (open != null && open.inTransaction) {
      return shares.refusal(
          database.tenant, open.holdsLock ? FairShare.THREE_QUARTERS : FairShare.TWO_THIRDS);
    }
    return shares.refusal(database.tenant, FairShare.HALF);
  }

  /**
   * Why the limits that were set for the database or its account forbid a request, or null. A
   * client may always end what it has begun, since that frees the lock.
   */
  @Nullable Failure refusalByLimits(QueryCall call, @Nullable Stream open) {
    UsageGate gate = database.usageGate;
    Failure refusal =
        call.job != null && call.job.isOperators()
            ? gate.refusalOfOperator(database.record, database.activity)
            : gate.refusal(database.record, database.activity, open != null && open.inTransaction);
    if (refusal == null && open != null && open.holdsLock) {
      refusal = gate.refusalOfWrites(database.record, database.activity);
    }
    if (refusal == null) {
      gate.count(database.record);
      return null;
    }
    boolean mayCommit = refusal.code() != Code.FORBIDDEN && open != null && open.inTransaction;
    return !call.baton.isEmpty() && node.peek.onlyEnds(call.requests, mayCommit) ? null : refusal;
  }

  /** A request that is to stand on a draft must have that one's connection, {@code drafted}. */
  Request newRequest(QueryCall call, @Nullable Stream stream, @Nullable ReadWriteSession drafted) {
    // A request that was sent again ends before its edge gives up, or it could keep the lock.
    long patience = call.patienceMillis - Math.min(REPLY_MILLIS, call.patienceMillis / 2);
    long limitMillis = database.usageGate.requestMillis(database.record);
    long runningMillis = Math.min(limitMillis, patience);
    long nowNanos = node.loop.nanoTime();
    long deadlineNanos = nowNanos + MILLISECONDS.toNanos(runningMillis);
    Permit permit = new Permit(database, node.loop);
    ClientDoubt client = node.edges.doubtAbout(call, nowNanos);
    MemoryTab tab = node.memoryGuard.newTab();
    tab.chargeTo(database.namedTenant);
    if (stream != null && stream.connection != null) {
      Request request =
          new Request(
              call,
              stream.connection,
              permit,
              tab,
              client,
              Mode.PIECEMEAL,
              nowNanos,
              deadlineNanos);
      request.dependOn(stream.unshownVersion);
      return request;
    }
    boolean isShortOfTime = runningMillis < limitMillis;
    Mode mode = isShortOfTime ? Mode.RESTARTABLE_WHOLE : Mode.RESTARTABLE;
    ReadWriteSession connection = drafted != null ? drafted : node.connections.take(database);
    Request request =
        new Request(call, connection, permit, tab, client, mode, nowNanos, deadlineNanos);
    if (stream != null) {
      request.carried = stream.state;
      request.turn = Batons.turnOf(call.baton);
    }
    return request;
  }

  /**
   * The request's stream is no longer among the idle ones, which were charged for its stored SQL.
   */
  void add(Request request, long storedSqlBytes) {
    request.weight = shares.draw(database.tenant, request.requests.size() + storedSqlBytes);
    join(newest, request);
    join(request, null);
  }

  void remove(Request request) {
    if (request.weight > 0) {
      join(request.older, request.newer);
      request.older = null;
      request.newer = null;
      shares.giveBack(database.tenant, request.weight);
      request.weight = 0;
    }
  }

  private void join(@Nullable Request older, @Nullable Request newer) {
    if (older == null) {
      oldest = newer;
    } else {
      older.newer = newer;
    }
    if (newer == null) {
      newest = older;
    } else {
      newer.older = older;
    }
  }

  boolean isEmpty() {
    return oldest == null;
  }

  /** A copy, so the caller may end them. */
  List<Request> list() {
    List<Request> all = new ArrayList<>();
    for (Request each = oldest; each != null; each = each.newer) {
      all.add(each);
    }
    return all;
  }

  boolean anyMatch(Predicate<Request> condition) {
    return find(condition).isPresent();
  }

  Optional<Request> find(Predicate<Request> condition) {
    Request each = oldest;
    while (each != null && !condition.test(each)) {
      each = each.newer;
    }
    return Optional.ofNullable(each);
  }
}
