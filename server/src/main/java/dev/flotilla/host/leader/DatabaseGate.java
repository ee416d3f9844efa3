package dev.flotilla.host.leader;

import static java.util.Comparator.comparing;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import dev.flotilla.limits.FairShare;
import dev.flotilla.object.DatabaseObject;
import dev.flotilla.object.ObjectHandOver;
import dev.flotilla.object.port.RequestShares;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Where a database's queries wait while a move, a restore or a hand-over needs it quiet. Each takes
 * a {@link Hold} of its own, so none can open the gate for another. A query in an open transaction
 * passes, since the holder waits for that transaction to end.
 *
 * <p>Nothing of a call has run when it waits here, and afterward it must look at its shard afresh.
 * The gate belongs to the loop. While nothing is held, it costs a query one look at an empty map.
 */
public final class DatabaseGate implements LeaderFeature {
  /** Why a database is held. A query that several holds stop waits for the first of these. */
  public enum Reason {
    /** On the source from its drain until the freeze; on the target until the database starts. */
    MOVE(FairShare.HALF, "the database is between two shards, and one is silent"),

    /** The wait can be long, so it leaves room for the account's other databases. */
    RESTORE(
        FairShare.TWO_FIFTHS,
        "a restore is being written to the database, and takes longer than a query can wait"),

    /** Simple requests pass, since their edges can send them again. */
    HAND_OVER(FairShare.HALF, "the database's leader is about to change");

    private final FairShare share;
    private final String excuse;

    Reason(FairShare share, String excuse) {
      this.share = share;
      this.excuse = excuse;
    }

    private Duration patienceOf(QueryCall call) {
      return switch (this) {
        case MOVE -> MOVE_PATIENCE;
        case RESTORE -> Duration.ofMillis(call.patienceMillis).minus(LEAST_TIME);
        // A hand-over bounds its own holds.
        case HAND_OVER -> ChronoUnit.FOREVER.getDuration();
      };
    }
  }

  /** This wait outlasts an election on either shard. */
  private static final Duration MOVE_PATIENCE = Duration.ofSeconds(3);

  /** A query gives up when it has this long left, or by the next tick, which comes in a second. */
  private static final Duration LEAST_TIME = Duration.ofSeconds(2);

  private static final Duration POLL = Duration.ofMillis(1);

  /** For each hold, so that one database's callers never turn another's away. */
  private static final int MAX_WAITING = 8_192;

  /** No database has this sequence number. */
  private static final long EVERY_DATABASE = 0;

  private record Waiter(CompletableFuture<Void> turn, long sinceNanos, Duration patience) {}

  private final Loop loop;
  private final RequestShares requests;
  private final ObjectDirectory objects;

  /** By sequence number, in the order of their reasons. No list is empty. */
  private final Map<Long, List<Hold>> holds = new TreeMap<>();

  public DatabaseGate(Loop loop, RequestShares requests, ObjectDirectory objects) {
    this.loop = loop;
    this.requests = requests;
    this.objects = objects;
  }

  /** Holds back a database's new queries until the hold is released, or the term ends. */
  public Hold hold(long sequence, Reason reason) {
    Hold hold = new Hold(sequence, reason);
    List<Hold> all = holds.computeIfAbsent(sequence, _ -> new ArrayList<>());
    all.add(hold);
    all.sort(comparing(it -> it.reason));
    tellObject(sequence);
    return hold;
  }

  /** Holds every database of the shard for a hand-over. */
  public Hold holdShard() {
    return hold(EVERY_DATABASE, Reason.HAND_OVER);
  }

  public boolean isHeld(long sequence, Reason reason) {
    return find(sequence, reason) != null;
  }

  /** Whether even a lone read must wait. */
  public boolean isShut(long sequence) {
    return isHeld(sequence, Reason.MOVE) || isHeld(sequence, Reason.RESTORE);
  }

  /**
   * Null if the query may pass. Otherwise its wait, which counts against its tenant's share of the
   * host, and fails once the query has waited for as long as the hold's reason allows.
   */
  public @Nullable CompletableFuture<Void> park(QueryCall call) {
    if (holds.isEmpty()) {
      return null;
    }
    for (Hold hold : Iterables.concat(holdsOn(call.route.getSequence()), holdsOn(EVERY_DATABASE))) {
      if (hold.stops(call)) {
        Reason reason = hold.reason;
        return requests.during(call, reason.share, () -> hold.await(reason.patienceOf(call)));
      }
    }
    return null;
  }

  /** For calls other than queries, which only a move holds back. */
  public CompletableFuture<Void> awaitCutOver(long sequence) {
    Hold hold = find(sequence, Reason.MOVE);
    return hold == null ? completedFuture(null) : hold.await(MOVE_PATIENCE);
  }

  @Override
  public void tick() {
    allHolds().forEach(Hold::failOverdueWaiters);
  }

  @Override
  public void stop(Failure cause) {
    allHolds().forEach(Hold::release);
  }

  private void tellObject(long sequence) {
    objects.awake(sequence).ifPresent(object -> object.setGateShut(isShut(sequence)));
  }

  private @Nullable Hold find(long sequence, Reason reason) {
    return holds.isEmpty()
        ? null
        : Iterables.find(holdsOn(sequence), hold -> hold.reason == reason, null);
  }

  private List<Hold> holdsOn(long sequence) {
    return holds.getOrDefault(sequence, List.of());
  }

  private List<Hold> allHolds() {
    return holds.values().stream().flatMap(List::stream).toList();
  }

  /** One holder's claim on the gate, and the calls that wait for it, oldest first. */
  public final class Hold {
    private final long sequence;
    private final Reason reason;
    private final List<Waiter> waiters = new ArrayList<>();
    private BooleanSupplier endsTransactions = () -> false;

    private Hold(long sequence, Reason reason) {
      this.sequence = sequence;
      this.reason = reason;
    }

    /**
     * Gives true in the very task that finds the database with no request, transaction or writer,
     * or false after {@code patience}.
     */
    public CompletableFuture<Boolean> drain(Duration patience) {
      return Futures.poll(loop, POLL, patience, () -> objects.isQuiet(sequence));
    }

    /** While the condition holds, a transaction's next request rolls it back, and then waits. */
    public void endTransactionsWhen(BooleanSupplier condition) {
      endsTransactions = condition;
    }

    /** Lets its waiters go on. A second call does nothing. */
    public void release() {
      holds.computeIfPresent(sequence, (_, all) -> all.remove(this) && all.isEmpty() ? null : all);
      tellObject(sequence);
      List<Waiter> released = List.copyOf(waiters);
      waiters.clear();
      released.forEach(waiter -> waiter.turn().complete(null));
    }

    private boolean stops(QueryCall call) {
      if (reason == Reason.HAND_OVER && ObjectHandOver.isSimple(call)) {
        return false;
      }
      DatabaseObject object = objects.awake(call.route.getSequence()).orElse(null);
      if (object != null && endsTransactions.getAsBoolean()) {
        object.endTransaction(call.baton);
      }
      return object == null || !object.handOver().isInTransaction(call.baton);
    }

    private CompletableFuture<Void> await(Duration patience) {
      if (waiters.size() >= MAX_WAITING) {
        throw Code.OVERLOADED.because("too many requests wait for the database");
      }
      waiters.add(new Waiter(new CompletableFuture<>(), loop.nanoTime(), patience));
      return waiters.getLast().turn();
    }

    private void failOverdueWaiters() {
      long now = loop.nanoTime();
      for (Waiter waiter : List.copyOf(waiters)) {
        if (Duration.ofNanos(now - waiter.sinceNanos()).compareTo(waiter.patience()) > 0) {
          waiter.turn().completeExceptionally(Code.UNAVAILABLE.because(reason.excuse));
        }
      }
      waiters.removeIf(waiter -> waiter.turn().isDone());
    }
  }
}
