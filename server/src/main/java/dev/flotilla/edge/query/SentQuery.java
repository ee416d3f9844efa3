package dev.flotilla.edge.query;

import dev.flotilla.protocol.Owner;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.shard.QueryCodec;
import dev.flotilla.transport.Call;

/** A query that an edge can give to its own node's host, or send to another's. */
abstract class SentQuery extends QueryCall implements Call {
  long deadlineNanos;

  SentQuery(Owner owner) {
    super(owner);
  }

  @Override
  public final long deadlineNanos() {
    owner.check();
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
