package dev.flotilla.sim.fleet;

import static dev.flotilla.sim.fleet.Check.CREATED_IS_FOUND;

import dev.flotilla.wire.catalog.Database;
import java.time.Duration;
import java.util.List;

/**
 * An override may mark a create that its shard never had as lost, and the runbook then has the
 * operator delete it. No caller may have had that create, or a query on it, acknowledged.
 */
record LostCreates(Fleet fleet, Management management, Transactions transactions) {
  private static final Duration DELAY = Duration.ofSeconds(3);

  /** Looks at the status once, soon after an override. The fleet gets no more time for it. */
  void watch(List<Tenant> tenants) {
    fleet
        .world()
        .after(
            DELAY,
            () -> {
              if (fleet.reports().values().stream()
                  .flatMap(report -> report.getStuckList().stream())
                  .anyMatch(line -> line.contains("has lost the data of"))) {
                tenants.forEach(this::deleteLost);
              }
            });
  }

  private void deleteLost(Tenant tenant) {
    management
        .list(fleet.anyEdge(), tenant)
        .thenAccept(page -> {
          if (page.ok()) {
            page.value()
                .getDatabasesList()
                .forEach(it -> deleteIfLost(tenant.name(it.getName()), it));
          }
        });
  }

  private void deleteIfLost(Name name, Database listed) {
    transactions
        .read(fleet.anyEdge(), Target.byName(name))
        .thenApply(Ran::reply)
        .thenAccept(reply -> {
          if (!reply.ok() && reply.failure().getMessage().contains("has lost its data")) {
            Life life = name.life(listed.getRoute().getId());
            CREATED_IS_FOUND.require(
                life.existedBy == Life.NEVER, "%s, but %s existed", reply, life);
            insist(name, name.beginDelete(fleet.world().nanos()));
          }
        });
  }

  private void insist(Name name, Name.Change delete) {
    management
        .delete(fleet.anyEdge(), name, delete)
        .thenAccept(reply -> {
          if (!reply.ok()) {
            fleet.world().after(DELAY, () -> insist(name, delete));
          }
        });
  }
}
