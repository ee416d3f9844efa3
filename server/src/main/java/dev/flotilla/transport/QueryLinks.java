package dev.flotilla.transport;

import static java.util.Comparator.comparingInt;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.netty.NettyLoop;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Dials and accepts {@link QueryLink}s, and deals them to the loops beside the node's. A node that
 * has none keeps those that it accepts. It belongs to the node's loop.
 */
final class QueryLinks {
  private static final Duration DIAL_TIME = Duration.ofSeconds(5);

  private record Ends(NettyLoopNetwork network, Peer peer) {}

  private final String self;
  private final LocalEnd endpoint;
  private final Map<String, Peer> peers;
  private final MeterRegistry metrics;
  private final NettyLoopNetwork own;
  private final List<NettyLoopNetwork> others = new ArrayList<>();

  /** The links that are open, or are being dialled. */
  private final Multiset<Ends> byEnds = HashMultiset.create();

  private final Multiset<NettyLoopNetwork> byLoop = HashMultiset.create();

  QueryLinks(String self, LocalEnd endpoint, Map<String, Peer> peers, MeterRegistry metrics) {
    this.self = self;
    this.endpoint = endpoint;
    this.peers = peers;
    this.metrics = metrics;
    this.own = new NettyLoopNetwork(self, endpoint, endpoint.loop(), this::connect);
    metrics.gauge("flotilla.transport.query.links", byLoop, Multiset::size);
  }

  LoopNetwork open(NettyLoop loop) {
    own.closeAll();
    LocalEnd its = endpoint.on(loop, new Handlers(self, metrics));
    others.add(new NettyLoopNetwork(self, its, endpoint.loop(), this::connect));
    return others.getLast();
  }

  /** The connection goes to a loop that has none to that peer yet, if there is one. */
  void onAccepted(Peer peer, FrameSocket connection) {
    NettyLoopNetwork network =
        others.isEmpty()
            ? own
            : Collections.min(
                others,
                comparingInt((NettyLoopNetwork it) -> byEnds.count(new Ends(it, peer)))
                    .thenComparingInt(byLoop::count));
    Ends ends = new Ends(network, peer);
    count(ends);
    move(connection, ends, /* isDialled= */ false, () -> {});
  }

  private void connect(String node, @Nullable NettyLoopNetwork network) {
    Peer peer = peers.get(node);
    if (peer != null) {
      peer.connect(Method.Lane.REQUEST);
    }
    if (network != null && peer != null && peer.requests.isSound()) {
      new Attempt(new Ends(network, peer)).dial.start(peer.address());
    } else if (network != null) {
      endDial(network, node);
    }
  }

  /** {@code next} runs on the link's loop, once that has the link or the move has failed. */
  private void move(FrameSocket connection, Ends ends, boolean isDialled, Runnable next) {
    CompletableFuture<Void> ended = new CompletableFuture<>();
    var _ = ended.thenRun(next);
    connection.moveTo(
        ends.network.loop(),
        moved -> {
          ends.network.adopt(ends.peer, moved, isDialled);
          ended.complete(null);
        },
        () -> {
          endpoint.loop().execute(() -> uncount(ends));
          ends.network.loop().execute(() -> ended.complete(null));
        });
  }

  private static void endDial(NettyLoopNetwork network, String node) {
    network.loop().execute(() -> network.onDialEnded(node));
  }

  private void count(Ends ends) {
    byEnds.add(ends);
    byLoop.add(ends.network);
  }

  private void uncount(Ends ends) {
    byEnds.remove(ends);
    byLoop.remove(ends.network);
  }

  /** One dial. Its failure says nothing of the peer, which the node's own links judge. */
  private final class Attempt implements Dial.Listener {
    final Dial dial;
    private final Ends ends;
    private final Loop.Timer timer = endpoint.loop().schedule(DIAL_TIME, this::giveUp);

    Attempt(Ends ends) {
      this.ends = ends;
      this.dial = new Dial(endpoint, this, endpoint.handshake().hello(node(), QueryLink.LANE));
      count(ends);
    }

    @Override
    public void onOpen(FrameSocket opened) {
      timer.cancel();
      move(opened, ends, /* isDialled= */ true, () -> ends.network.onDialEnded(node()));
    }

    @Override
    public void onLost(String reason) {
      timer.cancel();
      giveUp();
    }

    @Override
    public void onFrame(FrameSocket from, byte kind, long tag, int method, Buffer body) {}

    private void giveUp() {
      dial.abandon();
      uncount(ends);
      endDial(ends.network, node());
    }

    private String node() {
      return ends.peer.name();
    }
  }
}
