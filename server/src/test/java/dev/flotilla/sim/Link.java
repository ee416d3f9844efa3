package dev.flotilla.sim;

import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.transport.Method.Lane;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The connections from one machine to another, one a lane, and what the sender believes of its
 * peer. The belief lags behind the truth, both when the peer goes and when it returns.
 */
final class Link {
  private static final long MAX_RECONNECT_NANOS = 50_000_000;
  private static final long TURN_NANOS = 50_000;

  private final World world;
  private final Machine from;
  private final Machine to;
  private final long[] lastArrivalNanos = new long[Lane.values().length];
  private final long[] lastSentNanos = new long[Lane.values().length];
  private final Set<Endpoint.Call<?>> calls = new LinkedHashSet<>();

  /** Messages that met a cut. As with TCP, they arrive after all if it is short. */
  private final List<Runnable> stalled = new ArrayList<>();

  private boolean works;
  private boolean believedToWork;
  private int changes;

  Link(World world, Machine from, Machine to) {
    this.world = world;
    this.from = from;
    this.to = to;
    this.works = allowsRoundTrip();
    this.believedToWork = works;
  }

  Machine peer() {
    return to;
  }

  boolean isBelievedToWork() {
    return believedToWork;
  }

  /** The kernel of a paused process keeps its connections. */
  boolean isConnected() {
    return believedToWork || (to.isUp() && !isCut(from, to) && !isCut(to, from));
  }

  /** One-way messages still cross a cut that stops only the opposite direction. */
  boolean takesOneWayMessages() {
    return believedToWork || (isCut(to, from) && !isCut(from, to));
  }

  void track(Endpoint.Call<?> call) {
    calls.add(call);
  }

  boolean untrack(Endpoint.Call<?> call) {
    return calls.remove(call);
  }

  /** A simulated loop has no turns, so this takes a short time for one. */
  boolean hasJustSent(Lane lane) {
    return world.nanos() - lastSentNanos[lane.ordinal()] < TURN_NANOS;
  }

  /** Runs {@code arrival} on {@code target}, after the lane's earlier messages. */
  void carry(Lane lane, Endpoint target, Runnable arrival) {
    lastSentNanos[lane.ordinal()] = world.nanos();
    long nanos = world.nanos() + world.network().drawLatencyNanos(from.node(), to.node());
    nanos = Math.max(nanos, lastArrivalNanos[lane.ordinal()]);
    lastArrivalNanos[lane.ordinal()] = nanos;
    world.afterNanos(
        nanos - world.nanos(),
        () -> {
          if (isCut(from, to)) {
            stalled.add(() -> target.loop().execute(arrival));
          } else {
            target.loop().receive(arrival);
          }
        });
  }

  /** Fails the lane's calls. Later messages may overtake those that are still on their way. */
  void breakConnection(Lane lane) {
    lastArrivalNanos[lane.ordinal()] = 0;
    for (Endpoint.Call<?> call : List.copyOf(calls)) {
      if (call.lane() == lane) {
        call.failSoon(Code.OUTCOME_UNKNOWN.because("the connection to " + to.name() + " broke"));
      }
    }
  }

  void reassess() {
    if (!isCut(from, to)) {
      if (believedToWork || world.random().nextInt(4) == 0) {
        stalled.forEach(Runnable::run);
      }
      stalled.clear();
    }
    if (works != allowsRoundTrip()) {
      works = !works;
      int change = ++changes;
      world.afterNanos(
          timeToNoticeNanos(),
          () -> {
            if (change == changes) {
              believedToWork = works;
              if (!works) {
                breakConnections();
              }
              if (isRefused() && from.isUp()) {
                from.endpoint().tellGone(to.name());
              }
            }
          });
    }
  }

  void onRestart(Machine machine) {
    if (machine == from || machine == to) {
      breakConnections();
      reassess();
    }
    if (machine == from) {
      believedToWork = works;
    }
  }

  private long timeToNoticeNanos() {
    if (works) {
      return world.random().nextLong(MAX_RECONNECT_NANOS);
    }
    return isRefused()
        ? world.network().drawLatencyNanos(from.node(), to.node())
        : SimNetwork.SILENCE.toNanos();
  }

  private boolean isRefused() {
    return !to.isUp() && to.isPowered() && !isCut(to, from);
  }

  private void breakConnections() {
    for (Lane lane : Lane.values()) {
      breakConnection(lane);
    }
  }

  private boolean allowsRoundTrip() {
    return from == to || (to.isUp() && !to.isPaused() && !isCut(from, to) && !isCut(to, from));
  }

  private boolean isCut(Machine sender, Machine receiver) {
    return world.network().isCut(sender.name(), receiver.name());
  }
}
