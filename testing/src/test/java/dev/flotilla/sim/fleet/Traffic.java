package dev.flotilla.sim.fleet;

import static java.util.Comparator.comparingDouble;

import dev.flotilla.sim.Machine;
import dev.flotilla.sim.SimNetwork.Message;
import dev.flotilla.sim.World;
import dev.flotilla.transport.Method.Lane;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** What each node sent, received and ran in a stretch of time. Rates are for one second. */
public final class Traffic {
  /**
   * One node's share. A packet is what a connection carries one way at one instant, or in one step
   * of its pace.
   */
  public static final class Load {
    final Map<String, Double> messagesByMethod = new HashMap<>();
    public double messages;
    public double packets;
    double bytes;
    double tasks;

    /** Those that were used, not a rate. */
    int connections;
  }

  private record Connection(String caller, String callee, Lane lane) {}

  private final World world;
  private final double weight;
  private final Map<String, Load> loads = new LinkedHashMap<>();

  /** When the last packet left, for requests and for answers. */
  private final Map<Connection, long[]> departures = new HashMap<>();

  private boolean counting = true;

  /** Runs the world for {@code period}, and counts. */
  public Traffic(World world, Duration period) {
    this.world = world;
    this.weight = 1e9 / period.toNanos();
    for (Machine machine : world.machines()) {
      loads.computeIfAbsent(machine.name(), _ -> new Load()).tasks = -weight * machine.tasks();
    }
    world.network().observe(this::count);
    world.runFor(period);
    counting = false;
    world.machines().forEach(machine -> of(machine.name()).tasks += weight * machine.tasks());
  }

  public Load of(String node) {
    return loads.get(node);
  }

  public Load busiest(List<String> nodes, ToDoubleFunction<Load> measure) {
    return nodes.stream().map(this::of).max(comparingDouble(measure)).orElseThrow();
  }

  private void count(Message message) {
    if (!counting || message.from().equals(message.to())) {
      return;
    }
    List<Load> ends = List.of(of(message.from()), of(message.to()));
    Lane lane = message.method().lane();
    long[] last =
        departures.computeIfAbsent(
            message.isAnswer()
                ? new Connection(message.to(), message.from(), lane)
                : new Connection(message.from(), message.to(), lane),
            _ -> {
              ends.forEach(load -> load.connections++);
              return new long[] {Long.MIN_VALUE / 2, Long.MIN_VALUE / 2};
            });
    int way = message.isAnswer() ? 1 : 0;
    boolean isNewPacket = world.nanos() > last[way];
    if (isNewPacket) {
      last[way] = Math.max(world.nanos(), last[way] + lane.paceNanos());
    }
    for (Load load : ends) {
      load.messages += weight;
      load.packets += isNewPacket ? weight : 0;
      load.bytes += weight * message.body().getSerializedSize();
      load.messagesByMethod.merge(message.method().name(), weight, Double::sum);
    }
  }
}
