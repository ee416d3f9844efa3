package dev.flotilla.sim.fleet;

import static dev.flotilla.fleet.Role.CONTROL;
import static dev.flotilla.fleet.Role.EDGE;
import static dev.flotilla.fleet.Role.HOST;
import static dev.flotilla.fleet.Role.ROUTING;

import dev.flotilla.control.placement.Policy;
import dev.flotilla.fleet.Limits;
import dev.flotilla.fleet.Topology;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.host.read.HotDatabases;
import dev.flotilla.raft.core.Tuning;
import dev.flotilla.runtime.Release;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.judge.Check;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * A large fleet with production's settings. Its regions stand in a ring, with the centre beside the
 * first. Every node of a site is an edge and a host, and the first two are routing replicas too.
 */
public record Globe(int regions, int sitesPerRegion, int nodesPerSite, int hotReadsPerSecond) {
  private static final long MILLISECOND = 1_000_000;
  private static final String CENTRE = "region-0";

  public Globe(int regions, int sitesPerRegion, int nodesPerSite) {
    this(regions, sitesPerRegion, nodesPerSite, HotDatabases.HOT_PER_SECOND);
  }

  /** Boots the fleet, and waits until all of its shards have been founded. */
  public Fleet boot(long seed) {
    return boot(seed, Set.of());
  }

  /** The same, but for some nodes that no fleet file names, and that are not installed yet. */
  public Fleet boot(long seed, Set<String> joiners) {
    return boot(seed, joiners, Limits.DEFAULT);
  }

  public Fleet boot(long seed, Set<String> joiners, Limits limits) {
    return awaitFounding(switchOn(seed, joiners, limits));
  }

  /** The same, on nodes that run only the levels of another release. */
  public Fleet bootAs(long seed, Release release) {
    Fleet fleet = switchOn(seed, Set.of(), Limits.DEFAULT);
    fleet.world().machines().forEach(it -> it.beginAs(release));
    return awaitFounding(fleet);
  }

  private static Fleet awaitFounding(Fleet fleet) {
    World world = fleet.world();
    Duration step = Duration.ofSeconds(2);
    for (int i = 0; new Health(world, fleet.reports()).ailment().isPresent(); i++) {
      Check.PROGRESS.require(i < 150, "%s", new Health(world, fleet.reports()).ailment());
      world.runFor(step);
    }
    return fleet;
  }

  /** Boots the fleet, and lets no time pass. */
  public Fleet switchOn(long seed, Set<String> joiners, Limits limits) {
    Topology founders =
        new Topology(
            topology().nodes().stream().filter(it -> !joiners.contains(it.name())).toList());
    Scenario scenario =
        new Scenario(
            founders,
            EnumSet.noneOf(Fault.class),
            Tuning.DEFAULT,
            /* objectMemoryBytes= */ 1 << 30,
            hotReadsPerSecond,
            /* catalogOperationsPerSecond= */ 3_000,
            Policy.DEFAULT.lostAfter(),
            /* clockDrift= */ 0.0005,
            /* isLong= */ false);
    World world = new World(seed, topology(), limits);
    if (!joiners.isEmpty()) {
      joiners.forEach(name -> world.machine(name).uninstall());
      for (Node founder : founders.nodes()) {
        world.machine(founder.name()).setFleetFile(founders);
        world.machine(founder.name()).restart();
      }
    }
    world.network().setLatency(this::latencyNanos);
    Fleet fleet = new Fleet(world, scenario, Policy.DEFAULT);
    fleet.boot();
    return fleet;
  }

  private Topology topology() {
    List<Node> nodes = new ArrayList<>();
    for (int site = 0; site < regions * sitesPerRegion; site++) {
      String name = "site-" + (site + 1);
      String region = "region-" + (site / sitesPerRegion + 1);
      for (int i = 0; i < nodesPerSite; i++) {
        var roles = i < 2 ? Set.of(EDGE, ROUTING, HOST) : Set.of(EDGE, HOST);
        nodes.add(new Node(name + "-" + (char) ('a' + i), name, region, roles));
      }
    }
    nodes.add(new Node("control-1", "central", CENTRE, Set.of(CONTROL)));
    nodes.add(new Node("control-2", "central", CENTRE, Set.of(CONTROL)));
    return new Topology(nodes);
  }

  /** With the network's jitter, round trips between eight regions take 50 to 240 ms. */
  private long latencyNanos(Node from, Node to) {
    return switch (from.distanceTo(to)) {
      case 0 -> 5_000;
      case 1 -> 100_000;
      case 2 -> 2 * MILLISECOND;
      default -> {
        int steps = Math.abs(placeOf(from) - placeOf(to));
        yield (7 + 18L * Math.min(steps, regions - steps)) * MILLISECOND;
      }
    };
  }

  private static int placeOf(Node node) {
    return Math.max(1, Integer.parseInt(node.region().substring("region-".length())));
  }
}
