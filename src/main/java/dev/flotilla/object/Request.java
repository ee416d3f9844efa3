package dev.flotilla.object;

import dev.flotilla.runtime.Failure;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Query;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One pipeline, from its admission to its reply. */
final class Request {
  static final long NO_COMMIT = Long.MAX_VALUE;

  private static final int BYTES_PER_WEIGHT = 32 << 10;

  final Query query;

  /** How many small requests it counts as. */
  final int weight;

  final Stream stream;
  final long deadlineNanos;
  final CompletableFuture<Answer> reply = new CompletableFuture<>();

  /** The loop's: the version of its first commit that was handed to the log. */
  long firstCommit = NO_COMMIT;

  /** The engine's, from when it starts the request. */
  volatile @Nullable Run run;

  Request(Query query, Stream stream, long deadlineNanos) {
    this.query = query;
    this.weight = 1 + query.getSerializedSize() / BYTES_PER_WEIGHT;
    this.stream = stream;
    this.deadlineNanos = deadlineNanos;
  }

  /** If so, it cannot keep the write lock past its turn. */
  boolean closesStream() {
    return query.getRequestsCount() > 0 && query.getRequestsList().getLast().hasClose();
  }

  void succeed(Answer answer) {
    release();
    reply.complete(answer);
  }

  void fail(Failure cause) {
    release();
    reply.completeExceptionally(cause);
  }

  private void release() {
    Run started = run;
    if (started != null) {
      started.session.release();
    }
  }
}
