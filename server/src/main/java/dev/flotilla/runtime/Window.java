package dev.flotilla.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How many parts of one long transfer may be under way at once. Use it on the loop only.
 *
 * <p>It widens for as long as parts take little longer than the quickest did, and narrows when they
 * take longer, because they are then only queueing. So it fills a long link, and stays at a part or
 * two where a disk, a core or a narrow link is the limit, and others would wait behind more.
 */
public final class Window {
  private static final int MAX_PARTS = 16;

  /** A part that takes this many times as long as the quickest has queued. */
  private static final double QUEUED = 1.5;

  /** Bounds the memory of a group of transfers. Each can always have its window's least size. */
  public static final class Budget {
    private final Loop loop;
    private final int leastParts;
    private int spareParts = 2 * MAX_PARTS;

    public Budget(Loop loop, int leastParts) {
      this.loop = loop;
      this.leastParts = leastParts;
    }

    public Window open() {
      return new Window(this);
    }
  }

  private final Budget budget;
  private double size;
  private long quickestNanos = Long.MAX_VALUE;

  /** The parts that have been added and not released, and those of them that have not arrived. */
  private int held;

  private int underWay;

  private Window(Budget budget) {
    this.budget = budget;
    this.size = budget.leastParts;
  }

  /** How many more parts may be added now. */
  public int room() {
    int affordable = Math.max(0, budget.leastParts - held) + budget.spareParts;
    return Math.max(0, Math.min((int) size - held, affordable));
  }

  /** Counts parts that have just set out together. They keep their room until it is released. */
  public <T> CompletableFuture<T> add(int parts, CompletableFuture<T> arrival) {
    long startNanos = budget.loop.nanoTime();
    setHeld(held + parts);
    underWay += parts;
    boolean isInUse = 2 * underWay > size;
    return arrival.whenComplete((_, thrown) -> {
      underWay -= parts;
      long nanos = budget.loop.nanoTime() - startNanos;
      if (thrown != null) {
        size = budget.leastParts;
        return;
      }
      quickestNanos = Math.min(quickestNanos, nanos);
      if (nanos > QUEUED * quickestNanos) {
        size = Math.max(budget.leastParts, size - parts / 2.0);
      } else if (isInUse) {
        size = Math.min(MAX_PARTS, size + parts);
      }
    });
  }

  public void release(int parts) {
    setHeld(held - parts);
  }

  public void releaseAll() {
    setHeld(0);
  }

  /**
   * Starts {@code part} again and again while {@code hasMore}, as there is room. After a failure it
   * starts no more, and gives that failure once all that are under way have ended.
   */
  public CompletableFuture<Void> whileTrue(
      BooleanSupplier hasMore, Supplier<CompletableFuture<?>> part) {
    Run run = new Run(hasMore, part);
    run.proceed();
    return run.done;
  }

  private void setHeld(int parts) {
    budget.spareParts += Math.max(held, budget.leastParts) - Math.max(parts, budget.leastParts);
    held = parts;
  }

  private final class Run {
    private final BooleanSupplier hasMore;
    private final Supplier<CompletableFuture<?>> part;
    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private @Nullable Throwable failure;

    Run(BooleanSupplier hasMore, Supplier<CompletableFuture<?>> part) {
      this.hasMore = hasMore;
      this.part = part;
    }

    void proceed() {
      while (failure == null && room() > 0 && hasMore.getAsBoolean()) {
        // A part that throws has failed, like any other.
        add(1, CompletableFuture.completedFuture(null).thenCompose(_ -> part.get()))
            .whenComplete((_, thrown) -> onEnded(thrown));
      }
      if (held == 0 && failure == null) {
        done.complete(null);
      } else if (held == 0) {
        done.completeExceptionally(failure);
      }
    }

    private void onEnded(@Nullable Throwable thrown) {
      release(1);
      if (failure == null) {
        failure = thrown;
      }
      proceed();
    }
  }
}
