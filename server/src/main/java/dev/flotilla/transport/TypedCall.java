package dev.flotilla.transport;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import java.util.concurrent.CompletableFuture;

/** A call of messages, for a future. */
final class TypedCall<A extends MessageLite> implements Call {
  final CompletableFuture<A> result = new CompletableFuture<>();
  private final Method<?, A> method;
  private final long deadlineNanos;
  private MessageLite request;

  TypedCall(Method<?, A> method, MessageLite request, long deadlineNanos) {
    this.method = method;
    this.request = request;
    this.deadlineNanos = deadlineNanos;
  }

  @Override
  public Method<?, ?> method() {
    return method;
  }

  @Override
  public long deadlineNanos() {
    return deadlineNanos;
  }

  @Override
  public int requestBytes() {
    return request.getSerializedSize();
  }

  @Override
  public void writeRequest(Buffer out) {
    Messages.write(request, out);
    request = request.getDefaultInstanceForType(); // It may be large, and the answer far off.
  }

  @Override
  public void onAnswer(Buffer answer) throws InvalidProtocolBufferException {
    result.complete(Messages.parse(method.answer(), answer));
  }

  @Override
  public void onFailure(Failure failure) {
    result.completeExceptionally(failure);
  }
}
