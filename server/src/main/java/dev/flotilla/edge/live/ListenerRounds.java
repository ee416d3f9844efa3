package dev.flotilla.edge.live;

import com.google.common.collect.ImmutableMap;
import dev.flotilla.edge.http.ConnectionLimit;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.limits.FairPool;
import dev.flotilla.limits.FairShare;
import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * All of an edge's listeners. It keeps each database to its share of them, and visits each once a
 * second, a part of them at a time so that no query waits for all.
 */
final class ListenerRounds {
  private static final int PARTS = 50;
  private static final Duration STEP = Duration.ofSeconds(1).dividedBy(PARTS);

  /** Proxies close a stream that is silent for long. */
  private static final int KEEP_ALIVE_ROUNDS = 15;

  /**
   * A listener takes one more place for each so many bytes that its request makes the edge keep.
   */
  private static final int PLACE_BYTES = 8 << 10;

  private final Loop loop;
  private final FairPool places;
  private final AtomicLong count = new AtomicLong();

  /** Each listener, with the round in which it came. */
  private final List<Map<CommitListener, Long>> parts =
      Stream.<Map<CommitListener, Long>>generate(LinkedHashMap::new).limit(PARTS).toList();

  private long added;
  private long steps;
  private boolean running;

  ListenerRounds(NodeContext context) {
    this.loop = context.loop();
    this.places =
        context
            .heap()
            .newChild(
                (long) ConnectionLimit.endlessCapacity() * PLACE_BYTES, FairShare.THREE_QUARTERS);

    context.metrics().gauge("flotilla.edge.listeners", count);
  }

  /** Gives what frees the places again, or throws {@code OVERLOADED}. */
  Runnable takePlaces(Tenant tenant, long heapBytes) {
    if (!places.hasRoomFor(tenant)) {
      throw Code.OVERLOADED.because("this edge has too many listeners");
    }
    long wanted = (1 + heapBytes / PLACE_BYTES) * PLACE_BYTES;
    places.overdraw(tenant, wanted);
    return () -> places.giveBack(tenant, wanted);
  }

  void add(CommitListener listener) {

    Map<CommitListener, Long> part = parts.get((int) (added++ % PARTS));
    count.incrementAndGet();
    part.put(listener, steps / PARTS);
    listener.whenClosed(() -> {
      part.remove(listener);
      count.decrementAndGet();
    });
    if (!running) {
      running = true;
      loop.schedule(STEP, this::step);
    }
  }

  private void step() {
    long round = steps / PARTS;
    ImmutableMap.copyOf(parts.get((int) (steps++ % PARTS)))
        .forEach((listener, firstRound) -> visit(listener, round - firstRound));
    running = count.get() > 0;
    if (running) {
      loop.schedule(STEP, this::step);
    }
  }

  private void visit(CommitListener listener, long ageRounds) {
    listener.checkToken();
    if (ageRounds % KEEP_ALIVE_ROUNDS == KEEP_ALIVE_ROUNDS - 1) {
      listener.wake();
    }
  }
}
