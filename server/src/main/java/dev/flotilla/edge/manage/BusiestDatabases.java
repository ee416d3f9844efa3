package dev.flotilla.edge.manage;

import static java.util.Comparator.comparingDouble;

import com.google.common.collect.Comparators;
import dev.flotilla.limits.Tenant;
import dev.flotilla.wire.status.BusyDatabase;
import dev.flotilla.wire.status.DatabaseWaits;
import dev.flotilla.wire.status.NodeStatus;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** Joins what leaders know of their databases' work with what edges know of their waits. */
public record BusiestDatabases(List<Row> byRequests, List<Row> byCpu) {
  static final int LISTED = 10;

  /** {@code waits} is empty if no edge has the database in its sample. */
  public record Row(BusyDatabase database, String leader, DatabaseWaits waits) {}

  static BusiestDatabases of(Map<String, NodeStatus> reports) {
    WaitTally waits =
        WaitTally.of(reports.values().stream().map(it -> it.getLoad().getWaits()).toList());
    List<Row> all =
        reports.entrySet().stream()
            .flatMap(node ->
                node.getValue().getBusiestList().stream()
                    .map(it ->
                        new Row(
                            it,
                            node.getKey(),
                            waits.ofDatabase(new Tenant(it.getAccount(), it.getName())))))
            .toList();
    return new BusiestDatabases(
        first(all, BusyDatabase::getRequestsPerSecond), first(all, BusyDatabase::getBusyCores));
  }

  private static List<Row> first(List<Row> rows, ToDoubleFunction<BusyDatabase> measure) {
    ToDoubleFunction<Row> ofRow = row -> measure.applyAsDouble(row.database());
    return rows.stream()
        .filter(row -> ofRow.applyAsDouble(row) > 0)
        .collect(Comparators.greatest(LISTED, comparingDouble(ofRow)));
  }
}
