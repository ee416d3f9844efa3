package dev.flotilla.sim.fleet;

import static dev.flotilla.fleet.Role.CONTROL;
import static dev.flotilla.fleet.Role.EDGE;
import static dev.flotilla.fleet.Role.HOST;
import static dev.flotilla.fleet.Role.ROUTING;

import dev.flotilla.fleet.Limits;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.host.read.HotDatabases;
import dev.flotilla.raft.core.Tuning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * The fleet and the kinds of fault for one seed. Each seed leaves most kinds out, since a run with
 * all of them seldom gets far enough to test any.
 *
 * @param hotReadsPerSecond from which a database's reads are spread over copies
 * @param clockDrift the share by which a monotonic clock may run fast or slow
 * @param isLong the storm is long enough for the feed to be trimmed while one node is away
 */
public record Scenario(
    Topology topology,
    Set<Fault> faults,
    Tuning tuning,
    long objectMemoryBytes,
    int hotReadsPerSecond,
    int catalogOperationsPerSecond,
    Duration hostLostAfter,
    double clockDrift,
    boolean isLong) {

  /** Short time-outs, so that a run of seconds meets them. */
  public static final Limits LIMITS = shortened(Limits.DEFAULT);

  /** The one node whose clock may stop. Two such could cause a stale read. */
  static final String UNSTEADY = "site-1-unsteady";

  static Scenario draw(RandomGenerator random) {
    return draw(random, drawTopology(random));
  }

  /** Two or three regions, of two to four hosts each. */
  static Scenario drawWithReadRegions(RandomGenerator random) {
    List<Node> nodes = new ArrayList<>();
    int regions = random.nextInt(2, 4);
    addSites(
        nodes,
        random.nextInt(2 * regions, 3 * regions + 1),
        regions,
        List.of(EnumSet.of(EDGE, ROUTING, HOST)));
    nodes.add(new Node(UNSTEADY, "site-1", "region-1", EnumSet.of(EDGE, HOST)));
    Scenario scenario = draw(random, withCentre(nodes, random));
    scenario.faults.add(Fault.STOPPED_CLOCK);
    return scenario;
  }

  private static Scenario draw(RandomGenerator random, Topology topology) {
    Scenario scenario = drawWithNoOverride(random, topology);
    // Overrides have many steps for other faults to hit, so they get a share of their own.
    if (!scenario.sparesSites() && random.nextInt(4) == 0) {
      scenario.faults.add(Fault.OVERRIDE);
    }
    if (!scenario.sparesSites()
        && scenario.topology.with(ROUTING).stream().map(Node::region).distinct().count() >= 3) {
      scenario.faults.add(Fault.ISOLATE_REGIONS);
    }
    return random.nextInt(3) == 0 ? scenario.hotFrom(1 << random.nextInt(5)) : scenario;
  }

  private Scenario hotFrom(int readsPerSecond) {
    return new Scenario(
        topology,
        faults,
        tuning,
        objectMemoryBytes,
        readsPerSecond,
        catalogOperationsPerSecond,
        hostLostAfter,
        clockDrift,
        isLong);
  }

  public boolean hasReadRegions() {
    return faults.contains(Fault.STOPPED_CLOCK);
  }

  /** Whether callers can make a database hot. */
  public boolean spreadsReads() {
    return hotReadsPerSecond < HotDatabases.HOT_PER_SECOND;
  }

  private static Scenario drawWithNoOverride(RandomGenerator random, Topology topology) {
    Set<Fault> allowed =
        random.nextInt(8) == 0 ? EnumSet.copyOf(Fault.CENTRAL) : EnumSet.allOf(Fault.class);
    if (topology.sitesWith(ROUTING).size() < 3) {
      allowed.removeAll(Fault.NEED_THREE_SITES);
    }
    allowed.remove(Fault.OVERRIDE);
    allowed.remove(Fault.STOPPED_CLOCK);
    allowed.remove(Fault.ISOLATE_REGIONS);
    List<Fault> choices = List.copyOf(allowed);
    Set<Fault> faults = EnumSet.noneOf(Fault.class);
    for (int i = random.nextInt(2, 14); i > 0; i--) {
      faults.add(choices.get(random.nextInt(choices.size())));
    }
    return new Scenario(
        topology,
        faults,
        !faults.contains(Fault.DAMAGED_PAGES) && random.nextInt(4) == 0
            ? Tuning.DEFAULT
            : drawTuning(random),
        // The smallest puts objects to sleep all the time.
        1L << random.nextInt(17, 25),
        HotDatabases.HOT_PER_SECOND,
        random.nextInt(8) == 0 ? 20 : 3_000,
        Duration.ofSeconds(random.nextBoolean() ? random.nextInt(1, 6) : 300),
        random.nextInt(4) == 0 ? 0.04 : 0.0005,
        random.nextInt(12) == 0);
  }

  boolean sparesSites() {
    return Fault.CENTRAL.containsAll(faults);
  }

  @Override
  public String toString() {
    return topology.nodes().stream().map(Node::name).toList() + " with " + faults;
  }

  private static Topology drawTopology(RandomGenerator random) {
    List<Node> nodes = new ArrayList<>();
    Set<Role> all = EnumSet.of(EDGE, ROUTING, HOST);
    switch (random.nextInt(16)) {
      case 0 -> addSites(nodes, 1, 1, random.nextBoolean() ? List.of(all) : List.of(all, all, all));
      case 1 -> addSites(nodes, 2, 1, List.of(all, EnumSet.of(HOST)));
      case 2 -> addSites(nodes, 3, 1, List.of(all, EnumSet.of(ROUTING, HOST)));
      case 3 -> addSites(nodes, 3, 1, List.of(EnumSet.of(EDGE, ROUTING), EnumSet.of(HOST)));
      case 4, 5 -> addSites(nodes, random.nextInt(4, 6), 1, List.of(all));
      case 6 -> addSites(nodes, 6, 2, List.of(all));
      // Large enough for gateways, and for the feed to be passed on.
      case 7 -> addSites(nodes, 5, 1, List.of(all, EnumSet.of(ROUTING, HOST)));
      // Uneven regions, in which some routing replicas have no vote.
      case 8 -> addSites(nodes, random.nextInt(4, 8), 3, List.of(all));
      case 9 -> addSites(nodes, random.nextInt(6, 9), 5, List.of(all));
      default -> addSites(nodes, 3, 1, List.of(all));
    }
    return withCentre(nodes, random);
  }

  private static Topology withCentre(List<Node> nodes, RandomGenerator random) {
    for (int i = random.nextInt(4) == 0 ? 1 : 2; i > 0; i--) {
      nodes.add(new Node("control-" + i, "central", "central", EnumSet.of(CONTROL)));
    }
    return new Topology(nodes);
  }

  private static void addSites(List<Node> nodes, int sites, int regions, List<Set<Role>> roles) {
    for (int site = 1; site <= sites; site++) {
      for (int i = 0; i < roles.size(); i++) {
        String name = "site-" + site + "-" + (char) ('a' + i);
        nodes.add(new Node(name, "site-" + site, "region-" + site % regions, roles.get(i)));
      }
    }
  }

  private static Tuning drawTuning(RandomGenerator random) {
    int appendBytes = 1 << random.nextInt(8, 16);
    return new Tuning(
        appendBytes,
        /* windowBytes= */ appendBytes << random.nextInt(4),
        /* cacheBytes= */ 1 << random.nextInt(10, 20),
        /* applyBytes= */ 1 << random.nextInt(8, 16),
        /* segmentBytes= */ 1 << random.nextInt(9, 15),
        /* absentSegments= */ random.nextInt(4),
        /* catchUpSegments= */ random.nextInt(8, 64),
        /* chunkBytes= */ 1 << random.nextInt(12, 17),
        /* scrubPeriod= */ Duration.ofSeconds(random.nextInt(3, 12)));
  }

  private static Limits shortened(Limits limits) {
    return new Limits(
        limits.statementBytes(),
        limits.requestBytes(),
        limits.valueBytes(),
        limits.answerBytes(),
        limits.parameters(),
        limits.columns(),
        /* requestMillis= */ 2_000,
        /* idleTransactionMillis= */ 1_000,
        /* idleStreamMillis= */ 2_000,
        limits.transactionBytes(),
        limits.databaseBytes(),
        limits.queryMemoryBytes(),
        Limits.DEFAULT.historyBytes(),
        /* deletedDatabases= */ 1);
  }
}
