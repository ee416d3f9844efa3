package dev.flotilla.runtime;

import static java.util.Objects.requireNonNull;

import dev.flotilla.runtime.Failure.Code;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Lets accounts take turns at long scans of the store. An account has one scan running at a time,
 * and is refused only for its own backlog.
 */
public final class ScanTurns {
  private final Loop loop;
  private final int maxRunning;
  private final int maxOfAccount;
  private final String refusal;

  /** The first of each is running, or its account is in {@link #line}. */
  private final Map<Long, Queue<CompletableFuture<Void>>> turns = new HashMap<>();

  private final Queue<Long> line = new ArrayDeque<>();
  private int running;

  /** Scans share their threads with reads of pages, which {@code maxRunning} leaves room for. */
  public ScanTurns(Loop loop, int maxRunning, int maxOfAccount, String refusal) {
    this.loop = loop;
    this.maxRunning = maxRunning;
    this.maxOfAccount = maxOfAccount;
    this.refusal = refusal;
  }

  public <T> CompletableFuture<T> run(long account, Supplier<CompletableFuture<T>> scan) {
    Queue<CompletableFuture<Void>> own = turns.computeIfAbsent(account, _ -> new ArrayDeque<>());
    if (own.size() == maxOfAccount) {
      throw Code.OVERLOADED.because(refusal);
    }
    CompletableFuture<Void> turn = new CompletableFuture<>();
    own.add(turn);
    if (own.size() == 1) {
      line.add(account);
    }
    CompletableFuture<T> result = turn.thenCompose(_ -> scan.get());
    result.whenComplete((_, _) -> loop.execute(() -> finish(account, own)));
    startNext();
    return result;
  }

  private void finish(long account, Queue<CompletableFuture<Void>> own) {
    running--;
    own.remove();
    if (own.isEmpty()) {
      turns.remove(account);
    } else {
      line.add(account);
    }
    startNext();
  }

  private void startNext() {
    if (running < maxRunning && !line.isEmpty()) {
      running++;
      requireNonNull(turns.get(line.remove())).element().complete(null);
    }
  }
}
