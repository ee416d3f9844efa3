package dev.flotilla.edge.query;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.ReadCalls;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.read.ReadPlan;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Where the leaders of hot databases want this edge to send their reads. A plan that is wrong or
 * old costs time, and never an answer. It belongs to the node's loop.
 */
final class ReadPlans {

  private record Plan(
      List<String> hosts, boolean isRegional, long receivedNanos, AtomicInteger turns) {
    boolean hasExpired(long nowNanos) {
      Duration renewal = isRegional ? ReadCalls.REGIONAL_PLAN_RENEWAL : ReadCalls.PLAN_RENEWAL;
      return nowNanos - receivedNanos > renewal.toNanos() * 5 / 2;
    }
  }

  private final NodeContext context;

  /** By the database's id. */
  private final Map<String, Plan> plans = new ConcurrentHashMap<>();

  private boolean sweeping;

  ReadPlans(NodeContext context) {
    this.context = context;
    context.network().listen(ReadCalls.PLAN, (_, plan) -> take(plan));
  }

  /**
   * The host for a database's next read. Empty if it goes to the leader, as most do. Any thread may
   * ask.
   */
  String choose(Route route) {
    Plan plan = plans.get(route.getId());
    if (plan == null) {
      return "";
    }
    int count = plan.hosts.size();
    return plan.hosts.get(Integer.remainderUnsigned(plan.turns.getAndIncrement(), count));
  }

  private void take(ReadPlan plan) {
    Plan last = plans.get(plan.getDatabaseId());
    if (last != null && last.isRegional && !plan.getIsRegional()) {
      return;
    }
    List<String> hosts = List.copyOf(plan.getHostsList());
    if (hosts.isEmpty()) {
      plans.remove(plan.getDatabaseId());
      return;
    }
    plans.put(
        plan.getDatabaseId(),
        new Plan(
            hosts,
            plan.getIsRegional(),
            context.loop().nanoTime(),
            new AtomicInteger(context.random().nextInt())));
    sweepLater();
  }

  private void sweepLater() {
    if (!sweeping && !plans.isEmpty()) {
      sweeping = true;
      context.loop().schedule(ReadCalls.PLAN_RENEWAL, this::sweep);
    }
  }

  private void sweep() {
    long now = context.loop().nanoTime();
    plans.values().removeIf(plan -> plan.hasExpired(now));
    sweeping = false;
    sweepLater();
  }
}
