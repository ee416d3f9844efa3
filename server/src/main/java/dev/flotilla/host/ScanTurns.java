package dev.flotilla.host;

import static java.util.Objects.requireNonNull;

import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Lets accounts take turns at scanning a shard's records. An account has one scan running at a
 * time, and is refused only for its own backlog.
 */
final class ScanTurns {
  /** Scans share their threads with reads of pages. */
  private static final int MAX_RUNNING = 8;

  static final int MAX_OF_ACCOUNT = 8;

  private final Loop loop;

  /** The first of each is running, or its account is in {@link #line}. */
  private final Map<Long, Queue<CompletableFuture<Void>>> turns = new HashMap<>();

  private final Queue<Long> line = new ArrayDeque<>();
  private int running;

  ScanTurns(Loop loop) {
    this.loop = loop;
  }

  <T> CompletableFuture<T> run(long account, Supplier<CompletableFuture<T>> scan) {
    Queue<CompletableFuture<Void>> own = turns.computeIfAbsent(account, _ -> new ArrayDeque<>());
    if (own.size() == MAX_OF_ACCOUNT) {
      throw Code.OVERLOADED.because(
          "a shard is already summing usage for " + MAX_OF_ACCOUNT + " calls of this organization");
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
    if (running < MAX_RUNNING && !line.isEmpty()) {
      running++;
      requireNonNull(turns.get(line.remove())).element().complete(null);
    }
  }
}
