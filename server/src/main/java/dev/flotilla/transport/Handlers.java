package dev.flotilla.transport;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.transport.Network.FlatHandler;
import dev.flotilla.transport.Network.Handler;
import dev.flotilla.transport.Network.Listener;
import dev.flotilla.transport.Network.Replies;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** What this node serves and listens to, by method number. */
final class Handlers {
  private record Served(FlatHandler handler, Counter count) {}

  private record Typed<Q, A extends MessageLite>(Parser<Q> parser, Handler<Q, A> handler)
      implements FlatHandler {
    @Override
    public void handle(String from, Buffer request, Replies replies, long tag) throws IOException {
      handleParsed(from, Messages.parse(parser, request))
          .whenComplete((answer, thrown) -> {
            if (thrown == null) {
              replies.answer(tag, answer);
            } else {
              replies.fail(tag, Failure.of(thrown));
            }
          });
    }

    CompletableFuture<A> handleParsed(String from, Q request) {
      try {
        return handler.handle(from, request);
      } catch (Failure failure) {
        return failedFuture(failure);
      }
    }
  }

  private record Heard<Q>(Parser<Q> parser, Listener<Q> listener, Counter count) {
    void receive(String from, Buffer message) throws InvalidProtocolBufferException {
      receiveParsed(from, Messages.parse(parser, message));
    }

    void receiveParsed(String from, Q message) {
      count.increment();
      listener.receive(from, message);
    }
  }

  final List<Consumer<String>> goneListeners = new ArrayList<>();
  final List<Consumer<String>> lostListeners = new ArrayList<>();
  private final String self;
  private final MeterRegistry metrics;
  private final IntObjectMap<Served> served = new IntObjectHashMap<>();
  private final IntObjectMap<Heard<?>> heard = new IntObjectHashMap<>();

  Handlers(String self, MeterRegistry metrics) {
    this.metrics = metrics;
    this.self = self;
  }

  <Q extends MessageLite, A extends MessageLite> void serve(
      Method<Q, A> method, Handler<Q, A> handler) {
    serveFlat(method, new Typed<>(method.request(), handler));
  }

  void serveFlat(Method<?, ?> method, FlatHandler handler) {
    Object earlier = served.put(method.number(), new Served(handler, counter(method)));
    checkState(earlier == null, "%s is served twice", method.name());
  }

  <Q extends MessageLite> void listen(Method<Q, ?> method, Listener<Q> listener) {
    Object earlier =
        heard.put(method.number(), new Heard<>(method.request(), listener, counter(method)));
    checkState(earlier == null, "%s has two listeners", method.name());
  }

  void handle(String from, int method, Buffer request, Replies replies, long tag)
      throws IOException {
    Served target = served.get(method);
    if (target == null) {
      replies.fail(tag, notServed(method));
    } else {
      target.count().increment();
      target.handler().handle(from, request, replies, tag);
    }
  }

  void receive(String from, int method, Buffer message) throws InvalidProtocolBufferException {
    Heard<?> target = heard.get(method);
    if (target != null) {
      target.receive(from, message);
    }
  }

  @SuppressWarnings("unchecked") // A number belongs to one method, and so to one pair of types.
  <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> handleOwn(
      Method<Q, A> method, Q request) {
    Served target = served.get(method.number());
    if (target == null || !(target.handler() instanceof Typed<?, ?> typed)) {
      return failedFuture(notServed(method.number()));
    }
    target.count().increment();
    return ((Typed<Q, A>) typed).handleParsed(self, request);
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

  private Failure notServed(int method) {
    return Code.UNREACHABLE.because("node " + self + " does not serve method " + method);
  }
}
