package dev.flotilla.transport;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.MessageLite;
import dev.flotilla.limits.HeapPool;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Descriptors;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.FleetLevel;
import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.netty.NettyLoop;
import dev.flotilla.transport.Network.Handler;
import dev.flotilla.transport.Network.Listener;
import dev.flotilla.wire.catalog.NodeRecord;
import dev.flotilla.wire.transport.Hello;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The production network: TCP on the node's loop. A node's calls to itself are never encoded. */
public final class NettyNetwork implements Network {
  /** How often time-outs and silence are looked for. */
  static final Duration TICK = Duration.ofMillis(50);

  private final String self;
  private final NettyLoop loop;
  private final LocalEnd endpoint;

  /** Accepted connections that have yet to prove that they are a peer's. */
  private final SequencedSet<FrameSocket> strangers = new LinkedHashSet<>();

  private final int maxStrangers = Descriptors.percent(10);
  private final Handlers handlers;
  private final Map<String, Peer> peers = new LinkedHashMap<>();
  private final Watch watch = new Watch(peers.values());
  private final OpenCalls ownCalls;
  private final QueryLinks queryLinks;
  private Consumer<NodeRecord> onIntroduced = _ -> {};
  private BiConsumer<Hello, String> onDialled = (_, _) -> {};

  /** Makes no connection until one is needed. */
  public NettyNetwork(
      NettyLoop loop,
      Identity identity,
      FleetLevel level,
      int maxMessageBytes,
      HeapPool heap,
      MeterRegistry metrics) {

    this.self = identity.name();
    this.loop = loop;
    this.handlers = new Handlers(self, metrics);
    this.ownCalls = new OpenCalls(self);
    Handshake handshake = new Handshake(self, peers.keySet(), identity.secret(), level);
    this.endpoint =
        new LocalEnd(
            loop,
            identity.tls(),
            handshake,
            handlers,
            new HashMap<>(),
            maxMessageBytes,
            LinkMemory.in(heap, maxMessageBytes),
            new Buffer(),
            new Buffer());
    this.queryLinks = new QueryLinks(self, endpoint, peers, metrics);

    metrics.gauge(
        "flotilla.transport.peers.down",
        peers,
        all -> all.values().stream().filter(Peer::isDown).count());
    loop.execute(() -> loop.repeat(TICK, TICK, this::tick));
  }

  /** Lets a node connect and be called. Its address may be unresolved. */
  public void admit(String node, InetSocketAddress address) {
    if (!node.equals(self)) {
      peers.computeIfAbsent(node, _ -> new Peer(endpoint, watch, node, address)).moveTo(address);
    }
  }

  /** Imitates distance on later connections with a node, which must do the same at its end. */
  public void addRoundTrip(String node, Duration roundTrip) {
    endpoint.addedRoundTrips().compute(node, (_, _) -> roundTrip.isZero() ? null : roundTrip);
  }

  /** Has this node show its published record to each node that it dials. */
  public void introduceAs(NodeRecord published) {
    endpoint.handshake().introduceAs(published);
  }

  /**
   * Shows {@code listener} the record of each node that calls and proves itself. It may be new, or
   * have a new address. Unless it is admitted by then, its connection is closed.
   */
  public void onIntroduced(Consumer<NodeRecord> listener) {
    onIntroduced = listener;
  }

  /**
   * Hears of each connection that a peer has made and proved, and of the address that it is from.
   */
  public void onDialled(BiConsumer<Hello, String> listener) {
    onDialled = listener;
  }

  /** Names each node that can no longer be reached, before the calls to it fail. */
  public void onPeerLost(Consumer<String> listener) {
    handlers.lostListeners.add(listener);
  }

  /** A sentence for each peer with whose release or level this node cannot run. */
  public Map<String, String> levelRefusals() {
    return Collections.unmodifiableMap(endpoint.handshake().levels.refusals());
  }

  /** Closes a node's connections, and refuses new ones. */
  public void dismiss(String node) {
    Peer peer = peers.remove(node);
    if (peer != null) {
      peer.close();
    }
  }

  /** Starts to accept connections. Call it once every handler is in place. */
  public ChannelFuture bind(InetSocketAddress address) {
    return loop.listen(address, /* tls= */ null, this::accept);
  }

  /** A peer proves itself within two round trips, so it is the oldest stranger that makes way. */
  private void accept(Channel channel) {
    if (strangers.size() >= maxStrangers) {
      strangers.removeFirst().abort();
    }
    FrameSocket connection = new Inbound(endpoint, channel, this::onAccepted).connection();
    if (endpoint.tls() != null) {
      connection.secure(endpoint.tls().accepting());
    }
    channel.pipeline().addLast(connection);
    strangers.add(connection);
    // The connection may have moved to another loop by then.
    channel.closeFuture().addListener(_ -> loop.execute(() -> strangers.remove(connection)));
  }

  @Override
  public <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> call(
      String node, Method<Q, A> method, Q request, Duration timeout) {
    loop.checkOwner();
    TypedCall<A> call = new TypedCall<>(method, request, loop.nanoTime() + timeout.toNanos());
    if (node.equals(self)) {
      long tag = ownCalls.add(call);
      loop.execute(() -> answerOwn(tag, handlers.handleOwn(method, request), call.result));
    } else {
      call(node, call);
    }
    return call.result;
  }

  @Override
  public void call(String node, Call call) {
    loop.checkOwner();
    Peer peer = peers.get(node);
    if (peer == null) {
      failLater(call, Code.UNREACHABLE.because("the fleet has no node named " + node));
    } else if (call.requestBytes() > endpoint.maxMessageBytes()) {
      failLater(call, Code.TOO_LARGE.because("the request is too large to pass between nodes"));
    } else {
      peer.send(call);
    }
  }

  @Override
  public boolean isAboutToSend(String node, Method.Lane lane) {
    Peer peer = peers.get(node);
    return peer != null && peer.isAboutToSend(lane);
  }

  @Override
  public LoopNetwork openOn(Loop other) {
    loop.checkOwner();
    return queryLinks.open((NettyLoop) other);
  }

  @Override
  public void serveFlat(Method<?, ?> method, FlatHandler handler) {
    handlers.serveFlat(method, handler);
  }

  @Override
  public <Q extends MessageLite> void send(String node, Method<Q, ?> method, Q message) {
    loop.checkOwner();
    Peer peer = peers.get(node);
    if (node.equals(self)) {
      loop.execute(() -> handlers.receiveOwn(method, message));
    } else if (peer != null) {
      checkArgument(
          message.getSerializedSize() <= endpoint.maxMessageBytes(),
          "a %s message is too large",
          method.name());
      peer.send(method, message);
    }
  }

  @Override
  public <Q extends MessageLite, A extends MessageLite> void serve(
      Method<Q, A> method, Handler<Q, A> handler) {
    handlers.serve(method, handler);
  }

  @Override
  public <Q extends MessageLite> void listen(Method<Q, ?> method, Listener<Q> listener) {
    handlers.listen(method, listener);
  }

  @Override
  public boolean isConnected(String node) {
    Peer peer = peers.get(node);
    return node.equals(self) || (peer != null && peer.isConnected());
  }

  @Override
  public void connect(String node, Method.Lane lane) {
    Peer peer = peers.get(node);
    if (peer != null) {
      peer.connect(lane);
    }
  }

  @Override
  public void flush(String node) {
    Peer peer = peers.get(node);
    if (peer != null) {
      peer.flush();
    }
  }

  @Override
  public void onPeerGone(Consumer<String> listener) {
    handlers.goneListeners.add(listener);
  }

  private <A> void answerOwn(long tag, CompletableFuture<A> handled, CompletableFuture<A> result) {
    handled.whenComplete((answer, thrown) -> {
      ownCalls.remove(tag);
      if (thrown == null) {
        result.complete(answer);
      } else {
        result.completeExceptionally(Failure.of(thrown));
      }
    });
  }

  private void failLater(Call call, Failure failure) {
    loop.execute(() -> call.onFailure(failure));
  }

  private void onAccepted(Hello hello, Inbound inbound) {
    strangers.remove(inbound.connection());
    onDialled.accept(hello, inbound.remoteHost());
    if (hello.hasRecord()) {
      onIntroduced.accept(hello.getRecord());
    }
    Peer peer = peers.get(hello.getFrom());
    if (peer == null) {
      inbound.connection().abort();
    } else if (hello.getLane().equals(QueryLink.LANE)) {
      queryLinks.onAccepted(peer, inbound.connection());
    } else {
      peer.onAccepted(hello.getLane(), inbound);
    }
  }

  private void tick() {
    long now = loop.nanoTime();
    ownCalls.failOverdue(now);
    watch.tick(now);
  }
}
