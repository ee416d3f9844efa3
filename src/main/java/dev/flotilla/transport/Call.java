package dev.flotilla.transport;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import java.util.concurrent.CompletableFuture;

/** A call that waits for its answer. */
record Call<A extends MessageLite>(
    Method<?, A> method, long deadlineNanos, CompletableFuture<A> result) {

  void answer(byte[] answer) throws InvalidProtocolBufferException {
    result.complete(method.answer().parseFrom(answer));
  }

  boolean isOverdue(long nowNanos) {
    return nowNanos - deadlineNanos >= 0;
  }
}
