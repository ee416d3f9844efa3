package dev.flotilla.transport;

import dev.flotilla.runtime.FleetLevel;
import dev.flotilla.runtime.Release;
import dev.flotilla.wire.transport.Levels;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Keeps both ends of every connection at one level. A node tells each peer its level in the
 * handshake, and in a {@link FrameSocket#LEVEL} frame as soon as it rises. So nothing in a new
 * format can reach a node before that node has marked its folder, or has been cut off.
 */
final class LevelExchange {
  private record Remote(String name, Levels levels) {}

  private final FleetLevel level;
  private final Map<FrameSocket, Remote> connections = new LinkedHashMap<>();

  /** Why each peer was refused, until it is next let in. */
  private final Map<String, String> refusals = new TreeMap<>();

  LevelExchange(FleetLevel level) {
    this.level = level;
    level.onRaised(() -> new LinkedHashMap<>(connections).forEach(this::announce));
  }

  /** For any thread. */
  int current() {
    return level.get();
  }

  /** For any thread. */
  Levels own() {
    Release release = level.release();
    return Levels.newBuilder()
        .setRelease(release.name())
        .setOldest(release.oldestLevel())
        .setNewest(release.newestLevel())
        .setCurrent(level.get())
        .build();
  }

  /**
   * Takes on a connection whose peer has proved itself, or throws if the two cannot run together.
   *
   * @param told what this node said in the handshake
   */
  void join(FrameSocket connection, String peer, Levels theirs, Levels told) throws IOException {
    Remote remote = new Remote(peer, theirs);
    agree(remote);
    connections.put(connection, remote);
    if (told.getCurrent() < level.get()) {
      announce(connection, remote);
    }
  }

  void onAnnounced(FrameSocket connection, Levels theirs) throws IOException {
    Remote known = connections.get(connection);
    if (known != null) {
      agree(known.name(), theirs);
    }
  }

  /** Takes a peer's level, or throws if the two cannot run together. */
  void agree(String peer, Levels theirs) throws IOException {
    agree(new Remote(peer, theirs));
  }

  void onClosed(FrameSocket connection) {
    connections.remove(connection);
  }

  Map<String, String> refusals() {
    return refusals;
  }

  private void agree(Remote remote) throws IOException {
    if (!admits(remote)) {
      throw new IOException(refusals.get(remote.name()));
    }
    level.raise(remote.levels().getCurrent());
  }

  private void announce(FrameSocket connection, Remote remote) {
    connection.write(FrameSocket.LEVEL, 0, 0, own());
    if (!admits(remote)) {
      connection.onBroken(new IOException(refusals.get(remote.name())));
    }
  }

  private boolean admits(Remote remote) {
    return refusals.compute(remote.name(), (_, _) -> objection(remote).orElse(null)) == null;
  }

  private Optional<String> objection(Remote remote) {
    Levels theirs = remote.levels();
    return theirs.getCurrent() > level.get()
        ? objection(remote.name(), theirs, "this node", own())
        : objection("this node", own(), remote.name(), theirs);
  }

  private static Optional<String> objection(
      String aheadName, Levels ahead, String behindName, Levels behind) {
    // An empty folder starts at its release's oldest level. If peers took that for a finalize, a
    // node that had skipped a release would take away the whole fleet's way back.
    if (behind.getCurrent() < ahead.getCurrent() && ahead.getCurrent() == ahead.getOldest()) {
      return Optional.of(
          "%s is at level %s, and %s has %s; first roll the fleet to a release that runs level %s, and finalize that"
              .formatted(
                  behindName, behind.getCurrent(), aheadName, releaseOf(ahead), ahead.getOldest()));
    }
    return releaseOf(behind).runs(ahead.getCurrent())
        ? Optional.empty()
        : Optional.of(
            "the fleet is at level %s, and %s has %s"
                .formatted(ahead.getCurrent(), behindName, releaseOf(behind)));
  }

  private static Release releaseOf(Levels levels) {
    return new Release(levels.getRelease(), levels.getOldest(), levels.getNewest());
  }
}
