package dev.flotilla.protocol;

import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.raft.Testimony;
import dev.flotilla.wire.shard.Attempt;
import dev.flotilla.wire.shard.Grant;

/**
 * One attempt at a pipeline, as a host takes it from its own node's edge or from another's. The
 * fields mean what those of {@link dev.flotilla.wire.shard.Query} do.
 *
 * <p>The caller fills them in and leaves them alone until the call ends, which it does exactly
 * once, on the loop, and usually before {@link Handler#handle} returns. The host then no longer
 * looks at it, so the caller may use it again.
 */
public abstract class QueryCall {
  /** A host. Use it on the loop only. */
  public interface Handler {
    /** Throws no failure, but ends the call with it. */
    void handle(QueryCall call);
  }

  /** A host, as one thread other than the loop sees it. */
  public interface Reader {
    /**
     * Answers a short read on the calling thread, if the host can from memory. False means that
     * nothing has happened, and that the call must go to the {@link Handler}.
     */
    boolean tryRead(QueryCall call);
  }

  public Route route = Route.getDefaultInstance();
  public Grant grant = Grant.getDefaultInstance();
  public String baton = "";

  /** An encoded {@code PipelineRequest} that has no baton. */
  public Buffer requests = new Buffer();

  public long edge;
  public long attempt;
  public String idempotencyKey = "";
  public String formerKey = "";
  public String edgeNode = "";
  public int patienceMillis = Integer.MAX_VALUE;
  public int era;
  public boolean endsWithEdge;
  public Testimony testimony = Testimony.getDefaultInstance();

  /**
   * Takes an encoded {@code Answer}. The host reuses the buffer once this returns, so whoever needs
   * the bytes for longer calls {@link Buffer#take}.
   */
  public abstract void succeed(Buffer answer);

  public abstract void fail(Failure failure);

  public long account() {
    return grant.getAccount();
  }

  public final Attempt toAttempt() {
    return Attempt.newBuilder().setEdge(edge).setNumber(attempt).build();
  }
}
