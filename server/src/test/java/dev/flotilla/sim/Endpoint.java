package dev.flotilla.sim;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.MessageLite;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Topology;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.FleetLevel;
import dev.flotilla.runtime.Loop;
import dev.flotilla.sim.SimNetwork.Message;
import dev.flotilla.storage.Records;
import dev.flotilla.transport.LoopNetwork;
import dev.flotilla.transport.Method;
import dev.flotilla.transport.Method.Lane;
import dev.flotilla.transport.Network;
import dev.flotilla.transport.Network.Handler;
import dev.flotilla.transport.Network.Listener;
import dev.flotilla.wire.catalog.NodeRecord.State;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One process's end of the simulated network. Messages are immutable, so they are not copied. */
final class Endpoint implements Network {
  private static final int NODE_LOOP = -1;

  private final SimNetwork network;
  private final Machine machine;
  private final SimLoop loop;
  private final Map<Integer, Handler<?, ?>> handlers = new HashMap<>();
  private final Map<Integer, Listener<?>> listeners = new HashMap<>();
  private final List<Consumer<String>> goneListeners = new ArrayList<>();
  private final List<Side> sides = new ArrayList<>();

  Endpoint(SimNetwork network, Machine machine, SimLoop loop) {
    this.network = network;
    this.machine = machine;
    this.loop = loop;
  }

  SimLoop loop() {
    return loop;
  }

  @Override
  public <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> call(
      String node, Method<Q, A> method, Q request, Duration timeout) {
    return call(node, method, request, timeout, NODE_LOOP);
  }

  /** {@code side} is the number of the calling loop, and chooses the one where the call arrives. */
  private <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> call(
      String node, Method<Q, A> method, Q request, Duration timeout, int side) {
    loop.checkOwner();
    if (!network.hasMachine(node)) {
      return failedFuture(Code.UNREACHABLE.because(node + " has never been started"));
    }
    Link link = network.link(machine, node);
    Call<A> call = new Call<>(link, method, timeout);
    Message message = new Message(machine.name(), node, method, request, false);
    if (loop.isStopped() || !link.isBelievedToWork() || !mayConnect(node, link)) {
      call.failSoon(Code.UNREACHABLE.because(node + " is out of reach"));
    } else if (network.loses(message)) {
      link.breakConnection(method.lane());
    } else {
      Endpoint peer = link.peer().endpoint();
      Runnable arrival = afterLevel(peer, () -> peer.answer(this, method, request, call, side));
      if (network.holdsBack(message, () -> peer.loop().receive(arrival))) {
        link.breakConnection(method.lane());
      } else {
        link.carry(method.lane(), peer, arrival);
      }
    }
    return call.result;
  }

  /** The bytes cross as the message that they spell, so that a test can look at it. */
  @Override
  public void call(String node, dev.flotilla.transport.Call call) {
    call(node, call, NODE_LOOP);
  }

  private void call(String node, dev.flotilla.transport.Call call, int side) {
    Loop caller = side == NODE_LOOP ? loop : sides.get(side).itsLoop;
    Buffer request = new Buffer();
    call.writeRequest(request);
    network.charge(call.method(), call.account());
    Duration timeout = Duration.ofNanos(call.deadlineNanos() - loop.nanoTime());
    Runnable send = () -> send(node, call, request, timeout, side, caller);
    if (side == NODE_LOOP) {
      send.run();
    } else {
      loop.runAs(loop, send);
    }
  }

  private void send(
      String node,
      dev.flotilla.transport.Call call,
      Buffer request,
      Duration timeout,
      int side,
      Loop caller) {
    callParsed(node, call.method(), request, timeout, side)
        .whenComplete((answer, thrown) ->
            caller.execute(() -> {
              if (thrown != null) {
                call.onFailure(Failure.of(thrown));
                return;
              }
              Buffer bytes = Buffer.of(answer);
              try {
                call.onAnswer(bytes);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
              spoil(bytes);
            }));
  }

  private <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> callParsed(
      String node, Method<Q, A> method, Buffer request, Duration timeout, int side) {
    return call(
        node, method, Records.parse(method.request(), request.toByteString()), timeout, side);
  }

  @Override
  public boolean isAboutToSend(String node, Lane lane) {
    return network.link(machine, node).hasJustSent(lane);
  }

  @Override
  public LoopNetwork openOn(Loop other) {
    sides.add(new Side(other, sides.size()));
    return sides.getLast();
  }

  @Override
  public void serveFlat(Method<?, ?> method, FlatHandler handler) {
    serveParsed(method, handler);
  }

  private <Q extends MessageLite, A extends MessageLite> void serveParsed(
      Method<Q, A> method, FlatHandler handler) {
    serve(
        method,
        (from, request) -> {
          FutureReplies<A> replies =
              new FutureReplies<>(network, method, new CompletableFuture<>());
          handleFlat(handler, from, request, replies);
          return replies.result();
        });
  }

  private static void handleFlat(
      FlatHandler handler, String from, MessageLite request, Replies replies) {
    Buffer bytes = Buffer.of(request);
    try {
      handler.handle(from, bytes, replies, 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    spoil(bytes);
  }

  /** The real network uses its buffers again. */
  private static void spoil(Buffer bytes) {
    Arrays.fill(bytes.array(), (byte) -1);
  }

  private record FutureReplies<A extends MessageLite>(
      SimNetwork network, Method<?, A> method, CompletableFuture<A> result) implements Replies {
    @Override
    public void answer(long tag, MessageLite answer) {
      answer(tag, NOBODY, "", Buffer.of(answer));
    }

    @Override
    public void answer(long tag, long account, String database, Buffer answer) {
      network.charge(method, account);
      A parsed = Records.parse(method.answer(), answer.toByteString());
      checkState(result.complete(parsed), "a call has ended twice");
    }

    @Override
    public void fail(long tag, Failure failure) {
      checkState(result.completeExceptionally(failure), "a call has ended twice");
    }
  }

  @Override
  public <Q extends MessageLite> void send(String node, Method<Q, ?> method, Q message) {
    loop.checkOwner();
    Link link = network.link(machine, node);
    if (loop.isStopped() || !link.takesOneWayMessages() || !mayConnect(node, link)) {
      return;
    }
    if (network.loses(new Message(machine.name(), node, method, message, false))) {
      link.breakConnection(method.lane());
    } else {
      Endpoint peer = link.peer().endpoint();
      link.carry(
          method.lane(),
          peer,
          afterLevel(peer, () -> peer.receive(machine.name(), method, message)));
    }
  }

  @Override
  public <Q extends MessageLite, A extends MessageLite> void serve(
      Method<Q, A> method, Handler<Q, A> handler) {
    checkState(handlers.put(method.number(), handler) == null, "%s is served", method.name());
  }

  @Override
  public <Q extends MessageLite> void listen(Method<Q, ?> method, Listener<Q> listener) {
    checkState(listeners.put(method.number(), listener) == null, "%s is served", method.name());
  }

  @Override
  public boolean isConnected(String node) {
    return network.link(machine, node).isConnected();
  }

  @Override
  public void connect(String node, Lane lane) {
    network.onConnect(node);
  }

  /** Nothing here waits for the end of a turn. */
  @Override
  public void flush(String node) {}

  @Override
  public void onPeerGone(Consumer<String> listener) {
    goneListeners.add(listener);
  }

  void tellGone(String node) {
    goneListeners.forEach(listener -> loop.execute(() -> listener.accept(node)));
  }

  /**
   * As on a real connection, the sender's level arrives first. A peer that lacks it gets nothing.
   */
  private Runnable afterLevel(Endpoint peer, Runnable arrival) {
    int level = machine.context().level().get();
    return () -> {
      FleetLevel theirs = peer.machine.context().level();
      if (level <= theirs.release().newestLevel()) {
        theirs.raise(level);
        arrival.run();
      }
    };
  }

  /**
   * As in the real handshake, each of two nodes must know the other as one of the fleet, and a
   * caller shows its published record. Here that lets only its later messages in.
   */
  private boolean mayConnect(String node, Link link) {
    if (node.equals(machine.name())) {
      return true;
    }
    Topology known = machine.context().topology();
    if (known.state(node) == State.REMOVED) {
      return false;
    }
    NodeContext peer = link.peer().context();
    if (peer.topology().state(machine.name()) != State.REMOVED) {
      return true;
    }
    known.records().stream()
        .filter(it -> it.getName().equals(machine.name()) && it.getSequence() != 0)
        .forEach(own ->
            link.carry(Lane.REQUEST, link.peer().endpoint(), () -> peer.roster().adopt(own)));
    return false;
  }

  @SuppressWarnings("unchecked") // The method's number fixes its types.
  private <Q extends MessageLite> void receive(String from, Method<Q, ?> method, Q message) {
    Listener<Q> listener = (Listener<Q>) listeners.get(method.number());
    if (listener != null) {
      listener.receive(from, message);
    }
  }

  private <Q extends MessageLite, A extends MessageLite> void answer(
      Endpoint caller, Method<Q, A> method, Q request, Call<A> call, int side) {
    String from = caller.machine.name();
    (side == NODE_LOOP || sides.isEmpty()
            ? handle(from, method, request)
            : sides.get(side % sides.size()).handle(from, method, request))
        .whenComplete((answer, thrown) -> {
          Failure failure = thrown == null ? null : Failure.of(thrown);
          if (loop.isStopped()) {
            return;
          }
          if (failure == null
              && network.loses(new Message(machine.name(), from, method, answer, true))) {
            call.link.breakConnection(method.lane());
          } else {
            network
                .link(machine, from)
                .carry(
                    method.lane(), caller, afterLevel(caller, () -> call.finish(answer, failure)));
          }
        });
  }

  @SuppressWarnings("unchecked") // The method's number fixes its types.
  private <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> handle(
      String from, Method<Q, A> method, Q request) {
    Handler<Q, A> handler = (Handler<Q, A>) handlers.get(method.number());
    if (handler == null) {
      return failedFuture(
          Code.UNAVAILABLE.because(machine.name() + " does not serve " + method.name()));
    }
    try {
      return handler.handle(from, request);
    } catch (RuntimeException thrown) {
      return failedFuture(thrown);
    }
  }

  /**
   * The connections of a further loop. They share the fate of the node's own for requests, and
   * their calls pass those as far as the loops at both ends fall behind.
   */
  private final class Side implements LoopNetwork {
    /** So that some calls to each peer take the node's connections. */
    private static final int MISSES_BEFORE_A_DIAL = 2;

    private final Loop itsLoop;
    private final int number;
    private final Map<Integer, FlatHandler> served = new HashMap<>();
    private final Multiset<String> misses = HashMultiset.create();

    Side(Loop itsLoop, int number) {
      this.itsLoop = itsLoop;
      this.number = number;
    }

    @Override
    public boolean isOpen(String node) {
      itsLoop.checkOwner();
      if (!network.hasMachine(node) || !network.link(machine, node).isBelievedToWork()) {
        misses.setCount(node, 0);
        return false;
      }
      return misses.add(node, 1) >= MISSES_BEFORE_A_DIAL;
    }

    @Override
    public void call(String node, dev.flotilla.transport.Call call) {
      itsLoop.checkOwner();
      Endpoint.this.call(node, call, number);
    }

    @Override
    public boolean isAboutToSend(String node) {
      return network.hasMachine(node) && Endpoint.this.isAboutToSend(node, Lane.REQUEST);
    }

    @Override
    public void serveFlat(Method<?, ?> method, FlatHandler handler) {
      checkState(served.put(method.number(), handler) == null, "%s is served", method.name());
    }

    <A extends MessageLite> CompletableFuture<A> handle(
        String from, Method<?, A> method, MessageLite request) {
      FutureReplies<A> replies = new FutureReplies<>(network, method, new CompletableFuture<>());
      FlatHandler handler = served.get(method.number());
      if (handler == null) {
        replies.fail(0, Code.UNREACHABLE.because("that loop does not serve " + method.name()));
      } else {
        itsLoop.execute(() -> handleFlat(handler, from, request, replies));
      }
      return replies.result();
    }
  }

  /** A request that waits for its answer. */
  final class Call<A extends MessageLite> {
    private final CompletableFuture<A> result = new CompletableFuture<>();
    private final Link link;
    private final Lane lane;
    private final Loop.Timer timer;

    private Call(Link link, Method<?, A> method, Duration timeout) {
      this.link = link;
      this.lane = method.lane();
      this.timer =
          loop.schedule(
              timeout,
              () -> finish(null, Code.OUTCOME_UNKNOWN.because(method.name() + " timed out")));
      link.track(this);
    }

    Lane lane() {
      return lane;
    }

    void failSoon(Failure failure) {
      if (end()) {
        loop.executeAfter(1_000, () -> result.completeExceptionally(failure));
      }
    }

    private void finish(A answer, Failure failure) {
      if (!end()) {
        return;
      }
      if (failure == null) {
        result.complete(answer);
      } else {
        result.completeExceptionally(failure);
      }
    }

    private boolean end() {
      timer.cancel();
      return link.untrack(this);
    }
  }
}
