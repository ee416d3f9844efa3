package dev.flotilla.transport;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.transport.Network.Handler;
import dev.flotilla.transport.Network.Listener;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** What this node serves and listens to, by method number. */
final class Handlers {
  private record Served<Q, A>(Parser<Q> parser, Handler<Q, A> handler, Counter count) {
    CompletableFuture<A> handle(String from, byte[] request) throws InvalidProtocolBufferException {
      return handleParsed(from, parser.parseFrom(request));
    }

    CompletableFuture<A> handleParsed(String from, Q request) {
      count.increment();
      try {
        return handler.handle(from, request);
      } catch (Failure failure) {
        return CompletableFuture.failedFuture(failure);
      }
    }
  }

  private record Heard<Q>(Parser<Q> parser, Listener<Q> listener, Counter count) {
    void receive(String from, byte[] message) throws InvalidProtocolBufferException {
      receiveParsed(from, parser.parseFrom(message));
    }

    void receiveParsed(String from, Q message) {
      count.increment();
      listener.receive(from, message);
    }
  }

  private final String self;
  private final MeterRegistry metrics;
  private final Map<Integer, Served<?, ? extends MessageLite>> served = new HashMap<>();
  private final Map<Integer, Heard<?>> heard = new HashMap<>();

  Handlers(String self, MeterRegistry metrics) {
    this.metrics = metrics;
    this.self = self;
  }

  <Q extends MessageLite, A extends MessageLite> void serve(
      Method<Q, A> method, Handler<Q, A> handler) {
    Object earlier =
        served.put(method.number(), new Served<>(method.request(), handler, counter(method)));
    checkState(earlier == null, "%s is served twice", method.name());
  }

  <Q extends MessageLite> void listen(Method<Q, ?> method, Listener<Q> listener) {
    Object earlier =
        heard.put(method.number(), new Heard<>(method.request(), listener, counter(method)));
    checkState(earlier == null, "%s has two listeners", method.name());
  }

  CompletableFuture<? extends MessageLite> handle(String from, int method, byte[] request)
      throws InvalidProtocolBufferException {
    Served<?, ? extends MessageLite> target = served.get(method);
    return target == null ? notServed(method) : target.handle(from, request);
  }

  void receive(String from, int method, byte[] message) throws InvalidProtocolBufferException {
    Heard<?> target = heard.get(method);
    if (target != null) {
      target.receive(from, message);
    }
  }

  @SuppressWarnings("unchecked") // A number belongs to one method, and so to one pair of types.
  <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> handleOwn(
      Method<Q, A> method, Q request) {
    Served<Q, A> target = (Served<Q, A>) served.get(method.number());
    return target == null ? notServed(method.number()) : target.handleParsed(self, request);
  }

  @SuppressWarnings("unchecked") // As above.
  <Q extends MessageLite> void receiveOwn(Method<Q, ?> method, Q message) {
    Heard<Q> target = (Heard<Q>) heard.get(method.number());
    if (target != null) {
      target.receiveParsed(self, message);
    }
  }

  private Counter counter(Method<?, ?> method) {
    return metrics.counter("flotilla.transport.served", "method", method.name());
  }

  private <A> CompletableFuture<A> notServed(int method) {
    return CompletableFuture.failedFuture(
        Code.UNREACHABLE.because("node " + self + " does not serve method " + method));
  }
}
