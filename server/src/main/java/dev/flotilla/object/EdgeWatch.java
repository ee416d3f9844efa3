package dev.flotilla.object;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.shard.EdgeInquiries;
import dev.flotilla.wire.shard.Attempt;
import java.time.Duration;
import java.util.function.IntSupplier;

/**
 * Ends a WebSocket's idle write transaction if its edge has died, since nobody else has its baton.
 * The edge is asked only while a writer waits, and a slow or paused edge keeps the transaction.
 *
 * <p>It belongs to the loop, and counts its own ticks, so a pause of this process is not blamed on
 * the edge.
 */
final class EdgeWatch {
  private static final Duration TICK = Duration.ofMillis(100);

  /** One second, in which a connection that has merely broken is made again. */
  private static final int GRACE_TICKS = 10;

  private final NodeContext context;
  private final String edgeNode;
  private final Attempt attempt;
  private final IntSupplier waitingWriters;
  private final Runnable endTransaction;

  private Loop.Timer timer;
  private boolean isAsking;
  private boolean isCancelled;

  /** For how many ticks in a row a writer has waited without an answer from the edge. */
  private int unansweredTicks;

  /** {@code call} is the request that has left the transaction idle. */
  EdgeWatch(
      NodeContext context, QueryCall call, IntSupplier waitingWriters, Runnable endTransaction) {
    this.context = context;
    this.edgeNode = call.edgeNode;
    this.attempt = call.toAttempt();
    this.waitingWriters = waitingWriters;
    this.endTransaction = endTransaction;
    this.timer = context.loop().schedule(TICK, this::tick);
  }

  /** Call it when the transaction goes on or ends. */
  void cancel() {
    isCancelled = true;
    timer.cancel();
  }

  private void tick() {
    timer = context.loop().schedule(TICK, this::tick);
    unansweredTicks = waitingWriters.getAsInt() > 0 ? unansweredTicks + 1 : 0;
    if (unansweredTicks > 0 && !isAsking) {
      ask();
    }
  }

  private void ask() {
    isAsking = true;
    Futures.on(
        context.loop(),
        EdgeInquiries.checkRuns(context.network(), edgeNode, attempt),
        _ -> {
          isAsking = false;
          unansweredTicks = 0;
        },
        failure -> {
          isAsking = false;
          if (!isCancelled && failure.code() == Code.NOT_FOUND && unansweredTicks >= GRACE_TICKS) {
            endTransaction.run();
          }
        });
  }
}
