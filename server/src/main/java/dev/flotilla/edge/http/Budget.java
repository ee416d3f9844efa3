package dev.flotilla.edge.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.flotilla.fleet.Limits;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.limits.FairPool;
import dev.flotilla.limits.FairShare;
import dev.flotilla.limits.HeapPool;
import dev.flotilla.limits.Holdings;
import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * What a server spends on requests and answers: the bytes that it holds, and the loop's time. Large
 * requests may fill only a part of the bytes, so that they cannot crowd out small ones, and so may
 * one tenant's requests, and its answers. Large messages are coded off the loop. Use it on the loop
 * only.
 */
public final class Budget {
  /** Most requests and answers are no larger. */
  public static final int SMALL_BYTES = 64 << 10;

  /** The tenant of what comes before a token, or with one that is not for queries. */
  public static final Tenant NOBODY = Tenant.of(0);

  /** A tenant's small requests have room for this much, whatever others' requests hold. */
  private static final int MODEST_BYTES = 1 << 20;

  /** Larger messages are coded one at a time, because they grow by an unknown amount. */
  private static final int HUGE_BYTES = 1 << 20;

  /** The capacity, in answers of the largest size. */
  private static final int ANSWERS = 8;

  private static final long UNREAD_BYTES = 96L << 20;
  private static final long MIN_CAPACITY_BYTES = 64L << 20;

  private static final Duration CONTENTION = Duration.ofSeconds(30);

  /** What the budgets of all of an edge's loops draw on. Thread-safe. */
  public static final class Pool implements HeapPool.Child {
    private final HeapPool parent;
    private final long capacityBytes;
    private final AtomicLong heldBytes = new AtomicLong();

    private final Holdings requests = new Holdings();
    private final Holdings answers = new Holdings();
    private final Holdings standing = new Holdings();
    private final FairPool unread;
    private volatile long contendedUntilNanos;

    /** Completes once the last huge message in line has been coded. */
    private final AtomicReference<CompletableFuture<?>> lastHuge =
        new AtomicReference<>(completedFuture(null));

    public Pool(NodeContext context) {
      Limits limits = context.limits();
      this.contendedUntilNanos = context.loop().nanoTime();
      this.capacityBytes =
          Math.max(
              MIN_CAPACITY_BYTES,
              (long) ANSWERS * Math.max(limits.requestBytes(), limits.answerBytes()));
      context.metrics().gauge("flotilla.edge.held.bytes", heldBytes);
      this.parent = context.heap();
      parent.adopt(this);
      parent.adopt(standing);
      this.unread = parent.newChild(UNREAD_BYTES, FairShare.TWO_THIRDS);
    }

    @Override
    public long total() {
      return heldBytes.get();
    }

    @Override
    public long heldBy(long account) {
      return requests.heldBy(account) + answers.heldBy(account);
    }
  }

  private final NodeContext context;
  private final Pool pool;
  private final ReportTurns reportTurns;

  public Budget(NodeContext context, Pool pool) {
    this.context = context;
    this.pool = pool;
    this.reportTurns = new ReportTurns(context.loop());
  }

  /**
   * Throws {@code OVERLOADED} if a request of {@code sizeBytes} has no room for {@code more}. A
   * tenant's only request may take all that is left.
   */
  public void checkRoom(Tenant tenant, long sizeBytes, long more) {
    // Answers can pass the capacity, since they grow as they are encoded.
    long total = heldBytes() + more;
    if (sizeBytes <= SMALL_BYTES && total <= MODEST_BYTES) {
      return; // No tenant can hold more, so the lock on the holdings is not needed.
    }
    long own = pool.requests.countedFor(tenant) + more;
    long free = pool.capacityBytes / 2 - pool.requests.total() - more;
    boolean fits =
        sizeBytes <= SMALL_BYTES
            ? total <= 2 * pool.capacityBytes
                && (own <= MODEST_BYTES
                    || tenant.equals(NOBODY)
                    || FairShare.THREE_QUARTERS.allows(own, free))
            : total <= pool.capacityBytes
                && (own <= sizeBytes ? free >= 0 : FairShare.TWO_THIRDS.allows(own, free));
    if (!fits || !pool.parent.admits(tenant, more, pool.requests)) {
      noteRefusal();
      throw Code.OVERLOADED.because("this edge holds too many bytes of other requests");
    }
  }

  /** For a piece of a response. A connection has one at a time. */
  void hold(long bytes) {
    pool.heldBytes.addAndGet(bytes);
  }

  void release(long bytes) {
    hold(-bytes);
  }

  public void holdRequest(Tenant tenant, long bytes) {
    hold(bytes);
    pool.requests.add(tenant, bytes);
  }

  public void releaseRequest(Tenant tenant, long bytes) {
    holdRequest(tenant, -bytes);
  }

  public void holdAnswer(Tenant tenant, long bytes) {
    hold(bytes);
    pool.answers.add(tenant, bytes);
  }

  public void releaseAnswer(Tenant tenant, long bytes) {
    holdAnswer(tenant, -bytes);
  }

  /**
   * For what a connection costs beyond the least. The limit on connections bounds that, so it takes
   * room only from the node's whole heap. Negative to release it.
   */
  public void holdStanding(Tenant tenant, long bytes) {
    pool.standing.add(tenant, bytes);
  }

  /** For input that a connection has read, and cannot use yet. Negative to release it. */
  void holdUnread(Tenant tenant, long bytes) {
    pool.unread.overdraw(tenant, bytes);
  }

  boolean hasRoomForUnread() {
    return pool.unread.hasRoomFor(NOBODY);
  }

  /** Whether the tenant holds enough to be a cause of contention. */
  public boolean holdsMuch(Tenant tenant) {
    return pool.requests.countedFor(tenant) + pool.answers.countedFor(tenant) > MODEST_BYTES;
  }

  public long heldBytes() {
    return pool.heldBytes.get();
  }

  /** Whether something has lately been refused for want of room, and room is still short. */
  boolean isContended() {
    return heldBytes() > pool.capacityBytes / 4
        && context.loop().nanoTime() - pool.contendedUntilNanos < 0;
  }

  /** Holds {@code bytes} for as long as {@code work} runs, or fails if they have no room. */
  public <T> CompletableFuture<T> holding(
      Tenant tenant, long bytes, Supplier<CompletableFuture<T>> work) {
    return completedFuture(bytes)
        .thenCompose(_ -> {
          checkRoom(tenant, bytes, bytes);
          CompletableFuture<T> result = work.get();
          holdRequest(tenant, bytes);
          return result.whenComplete((_, _) -> releaseRequest(tenant, bytes));
        });
  }

  CompletableFuture<Void> after(Duration pause) {
    return Futures.delay(context.loop(), pause);
  }

  /** Decodes a request whose bytes are already held. */
  public <T> CompletableFuture<T> decode(int sizeBytes, Supplier<T> work) {
    if (sizeBytes <= SMALL_BYTES) {
      return now(work);
    }
    return sizeBytes <= HUGE_BYTES ? context.offload(work) : inTurn(() -> context.offload(work));
  }

  /**
   * An answer's size was not known when its request was let in, so a large one may find no room.
   */
  public void checkRoomForAnswer(Tenant tenant, int sizeBytes) {
    checkRoomForAnswer(tenant, sizeBytes, /* besideBytes= */ 0);
  }

  /** Nor may a small one, if its connection keeps {@code besideBytes} of others. */
  public void checkRoomForAnswer(Tenant tenant, int sizeBytes, long besideBytes) {
    if (sizeBytes + besideBytes > SMALL_BYTES
        && !fitsShare(tenant, sizeBytes, /* heldBytes= */ 0)) {
      throw noRoomForAnswer();
    }
  }

  /**
   * For a piece of an answer that has begun. Its share is larger than that for beginning one, so
   * that those can end. If there is no room, slow clients are soon dismissed, unless the piece
   * {@code canWait} for its own tenant's.
   */
  boolean hasRoomForPiece(Tenant tenant, int sizeBytes, boolean canWait) {
    long free = pool.capacityBytes - heldBytes() - sizeBytes;
    boolean fits =
        FairShare.THREE_QUARTERS.allows(pool.answers.countedFor(tenant) + sizeBytes, free)
            && pool.parent.admits(tenant, sizeBytes, pool.answers);
    if (!fits && !(canWait && holdsMuch(tenant))) {
      noteRefusal();
    }
    return fits;
  }

  /**
   * A tenant may hold twice what it leaves free, and its only answer may take the rest. {@code
   * heldBytes} of this answer are already held.
   */
  private boolean fitsShare(Tenant tenant, int sizeBytes, int heldBytes) {
    long earlier = pool.answers.countedFor(tenant) - heldBytes;
    long free = pool.capacityBytes - heldBytes() + heldBytes - sizeBytes;
    return free >= 0
        && (earlier <= SMALL_BYTES || FairShare.TWO_THIRDS.allows(earlier + sizeBytes, free))
        && pool.parent.admits(tenant, sizeBytes - heldBytes, pool.answers);
  }

  /** Encodes an answer, or throws if it has no room. */
  public <T> CompletableFuture<T> encode(Tenant tenant, int sizeBytes, Supplier<T> work) {
    if (sizeBytes <= SMALL_BYTES) {
      return now(work);
    }
    checkRoomForAnswer(tenant, sizeBytes);
    holdAnswer(tenant, sizeBytes);
    CompletableFuture<T> encoded =
        sizeBytes <= HUGE_BYTES
            ? context.offload(work)
            : inTurn(() -> encodeIfRoom(tenant, sizeBytes, work));
    return encoded.whenComplete((_, _) -> releaseAnswer(tenant, sizeBytes));
  }

  /**
   * Gathers a report that changes nothing and may be large, and gives it as JSON. It fails with
   * {@code OVERLOADED} if the tenant has no room for {@code reservedBytes} before, or for the
   * report after.
   */
  public <T> CompletableFuture<Response> report(
      Tenant tenant,
      int reservedBytes,
      Supplier<CompletableFuture<T>> gather,
      ToIntFunction<T> sizeBytes,
      Function<T, ?> toJson) {
    return reportTurns.run(
        tenant.account(), () -> reportNow(tenant, reservedBytes, gather, sizeBytes, toJson));
  }

  /** Its share is smaller than that of a query's answer, which cannot be asked for again. */
  private <T> CompletableFuture<Response> reportNow(
      Tenant tenant,
      int reservedBytes,
      Supplier<CompletableFuture<T>> gather,
      ToIntFunction<T> sizeBytes,
      Function<T, ?> toJson) {
    long free = pool.capacityBytes - heldBytes() - reservedBytes;
    if (!FairShare.THIRD.allows(pool.answers.countedFor(tenant) + reservedBytes, free)
        || !pool.parent.admits(tenant, reservedBytes, pool.answers)) {
      return failedFuture(noRoomForReport());
    }
    CompletableFuture<T> gathered = gather.get();
    holdAnswer(tenant, reservedBytes);
    return gathered
        .whenComplete((_, _) -> releaseAnswer(tenant, reservedBytes))
        .thenCompose(report ->
            completedFuture(sizeBytes.applyAsInt(report))
                .thenCompose(size ->
                    encode(tenant, size, () -> Response.json(toJson.apply(report)).heldFor(tenant)))
                .exceptionallyCompose(thrown ->
                    failedFuture(
                        Failure.of(thrown).code() == Code.OUTCOME_UNKNOWN
                            ? noRoomForReport()
                            : thrown)));
  }

  private Failure noRoomForReport() {
    noteRefusal();
    return Code.OVERLOADED.because("this edge holds too many large answers");
  }

  /** JSON can be six times the size of what it spells, so the room may have gone meanwhile. */
  private <T> CompletableFuture<T> encodeIfRoom(Tenant tenant, int sizeBytes, Supplier<T> work) {
    return fitsShare(tenant, sizeBytes, sizeBytes)
        ? context.offload(work)
        : failedFuture(noRoomForAnswer());
  }

  /**
   * The next starts in a later task, once whoever takes this one's result has been charged for it.
   */
  private <T> CompletableFuture<T> inTurn(Supplier<CompletableFuture<T>> work) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    CompletableFuture<T> result =
        pool.lastHuge.getAndSet(done).thenComposeAsync(_ -> work.get(), context.loop());
    result.whenCompleteAsync((_, _) -> done.complete(null), context.loop());
    return result;
  }

  private void noteRefusal() {
    pool.contendedUntilNanos = context.loop().nanoTime() + CONTENTION.toNanos();
  }

  private Failure noRoomForAnswer() {
    noteRefusal();
    return Code.OUTCOME_UNKNOWN.because(
        "the statements ran, but this edge holds too many large answers to send their results");
  }

  private static <T> CompletableFuture<T> now(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, Runnable::run);
  }
}
