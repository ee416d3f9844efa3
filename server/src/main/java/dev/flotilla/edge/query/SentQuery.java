package dev.flotilla.edge.query;

import dev.flotilla.protocol.Owner;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.shard.QueryCodec;
import dev.flotilla.transport.Call;

/** A query that an edge can give to its own node's host, or send to another's. */
abstract class SentQuery extends QueryCall implements Call {
  final QueryGuard guard;
  long deadlineNanos;

  SentQuery(Owner owner, QueryGuard guard) {
    super(owner);
    this.guard = guard;
  }

  /** See {@link #succeed}. */
  abstract void onSuccess(Buffer answer);

  abstract void onRefusal(Failure failure);

  /** What the edge throws must reach neither the host nor the network that calls this. */
  @Override
  public final void succeed(Buffer answer) {
    int pipeline = guard.pipeline();
    try {
      if (!guard.isBrokenOff()) {
        onSuccess(answer);
      }
    } catch (RuntimeException bug) {
      guard.onBug(pipeline, bug);
    }
  }

  @Override
  public final void fail(Failure failure) {
    guard.run(() -> onRefusal(failure));
  }

  @Override
  public final long deadlineNanos() {
    return deadlineNanos;
  }

  @Override
  public final int requestBytes() {
    return requests.size();
  }

  @Override
  public final void writeRequest(Buffer out) {
    owner.check();
    QueryCodec.write(this, out);
  }

  @Override
  public final void onAnswer(Buffer answer) {
    succeed(answer);
  }

  @Override
  public final void onFailure(Failure failure) {
    fail(failure);
  }
}
