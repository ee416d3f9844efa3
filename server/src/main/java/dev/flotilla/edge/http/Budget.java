package dev.flotilla.edge.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.flotilla.fleet.Limits;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.limits.FairShare;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/**
 * What a server spends on requests and answers: the bytes that it holds, and the loop's time. Large
 * requests may fill only a part of the bytes, so that they cannot crowd out small ones, and so may
 * one account's large answers. Large messages are coded off the loop. Use it on the loop only.
 */
public final class Budget {
  /** Most requests and answers are no larger. */
  public static final int SMALL_BYTES = 64 << 10;

  /** Larger messages are coded one at a time, because they grow by an unknown amount. */
  private static final int HUGE_BYTES = 1 << 20;

  /** The capacity, in answers of the largest size. */
  private static final int ANSWERS = 8;

  private static final long MIN_CAPACITY_BYTES = 64L << 20;

  private static final Duration CONTENTION = Duration.ofSeconds(30);

  /** What the budgets of all of an edge's loops draw on. Thread-safe. */
  public static final class Pool {
    private final long capacityBytes;
    private final AtomicLong heldBytes = new AtomicLong();

    /** The part of that which is large answers, in all and by account. */
    private final AtomicLong answerBytes = new AtomicLong();

    private final Map<Long, Long> accountAnswerBytes = new ConcurrentHashMap<>();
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
    }
  }

  private final NodeContext context;
  private final Pool pool;

  public Budget(NodeContext context, Pool pool) {
    this.context = context;
    this.pool = pool;
  }

  /** Throws {@code OVERLOADED} if a request of {@code sizeBytes} has no room for {@code more}. */
  public void checkRoom(long sizeBytes, long more) {
    // Answers can pass the capacity, since they grow as they are encoded.
    long total = heldBytes() + more;
    boolean fits =
        sizeBytes <= SMALL_BYTES
            ? total <= 2 * pool.capacityBytes
            : total <= pool.capacityBytes
                && total - pool.answerBytes.get() <= pool.capacityBytes / 2;
    if (!fits) {
      noteRefusal();
      throw Code.OVERLOADED.because("this edge holds too many bytes of other requests");
    }
  }

  public void hold(long bytes) {
    pool.heldBytes.addAndGet(bytes);
  }

  public void release(long bytes) {
    pool.heldBytes.addAndGet(-bytes);
  }

  public void holdAnswer(long account, long bytes) {
    hold(bytes);
    if (bytes > SMALL_BYTES) {
      countAnswer(account, bytes);
    }
  }

  public void releaseAnswer(long account, long bytes) {
    release(bytes);
    if (bytes > SMALL_BYTES) {
      countAnswer(account, -bytes);
    }
  }

  private void countAnswer(long account, long bytes) {
    pool.answerBytes.addAndGet(bytes);
    pool.accountAnswerBytes.merge(account, bytes, (a, b) -> a + b == 0 ? null : a + b);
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
  public <T> CompletableFuture<T> holding(long bytes, Supplier<CompletableFuture<T>> work) {
    return completedFuture(bytes)
        .thenCompose(_ -> {
          checkRoom(bytes, bytes);
          CompletableFuture<T> result = work.get();
          hold(bytes);
          return result.whenComplete((_, _) -> release(bytes));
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
  public void checkRoomForAnswer(long account, int sizeBytes) {
    if (sizeBytes > SMALL_BYTES && !fitsShare(account, sizeBytes, /* heldBytes= */ 0)) {
      throw noRoomForAnswer();
    }
  }

  /**
   * An account may hold twice what it leaves free, and its only answer may take the rest. {@code
   * heldBytes} of this answer are already held.
   */
  private boolean fitsShare(long account, int sizeBytes, int heldBytes) {
    long earlier = pool.accountAnswerBytes.getOrDefault(account, 0L) - heldBytes;
    long free = pool.capacityBytes - heldBytes() + heldBytes - sizeBytes;
    return free >= 0 && (earlier == 0 || FairShare.TWO_THIRDS.allows(earlier + sizeBytes, free));
  }

  /** Encodes an answer, or throws if it has no room. */
  public <T> CompletableFuture<T> encode(long account, int sizeBytes, Supplier<T> work) {
    if (sizeBytes <= SMALL_BYTES) {
      return now(work);
    }
    checkRoomForAnswer(account, sizeBytes);
    holdAnswer(account, sizeBytes);
    CompletableFuture<T> encoded =
        sizeBytes <= HUGE_BYTES
            ? context.offload(work)
            : inTurn(() -> encodeIfRoom(account, sizeBytes, work));
    return encoded.whenComplete((_, _) -> releaseAnswer(account, sizeBytes));
  }

  /** JSON can be six times the size of what it spells, so the room may have gone meanwhile. */
  private <T> CompletableFuture<T> encodeIfRoom(long account, int sizeBytes, Supplier<T> work) {
    return fitsShare(account, sizeBytes, sizeBytes)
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
