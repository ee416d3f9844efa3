package dev.flotilla.transport;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.netty.NettyLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One loop's {@link QueryLink}s. It belongs to that loop, but for {@link #loop}. */
final class NettyLoopNetwork implements LoopNetwork {
  /** What it asks of the node's loop. */
  interface Dialler {
    /** Opens the node's own link for requests, and then a new one for {@code network}, if any. */
    void connect(String node, @Nullable NettyLoopNetwork network);
  }

  /** A peer is dialled once it is missed this often in a second. */
  static final int DEMAND = 8;

  private static final int SECOND_TICKS = 20;

  /** The calls to further peers share the node's connections. */
  static final int MAX_DIALLED = 64;

  /** The links to one peer, the preferred first. */
  private static final class Way {
    final List<QueryLink> links = new ArrayList<>(2);
    int misses;
    boolean isDialling;
  }

  private final String self;
  private final LocalEnd endpoint;
  private final NettyLoop nodeLoop;
  private final Dialler dialler;
  private final Map<String, Way> ways = new HashMap<>();
  private final List<QueryLink> links = new ArrayList<>();
  private boolean isTicking;
  private int ticks;

  NettyLoopNetwork(String self, LocalEnd endpoint, NettyLoop nodeLoop, Dialler dialler) {
    this.self = self;
    this.endpoint = endpoint;
    this.nodeLoop = nodeLoop;
    this.dialler = dialler;
  }

  NettyLoop loop() {
    return endpoint.loop();
  }

  @Override
  public boolean isOpen(String node) {
    loop().checkOwner();
    if (usable(node) != null) {
      return true;
    }
    onMissed(node, wayTo(node));
    return false;
  }

  @Override
  public void call(String node, Call call) {
    loop().checkOwner();
    QueryLink link = usable(node);
    if (link != null) {
      link.send(call);
    } else {
      // The node's loop has just given the peer up.
      Failure failure = Code.UNREACHABLE.because("cannot reach node " + node);
      loop().execute(() -> call.onFailure(failure));
    }
  }

  @Override
  public boolean isAboutToSend(String node) {
    QueryLink link = usable(node);
    return link != null && link.isAboutToSend();
  }

  @Override
  public void serveFlat(Method<?, ?> method, Network.FlatHandler handler) {
    endpoint.handlers().serveFlat(method, handler);
  }

  /** Takes a connection that has been moved to this loop. */
  void adopt(Peer peer, FrameSocket.Moved moved, boolean isDialled) {
    Executor toNodeLoop = loop().equals(nodeLoop) ? Runnable::run : nodeLoop;
    QueryLink link = new QueryLink(endpoint, toNodeLoop, peer, moved, isDialled);
    // If both ends have dialled, they agree on one link, so that calls and answers share packets.
    boolean isPreferred = isDialled == (self.compareTo(peer.name()) < 0);
    List<QueryLink> same = wayTo(peer.name()).links;
    same.add(isPreferred ? 0 : same.size(), link);
    links.add(link);
  }

  void closeAll() {
    links.forEach(link -> link.close("it has been given another loop"));
  }

  /** The dial that this loop asked for has ended, well or not. */
  void onDialEnded(String node) {
    wayTo(node).isDialling = false;
  }

  private @Nullable QueryLink usable(String node) {
    Way way = ways.get(node);
    if (way != null) {
      for (int i = 0; i < way.links.size(); i++) {
        if (way.links.get(i).isUsable()) {
          return way.links.get(i);
        }
      }
    }
    return null;
  }

  private void onMissed(String node, Way way) {
    if (++way.misses != DEMAND || way.isDialling) {
      return;
    }
    boolean dials = way.links.stream().allMatch(QueryLink::isSpent) && dialledCount() < MAX_DIALLED;
    way.isDialling = dials;
    nodeLoop.execute(() -> dialler.connect(node, dials ? this : null));
  }

  /**
   * The links that peers have dialled do not count, or a hot leader could not reach its followers.
   */
  private long dialledCount() {
    return links.stream().filter(link -> link.isDialled).count()
        + ways.values().stream().filter(way -> way.isDialling).count();
  }

  private Way wayTo(String node) {
    tickLater();
    return ways.computeIfAbsent(node, _ -> new Way());
  }

  private void tickLater() {
    if (!isTicking) {
      isTicking = true;
      loop().schedule(loop().untilTick(NettyNetwork.TICK), this::tick);
    }
  }

  private void tick() {
    long now = loop().nanoTime();
    List<Peer> awaited = new ArrayList<>();
    for (QueryLink link : links) {
      link.tick(now);
      if (link.hasCalls()) {
        awaited.add(link.peer);
      }
    }
    if (!awaited.isEmpty()) {
      nodeLoop.execute(() -> awaited.forEach(peer -> peer.requests.checkIfQuietFor(0)));
    }
    if (++ticks % SECOND_TICKS == 0) {
      sweep();
    }
    isTicking = false;
    if (!ways.isEmpty()) {
      tickLater();
    }
  }

  private void sweep() {
    links.removeIf(QueryLink::isClosed);
    for (Way way : ways.values()) {
      way.misses = 0;
      way.links.removeIf(QueryLink::isClosed);
    }
    ways.values().removeIf(way -> way.links.isEmpty() && !way.isDialling);
  }
}
