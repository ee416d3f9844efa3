package dev.flotilla.compare;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;

/** One database's WebSockets to one edge. Another is opened when all are full. Thread-safe. */
final class HranaSockets {
  private record Line(HranaSocket socket, AtomicInteger underWay) {}

  private final int requestsEach;
  private final IntFunction<HranaSocket> open;
  private final List<Line> lines = new ArrayList<>();

  /** {@code open} is told how many there are. */
  HranaSockets(int requestsEach, IntFunction<HranaSocket> open) {
    this.requestsEach = requestsEach;
    this.open = open;
  }

  CompletableFuture<JsonNode> execute(String statement) {
    Line line = take();
    return line.socket()
        .execute(statement)
        .whenComplete((_, _) -> line.underWay().decrementAndGet());
  }

  private synchronized Line take() {
    Line least = null;
    for (Line line : lines) {
      if (least == null || line.underWay().get() < least.underWay().get()) {
        least = line;
      }
    }
    if (least == null || least.underWay().get() >= requestsEach) {
      least = new Line(open.apply(lines.size()), new AtomicInteger());
      lines.add(least);
    }
    least.underWay().incrementAndGet();
    return least;
  }
}
