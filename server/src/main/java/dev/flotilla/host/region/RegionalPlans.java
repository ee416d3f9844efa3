package dev.flotilla.host.region;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.protocol.ReadCalls;
import dev.flotilla.wire.host.OutpostRecord;
import dev.flotilla.wire.read.ReadPlan;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Tells the edges of an outpost's region which hosts serve. */
final class RegionalPlans {
  private final NodeContext context;
  private final OutpostRecord outpost;

  /** Since the last tick, they have sent the leader a read. They may have restarted. */
  private final Set<String> strayEdges = new TreeSet<>();

  private List<String> hosts = List.of();
  private long toldNanos;

  RegionalPlans(NodeContext context, OutpostRecord outpost) {
    this.context = context;
    this.outpost = outpost;
  }

  void onStrayRead(String edge) {
    if (!hosts.isEmpty() && strayEdges.add(edge)) {
      tell(edge);
    }
  }

  void setHosts(List<String> serving) {
    if (!serving.equals(hosts)) {
      hosts = serving;
      tellAll();
    }
  }

  /** The edges may have an earlier leader's plan. */
  void end() {
    hosts = List.of();
    tellAll();
  }

  void tick() {
    strayEdges.clear();
    if (!hosts.isEmpty()
        && context.loop().nanoTime() - toldNanos >= ReadCalls.REGIONAL_PLAN_RENEWAL.toNanos()) {
      tellAll();
    }
  }

  private void tellAll() {
    toldNanos = context.loop().nanoTime();
    context.topology().with(Role.EDGE).stream()
        .filter(edge -> edge.region().equals(outpost.getRegion()))
        .forEach(edge -> tell(edge.name()));
  }

  private void tell(String edge) {
    List<String> atSite =
        hosts.stream().filter(host -> context.topology().sharesSite(host, edge)).toList();
    ReadPlan plan =
        ReadPlan.newBuilder()
            .setDatabaseId(outpost.getRoute().getId())
            .addAllHosts(hosts.contains(edge) ? List.of(edge) : atSite.isEmpty() ? hosts : atSite)
            .setIsRegional(true)
            .build();
    context.network().send(edge, ReadCalls.PLAN, plan);
  }
}
