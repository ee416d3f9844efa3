package dev.flotilla.limits;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Shares a loop among the tenants whose queries start on it. Use it on the loop only, but for the
 * methods that say otherwise.
 *
 * <p>A query starts at once, unless this turn of the loop has had its slice of them. It then waits
 * in a {@link FairQueue}, which later turns serve. So turns stay short, and a database waits for
 * its own backlog alone.
 *
 * <p><b>Admission.</b> The loop is overloaded while a {@linkplain QueryCrowd crowd} lasts. A tenant
 * whose line is at least half as long as the longest is then refused where its queries enter the
 * node, before work is spent on them. That stops a flood of a few. If twice the crowd lasts all the
 * same, the load is everybody's, and each line is held to its fair part of one crowd.
 */
public final class QueryScheduler {
  /** A query that has been admitted. It is either run or refused, once. */
  public interface Entry extends Runnable {
    /** The tenant is asked only of a query that has to wait. */
    Tenant tenant();

    /** A stream that is open may hold a lock, so it goes first and is never refused. */
    boolean continuesStream();

    /** A hot database's read, for which its leader has been confirmed. */
    default boolean isSpreadRead() {
      return false;
    }

    void refuse(Failure overloaded);
  }

  @SuppressWarnings("StaticAssignmentOfThrowable") // A failure has no stack trace.
  public static final Failure OVERLOADED =
      Code.OVERLOADED.because("the database or its account has its share of an overloaded node");

  /** Work on no more bytes than this takes about as long as a query, and needs no turn. */
  public static final int LIGHT_BYTES = 8 << 10;

  private static final long SLICE_NANOS = MILLISECONDS.toNanos(1);

  /**
   * A cold or starved loop spends long on its other work, and a slice a turn would then leave
   * queries almost none of it. So they get half as long as that work took, up to this.
   */
  private static final long MAX_SLICE_NANOS = MILLISECONDS.toNanos(20);

  /**
   * Every turn ends with packets to peers and wakes other threads, however few queries it ran.
   * Where that is dear, queries get this many times as long as the other work, so that more of them
   * share it.
   */
  private static final int THRIFTY_FACTOR = 3;

  private static final long MAX_THRIFTY_NANOS = MILLISECONDS.toNanos(5);

  /**
   * So many spread reads end a slice early. The hosts of a hot database wait for each other's
   * turns, and with long ones they run out of confirmed reads.
   */
  private static final int SPREAD_READS_PER_SLICE = 48;

  /** An account's time in each rotation. What it overdraws, up to a slice, it pays back. */
  private static final long QUANTUM_NANOS = MICROSECONDS.toNanos(50);

  /** With fewer waiting, nothing is refused. So a closed loop of fewer clients never is. */
  private static final int CROWD = 512;

  private static final int BACKLOG = 64;

  /** The joins of this long may come at once, as they do after a pause. */
  private static final Duration PATIENCE = Duration.ofSeconds(8);

  /**
   * A failover's backlog is worked off in this time. A busy node uses its patience up much sooner,
   * and would refuse its busiest database for what another node's failure has caused.
   */
  private static final long FAILOVER_NANOS = SECONDS.toNanos(2);

  /**
   * A node that is crowded as it starts cannot work off what has piled up during its outage. The
   * later that is refused, the more new queries are refused with it. See journal/cold-start.md.
   */
  private static final Duration YOUNG_PATIENCE = Duration.ofSeconds(2);

  /** A query that has waited this long in a crowd has probably been given up, and is not run. */
  private static final long MAX_WAIT_NANOS = SECONDS.toNanos(5);

  /**
   * Like {@link #MAX_WAIT_NANOS}, for one in a line that is over its share. Such a line moves
   * slowly, and would hold its clients' connections for seconds, so that their later queries could
   * not even be refused.
   */
  private static final long MAX_EXCESS_WAIT_NANOS = MILLISECONDS.toNanos(250);

  private record Chore(Tenant tenant, CompletableFuture<Void> turn) implements Entry {
    @Override
    public boolean continuesStream() {
      return false;
    }

    @Override
    public void run() {
      turn.complete(null);
    }

    @Override
    public void refuse(Failure overloaded) {
      turn.completeExceptionally(overloaded);
    }
  }

  private record Waiting(Entry entry, long sinceNanos) {}

  private final Loop loop;
  private final Runnable endTurn = this::endTurn;
  private final Runnable serve = this::serve;

  private final FairQueue<Waiting> waiting = new FairQueue<>(QUANTUM_NANOS);
  private final WarmUp warmUp;
  private final Strain strain = new Strain();
  private int longest;
  private int spreadReads;
  private boolean inTurn;
  private long turnStartNanos;
  private long yieldedNanos;
  private final int crowdSize;
  private final QueryCrowd crowd;
  private final QueryCrowd doubleCrowd;

  /** The length of line to which a lasting double crowd holds each account. */
  private int fairLength = Integer.MAX_VALUE;

  /** The length of line at which an account is refused. Zero unless the loop is overloaded. */
  private volatile int share;

  private volatile long failoverEndNanos;

  public QueryScheduler(Loop loop) {
    this(loop, /* loops= */ 1);
  }

  /**
   * For one of several loops among which the clients are dealt. With a whole crowd for each, their
   * connections would all be taken before any loop refused, and a flood would wait at its clients.
   */
  public QueryScheduler(Loop loop, int loops) {
    this.loop = loop;
    this.crowdSize = Math.clamp(2L * CROWD / loops, CROWD / 2, CROWD);
    this.failoverEndNanos = loop.nanoTime();
    this.warmUp = new WarmUp(loop.nanoTime());
    this.crowd = new QueryCrowd(crowdSize, loop.nanoTime());
    this.doubleCrowd = new QueryCrowd(2 * crowdSize, loop.nanoTime());
  }

  /** Whether it is {@link #OVERLOADED}, of this node or of another. */
  public static boolean isRefusal(Failure failure) {
    return failure.code() == Code.OVERLOADED
        && OVERLOADED.getMessage().equals(failure.getMessage());
  }

  /** Whether a client's query that opens a stream may be submitted. Any thread may ask. */
  public boolean admits(Tenant tenant) {
    int limit = share;
    return limit == 0 || waiting.lengthFor(tenant) < limit;
  }

  /**
   * The same for one from another edge. Work has been spent on it, so it is refused only if
   * refusing this node's own clients has not been enough.
   */
  public boolean admitsForwarded(Entry entry) {
    return waiting.size() < 2 * crowdSize || admits(entry.tenant());
  }

  /** Whether many queries of the entry's database are waiting. */
  public boolean hasBacklog(Entry entry) {
    return waiting.size() >= BACKLOG && waiting.asideOf(entry.tenant()) >= BACKLOG;
  }

  /** Throws {@code OVERLOADED} if new databases must give way. See {@link WarmUp}. */
  public void checkRoomForCreate(long account) {
    if (!warmUp.admitsCreate(account, loop.nanoTime())) {
      throw Code.OVERLOADED.because("the node has just started, and queries are waiting for it");
    }
  }

  /** No crowd counts as overload until the failover is over. Any thread may say so. */
  public void onFailover() {
    failoverEndNanos = loop.nanoTime() + FAILOVER_NANOS;
  }

  /** See {@link Strain}. Any thread may ask. */
  public long strainNanos() {
    return strain.nanos(loop.nanoTime());
  }

  /** Never call it from within an entry. */
  public void submit(Entry entry, long nowNanos) {
    loop.checkOwner();
    if (!inTurn) {
      inTurn = true;
      turnStartNanos = nowNanos;
      spreadReads = 0;
      loop.execute(endTurn);
    }
    if (waiting.size() == 0 && nowNanos - turnStartNanos < SLICE_NANOS && !isCutShort()) {
      count(entry);
      loop.runOrHalt(entry);
    } else {
      enqueue(entry, nowNanos);
    }
  }

  /**
   * Does work that is no query in its tenant's turn, such as reading a long body. The future
   * completes in a task of its own, and fails with {@link #OVERLOADED} where a query would.
   */
  public <T> CompletableFuture<T> inTurn(Tenant tenant, Supplier<T> work) {
    if (!admits(tenant)) {
      return CompletableFuture.failedFuture(OVERLOADED);
    }
    CompletableFuture<Void> turn = new CompletableFuture<>();
    CompletableFuture<T> result = turn.thenApply(_ -> work.get());
    // In tasks, since the caller may be within an entry, and what follows may submit one.
    loop.execute(() -> submit(new Chore(tenant, turn), loop.nanoTime()));
    return result.whenCompleteAsync((_, _) -> {}, loop);
  }

  private void enqueue(Entry entry, long nowNanos) {
    Tenant tenant = entry.tenant();
    waiting.add(tenant, new Waiting(entry, nowNanos), /* isUrgent= */ entry.continuesStream());
    if (waiting.size() >= crowdSize) {
      longest =
          waiting.size() == crowdSize
              ? waiting.longest()
              : Math.max(longest, waiting.lengthFor(tenant));
      joinCrowd(nowNanos);
    }
  }

  private void joinCrowd(long nowNanos) {
    crowd.onJoin(waiting.size(), nowNanos);
    doubleCrowd.onJoin(besideLongest(), nowNanos);
    if (longest < waiting.size() / 2) {
      // Otherwise it is one tenant's flood, and the others only wait beside it.
      warmUp.onCrowd(waiting.accounts(), nowNanos);
    }
    updateShare(nowNanos);
  }

  /** One tenant's line, however long, is no reason to refuse the others. */
  private int besideLongest() {
    return waiting.size() - longest;
  }

  private Duration patience(long nowNanos) {
    return warmUp.isShort(nowNanos) ? YOUNG_PATIENCE : PATIENCE;
  }

  private void updateShare(long nowNanos) {
    if (nowNanos - failoverEndNanos >= 0
        && crowd.outlasts(patience(nowNanos), waiting.size(), nowNanos)) {
      share = Math.min(Math.ceilDiv(longest, 2), fairLength);
    } else if (share != 0) {
      share = 0;
    }
  }

  private void endTurn() {
    if (waiting.size() == 0) {
      inTurn = false;
    } else {
      yieldedNanos = loop.nanoTime();
      // Unlike a task, a timer waits until what this turn wrote has left and the sockets are read.
      loop.schedule(Duration.ZERO, serve);
    }
  }

  private void serve() {
    long startNanos = loop.nanoTime();
    long nowNanos = startNanos;
    spreadReads = 0;
    while (waiting.size() > 0 && nowNanos - startNanos < sliceAfter(startNanos - yieldedNanos)) {
      startNext(nowNanos);
      long tookNanos = loop.nanoTime() - nowNanos;
      nowNanos += tookNanos;
      waiting.charge(Math.min(tookNanos, SLICE_NANOS));
    }
    longest = waiting.longest();
    fairLength =
        doubleCrowd.outlasts(patience(nowNanos), besideLongest(), nowNanos)
            ? waiting.fairLength(crowdSize)
            : Integer.MAX_VALUE;
    updateShare(nowNanos);
    endTurn();
  }

  private void count(Entry started) {
    if (started.isSpreadRead()) {
      spreadReads++;
    }
  }

  private boolean isCutShort() {
    return spreadReads >= SPREAD_READS_PER_SLICE;
  }

  private long sliceAfter(long otherWorkNanos) {
    if (isCutShort()) {
      return Math.min(otherWorkNanos / 2, MAX_SLICE_NANOS);
    }
    long thrifty = Math.min(THRIFTY_FACTOR * otherWorkNanos, MAX_THRIFTY_NANOS);
    return Math.clamp(Math.max(otherWorkNanos / 2, thrifty), SLICE_NANOS, MAX_SLICE_NANOS);
  }

  private void startNext(long nowNanos) {
    boolean isCrowded = waiting.size() >= crowdSize;
    Waiting next = requireNonNull(waiting.poll(_ -> true));
    strain.onWaited(nowNanos - next.sinceNanos, nowNanos);
    long waitedNanos = nowNanos - next.sinceNanos;
    boolean isStale =
        (isCrowded && waitedNanos >= MAX_WAIT_NANOS)
            || (waitedNanos >= MAX_EXCESS_WAIT_NANOS && !admits(next.entry.tenant()));
    if (isStale && !next.entry.continuesStream()) {
      next.entry.refuse(OVERLOADED);
    } else {
      count(next.entry);
      next.entry.run();
    }
  }
}
