package dev.flotilla.sim;

import com.google.common.math.DoubleMath;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.sim.SimNetwork.Message;
import dev.flotilla.transport.Method.Lane;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongBiFunction;

/**
 * Imitates TCP on connections that have been idle. Each carries one small window in its first round
 * trip, and twice as many in the next for as long as it is kept full.
 */
public final class SlowStart {
  private record Direction(String from, String to, Lane lane, boolean ofAnswers) {}

  private final class Sender {
    long windowBytes = firstWindowBytes;
    long busyUntilNanos;
  }

  private final World world;
  private final int firstWindowBytes;
  private final ToLongBiFunction<Node, Node> oneWayNanos;
  private final Map<Direction, Sender> senders = new HashMap<>();

  /** What the message that is leaving has to wait. */
  private long waitNanos;

  private SlowStart(World world, int firstWindowBytes, ToLongBiFunction<Node, Node> oneWayNanos) {
    this.world = world;
    this.firstWindowBytes = firstWindowBytes;
    this.oneWayNanos = oneWayNanos;
  }

  /** From now on, every connection behaves as if it had been idle so far. */
  public static void begin(
      World world, int firstWindowBytes, ToLongBiFunction<Node, Node> oneWayNanos) {
    SlowStart tcp = new SlowStart(world, firstWindowBytes, oneWayNanos);
    world.network().observe(tcp::send);
    world.network().setLatency((from, to) -> oneWayNanos.applyAsLong(from, to) + tcp.waitNanos);
  }

  private void send(Message message) {
    Sender sender =
        senders.computeIfAbsent(
            new Direction(
                message.from(), message.to(), message.method().lane(), message.isAnswer()),
            _ -> new Sender());
    Node from = world.topology().node(message.from());
    long roundTripNanos = 2 * oneWayNanos.applyAsLong(from, world.topology().node(message.to()));
    long bytes = message.body().getSerializedSize();
    double windows = (double) bytes / sender.windowBytes;
    // The window also doubles while one large message is leaving.
    double roundTrips = Math.min(windows, DoubleMath.log2(1 + windows));
    sender.busyUntilNanos =
        Math.max(sender.busyUntilNanos, world.nanos()) + (long) (roundTrips * roundTripNanos);
    long backlogNanos = sender.busyUntilNanos - world.nanos();
    // One window leaves without waiting.
    waitNanos = Math.max(0, backlogNanos - roundTripNanos);
    if (2 * backlogNanos > roundTripNanos) {
      sender.windowBytes += bytes;
    }
  }
}
