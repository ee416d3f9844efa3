package dev.flotilla.host.read;

import static java.util.Comparator.comparing;

import com.google.common.collect.Iterables;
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
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Chooses the hosts that serve one database's reads, and tells its edges. Each host costs the
 * leader read-index requests, so a database gets only as many as its load fills. They are all in
 * the leader's region. That keeps a pinned database's pages there, and a copy farther away would be
 * no quicker.
 */
final class Planner {
  /**
   * With more hosts than this, the leader has enough to do with its own edge and the copies'
   * requests.
   */
  private static final int FEW_HOSTS = 3;

  private static final int MAX_HOSTS = 32;

  /** An edge with this share of a hot database's least load keeps its reads on its own node. */
  private static final double BUSY_EDGE = 0.25;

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
  private final Consumer<String> onChosen;

  /** The hosts besides the leader, each with its silent windows. */
  private final Map<String, Integer> chosen = new TreeMap<>();

  /** With when each was found silent. */
  private final Map<String, Long> benched = new HashMap<>();

  private final Map<String, Told> told = new HashMap<>();

  /** The hosts that take turns at the reads which do not stay on their edge's node. */
  private List<String> dealt = List.of();

  private boolean isHot;

  /** {@code onChosen} hears of a new host before any edge does. */
  Planner(
      NodeContext context,
      String databaseId,
      Heat heat,
      double hotPerSecond,
      Consumer<String> onChosen) {
    this.onChosen = onChosen;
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
    choose(isHot ? load : 0);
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

  /**
   * A copy with few reads sends the leader a request for each, which costs the leader as much as
   * the read would. So the reads of all other edges go to no more hosts than they fill.
   */
  private void choose(double load) {
    double allReads = heat.byEdge.sum();
    ToDoubleFunction<String> loadOf =
        edge -> allReads == 0 ? 0 : load * heat.byEdge.of(edge) / allReads;
    Predicate<String> isBusy =
        edge ->
            !isHeavy()
                && loadOf.applyAsDouble(edge)
                    >= (chosen.containsKey(edge) ? BUSY_EDGE / 2 : BUSY_EDGE);
    List<String> candidates = load == 0 ? List.of() : candidates();
    List<String> busy = candidates.stream().filter(isBusy).limit(MAX_HOSTS - 1).toList();
    double rest =
        load
            - busy.stream().mapToDouble(loadOf).sum()
            - (isHeavy() ? 0 : loadOf.applyAsDouble(context.name()));
    List<String> spare =
        candidates.stream()
            .filter(isBusy.negate())
            .limit(Math.clamp(Math.round(rest), 0, MAX_HOSTS - 1 - busy.size()))
            .toList();
    chosen.keySet().removeIf(host -> !busy.contains(host) && !spare.contains(host));
    for (String host : Iterables.concat(busy, spare)) {
      if (chosen.putIfAbsent(host, 0) == null) {
        onChosen.accept(host);
      }
    }
    dealt = spare;
    if (spare.size() < Math.round(rest)) {
      dealt = new ArrayList<>(chosen.keySet());
    }
    if (!dealt.isEmpty() && chosen.size() < FEW_HOSTS) {
      dealt = Stream.concat(dealt.stream(), Stream.of("")).toList();
    }
  }

  /** The hosts that may have a copy. Those that have one come first. */
  private List<String> candidates() {
    return context.topology().active(Role.HOST).stream()
        .filter(host -> !host.isFarFrom(context.self()))
        .map(Topology.Node::name)
        .filter(host -> !host.equals(context.name()) && !benched.containsKey(host))
        .sorted(comparing((String host) -> !chosen.containsKey(host)).thenComparingInt(this::lot))
        .toList();
  }

  private boolean isHeavy() {
    return heat.weightOfOneRead() > HEAVY;
  }

  /** Each database draws other hosts. */
  private int lot(String host) {
    return Hashing.murmur3_32_fixed().hashUnencodedChars(databaseId + host).asInt();
  }

  private List<String> hostsFor(String edge) {
    if (!isHot) {
      return List.of();
    }
    boolean servesItself = edge.equals(context.name()) || chosen.containsKey(edge);
    return servesItself && !isHeavy() ? List.of(edge) : dealt;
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
