package dev.flotilla.transport;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Queue;

/**
 * Counts a network's ticks, and gives them to the peers from which something is awaited. The others
 * are visited once a second, to ping the links that have long been unused.
 */
final class Watch {
  private static final int SWEEP_TICKS = 20;

  /** Unused links ping every 2 s, or as much more seldom as keeps a node to 40 pings a second. */
  private static final int MIN_IDLE_TICKS = 40;

  private static final int IDLE_PINGS_PER_TICK = 2;

  /** A node that is down gets about this many from the whole fleet, besides those who miss it. */
  private static final int IDLE_DIALS_PER_TICK = 10;

  private final Collection<Peer> peers;
  private final Queue<Peer> awaited = new ArrayDeque<>();
  private long ticks;

  Watch(Collection<Peer> peers) {
    this.peers = peers;
  }

  long ticks() {
    return ticks;
  }

  /** How often to dial a peer that is down, while there is nothing to send it. */
  int idleRedialTicks() {
    return peers.size() / IDLE_DIALS_PER_TICK;
  }

  /** The peer gets every tick from now on, until it says that it needs no more. */
  void add(Peer peer) {
    awaited.add(peer);
  }

  void tick(long nowNanos) {
    if (++ticks % SWEEP_TICKS == 0) {
      int links = peers.stream().mapToInt(Peer::linkCount).sum();
      int idleTicks = Math.max(MIN_IDLE_TICKS, links / IDLE_PINGS_PER_TICK);
      peers.forEach(peer -> peer.checkLinksQuietFor(idleTicks - SWEEP_TICKS));
    }
    for (int left = awaited.size(); left > 0; left--) {
      Peer peer = awaited.remove();
      if (peer.tick(nowNanos)) {
        awaited.add(peer);
      }
    }
  }
}
