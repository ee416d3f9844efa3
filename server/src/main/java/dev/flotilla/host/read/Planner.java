package dev.flotilla.host.read;

import static java.util.Comparator.comparingDouble;

import com.google.common.hash.Hashing;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.protocol.ReadCalls;
import dev.flotilla.wire.read.ReadPlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Chooses the hosts that serve one database's reads, and tells its edges. Each host costs the
 * leader questions, so a database gets only as many as its load fills. They are all in the leader's
 * region. That keeps a pinned database's pages there, and a copy farther away would be no quicker.
 */
final class Planner {
  /** With more hosts than this, the leader has enough to do with its own edge and the questions. */
  private static final int FEW_HOSTS = 3;

  private static final int MAX_HOSTS = 32;

  /** Reads that weigh more are worth sending away from their edge's own host. */
  private static final double HEAVY = 3;

  /** A host that is dealt reads in this many windows, and is not heard of, gives its place up. */
  private static final int SILENT_WINDOWS = 5;

  private static final long BENCH_NANOS = Duration.ofSeconds(10).toNanos();

  private record Told(List<String> hosts, long nanos) {}

  private final NodeContext context;
  private final String databaseId;
  private final Heat heat;
  private final double hotPerSecond;

  /** The hosts besides the leader, each with its silent windows. */
  private final Map<String, Integer> chosen = new TreeMap<>();

  /** With when each was found silent. */
  private final Map<String, Long> benched = new HashMap<>();

  private final Map<String, Told> told = new HashMap<>();
  private boolean isHot;

  Planner(NodeContext context, String databaseId, Heat heat, double hotPerSecond) {
    this.context = context;
    this.databaseId = databaseId;
    this.heat = heat;
    this.hotPerSecond = hotPerSecond;
  }

  boolean isHot() {
    return isHot;
  }

  int copies() {
    return chosen.size();
  }

  void onHeardFrom(String host) {
    chosen.replace(host, 0);
    benched.remove(host);
  }

  /** Call it at the end of each window. */
  void plan() {
    double load = heat.weightPerSecond() / hotPerSecond;
    isHot = load >= (isHot ? 0.5 : 1);
    benchSilentHosts();
    choose(isHot ? Math.clamp((long) load, 1, MAX_HOSTS - 1) : 0);
    told.keySet().retainAll(heat.byEdge.nodes());
    heat.byEdge.nodes().forEach(edge -> tell(edge, hostsFor(edge)));
  }

  /** A pause in the load is no silence, or the database would have no host when it goes on. */
  private void benchSilentHosts() {
    long now = context.loop().nanoTime();
    Set<String> dealtReads = new HashSet<>();
    told.forEach((edge, plan) -> {
      if (heat.byEdge.inLastWindow(edge) >= plan.hosts.size()) {
        dealtReads.addAll(plan.hosts);
      }
    });
    chosen.replaceAll((host, windows) -> dealtReads.contains(host) ? windows + 1 : windows);
    heat.byEdge.nodes().stream()
        .filter(edge -> heat.byEdge.inLastWindow(edge) > 0)
        .forEach(this::onHeardFrom);
    benched.values().removeIf(since -> now - since > BENCH_NANOS);
    chosen.forEach((host, windows) -> {
      if (windows > SILENT_WINDOWS) {
        benched.put(host, now);
      }
    });
  }

  private void choose(int wanted) {
    List<String> best =
        context.topology().active(Role.HOST).stream()
            .filter(host -> !host.isFarFrom(context.self()))
            .map(Topology.Node::name)
            .filter(host -> !host.equals(context.name()) && !benched.containsKey(host))
            .sorted(comparingDouble(this::merit).reversed().thenComparingInt(this::lot))
            .limit(wanted)
            .toList();
    chosen.keySet().retainAll(best);
    best.forEach(host -> chosen.putIfAbsent(host, 0));
  }

  /** A host saves a trip for each read of its own edge, and one that has a copy is hard to beat. */
  private double merit(String host) {
    return (1 + heat.byEdge.of(host)) * (chosen.containsKey(host) ? 2 : 1);
  }

  /** Each database draws other hosts. */
  private int lot(String host) {
    return Hashing.murmur3_32_fixed().hashUnencodedChars(databaseId + host).asInt();
  }

  private List<String> hostsFor(String edge) {
    if (!isHot) {
      return List.of();
    }
    boolean isHeavy = heat.weightOfOneRead() > HEAVY;
    if (!isHeavy && (edge.equals(context.name()) || chosen.containsKey(edge))) {
      return List.of(edge);
    }
    List<String> hosts = new ArrayList<>(chosen.keySet());
    if (hosts.size() < FEW_HOSTS) {
      hosts.add("");
    }
    return hosts;
  }

  private void tell(String edge, List<String> hosts) {
    long now = context.loop().nanoTime();
    Told last = told.getOrDefault(edge, new Told(List.of(), now));
    boolean isDue = !hosts.isEmpty() && now - last.nanos >= ReadCalls.PLAN_RENEWAL.toNanos();
    if (isDue || !hosts.equals(last.hosts)) {
      told.put(edge, new Told(hosts, now));
      ReadPlan plan = ReadPlan.newBuilder().setDatabaseId(databaseId).addAllHosts(hosts).build();
      context.network().send(edge, ReadCalls.PLAN, plan);
    }
  }
}
