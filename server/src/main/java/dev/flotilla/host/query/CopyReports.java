package dev.flotilla.host.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.host.leader.LocalLeaders;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.read.HotDatabases;
import dev.flotilla.host.region.FarReads;
import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.host.usage.Billing;
import dev.flotilla.host.usage.Origins;
import dev.flotilla.host.usage.SlowStatements;
import dev.flotilla.limits.Served;
import dev.flotilla.object.port.Insights;
import dev.flotilla.protocol.ReadCalls;
import dev.flotilla.shard.Forwarding;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.read.ReadReport;
import dev.flotilla.wire.usage.Excess;
import java.util.Optional;

/** Counts the reads that copies have served like the leader's own. */
record CopyReports(
    ShardLeader leader,
    HotDatabases hot,
    FarReads farReads,
    Origins origins,
    Billing billing,
    SlowStatements slowStatements,
    Insights insights) {
  static void serve(Network network, LocalLeaders<CopyReports> reports) {
    network.serve(
        ReadCalls.REPORT,
        (from, report) ->
            reports.afterCutOver(
                report.getDatabase().getRoute(), it -> completedFuture(it.count(from, report))));
  }

  /** Gives how the database stands against its quota. It may have been deleted since the reads. */
  private Excess count(String copy, ReadReport report) {
    Database database = report.getDatabase();
    Route route = database.getRoute();
    Optional<ObjectRecord> record = leader.state().records.find(route);
    Optional<Route> destination =
        record
            .filter(ObjectRecords::isFrozen)
            .map(frozen -> frozen.getDeparture().getDestination())
            .or(() -> hot.movedTo(route.getSequence()));
    if (destination.isPresent()) {
      throw Forwarding.to(destination.get());
    }
    hot.onReport(copy, report);
    insights.onCopy(route.getId(), copy);
    farReads.onReport(route, report.getArrivedMap());
    // The reads of an outpost would gain nothing if the database moved toward them.
    if (hot.isNear(copy)) {
      report
          .getArrivedMap()
          .forEach((edge, count) -> origins.onQueries(route.getSequence(), edge, count));
    }
    billing.countOfCopy(database, Served.in(report.getServed()));
    for (ReadReport.Slow slow : report.getSlowList()) {
      slowStatements.add(database, slow.getSql(), slow.getNanos(), slow.getRowsRead());
    }
    return record.map(billing.quotas::of).orElse(Excess.getDefaultInstance());
  }
}
