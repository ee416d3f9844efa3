package dev.flotilla.edge.http;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Lets each account gather a few reports at a time. The others wait, and hold no room meanwhile.
 * Use it on the loop only.
 */
final class ReportTurns {
  private static final int MAX_RUNNING = 12;
  private static final int MAX_WAITING = 1_000;
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private static final class Line {
    final Deque<CompletableFuture<Void>> waiting = new ArrayDeque<>();
    int running;
  }

  private final Loop loop;
  private final Map<Long, Line> lines = new HashMap<>();

  ReportTurns(Loop loop) {
    this.loop = loop;
  }

  <T> CompletableFuture<T> run(long account, Supplier<CompletableFuture<T>> report) {
    Line line = lines.computeIfAbsent(account, _ -> new Line());
    if (line.waiting.size() == MAX_WAITING) {
      return CompletableFuture.failedFuture(tooMany());
    }
    CompletableFuture<Void> turn = new CompletableFuture<>();
    Loop.Timer timer =
        loop.schedule(
            PATIENCE,
            () -> {
              turn.completeExceptionally(tooMany());
              line.waiting.removeIf(CompletableFuture::isDone);
            });
    line.waiting.addLast(turn);
    startNext(account, line);
    return turn.thenCompose(_ -> {
      timer.cancel();
      return turn.thenCompose(_ -> report.get())
          .whenComplete((_, _) -> loop.execute(() -> finish(account, line)));
    });
  }

  private void finish(long account, Line line) {
    line.running--;
    startNext(account, line);
  }

  private void startNext(long account, Line line) {
    if (line.running < MAX_RUNNING && !line.waiting.isEmpty()) {
      line.running++;
      line.waiting.removeFirst().complete(null);
    } else if (line.running == 0) {
      lines.remove(account);
    }
  }

  private static Failure tooMany() {
    return Code.OVERLOADED.because("the organization asks this edge for too many reports at once");
  }
}
