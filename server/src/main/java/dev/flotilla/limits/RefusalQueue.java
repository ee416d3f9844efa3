package dev.flotilla.limits;

import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Spreads a flood's refusals over a loop's turns. A client that is refused may ask again at once,
 * so thousands of refusals in one turn bring thousands of requests in the next, and every other
 * query and message waits for those. An idle loop turns at once, so a refusal waits only for work
 * that the loop has to do anyway. It belongs to the loop. See journal/floods.md.
 */
public final class RefusalQueue {
  /** With their next requests, they take about as long as the queries of a turn. */
  private static final int LEAST_PER_TURN = 128;

  /** A cold node's long turns send more, or its backlog would wait at its clients. */
  private static final long NANOS_PER_REFUSAL = 100_000;

  private static final int MOST_PER_TURN = 512;

  private final Loop loop;
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private final Runnable sendSome = this::sendSome;
  private long sinceNanos;

  public RefusalQueue(Loop loop) {
    this.loop = loop;
  }

  /** Each client has at most one refusal here, which bounds the queue. */
  public void add(Runnable refusal) {
    if (waiting.isEmpty()) {
      sinceNanos = loop.nanoTime();
      loop.execute(sendSome);
    }
    waiting.add(refusal);
  }

  private void sendSome() {
    long nowNanos = loop.nanoTime();
    int due =
        Math.clamp((nowNanos - sinceNanos) / NANOS_PER_REFUSAL, LEAST_PER_TURN, MOST_PER_TURN);
    sinceNanos = nowNanos;
    for (int i = 0; i < due && !waiting.isEmpty(); i++) {
      waiting.element().run();
      waiting.remove();
    }
    if (!waiting.isEmpty()) {
      // Unlike a task, a timer waits until the sockets have been read.
      loop.schedule(Duration.ZERO, sendSome);
    }
  }
}
