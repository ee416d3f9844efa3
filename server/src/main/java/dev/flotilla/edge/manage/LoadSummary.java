package dev.flotilla.edge.manage;

import dev.flotilla.wire.status.Load;
import dev.flotilla.wire.status.NodeStatus;
import java.util.Collection;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * The load of one node or of many, over the last two seconds. Lags are the worst, and the rest are
 * sums. The names of the components are the API's field names; {@code Load} says what they mean.
 */
public record LoadSummary(
    double queriesPerSecond,
    double refusedPerSecond,
    double failedPerSecond,
    @Nullable Double p50Millis,
    @Nullable Double p99Millis,
    double managementCallsPerSecond,
    double storeOperationsPerSecond,
    double storeBudgetPerSecond,
    double usageLagMillis,
    double loopLagMillis,
    double busyCores,
    long cores,
    long heapBytes,
    long heapLimitBytes,
    long diskFreeBytes,
    long diskBytes,
    long awakeDatabases,
    long connections,
    long waitingQueries,
    double longestWaitMillis,
    long runningQueries) {

  static LoadSummary of(Collection<NodeStatus> reports) {
    List<Load> loads = reports.stream().map(NodeStatus::getLoad).toList();
    Latencies latencies = new Latencies(loads);
    Double p50 = latencies.millisAt(0.5);
    Double p99 = latencies.millisAt(0.99);
    double waitingMillis =
        reports.stream().mapToDouble(it -> (double) it.getUsageLagMillis()).max().orElse(0);
    return new LoadSummary(
        round(latencies.queriesPerSecond()),
        sum(loads, Load::getRefusedPerSecond),
        sum(loads, Load::getFailedPerSecond),
        p50 == null ? null : round(p50),
        p99 == null ? null : round(p99),
        sum(loads, Load::getManagementCallsPerSecond),
        sum(loads, Load::getStoreOperationsPerSecond),
        max(loads, Load::getStoreBudgetPerSecond),
        Math.max(waitingMillis, max(loads, Load::getUsageDelayMillis)),
        max(loads, Load::getLoopLagMillis),
        sum(loads, Load::getBusyCores),
        loads.stream().mapToLong(Load::getCores).sum(),
        loads.stream().mapToLong(Load::getHeapBytes).sum(),
        loads.stream().mapToLong(Load::getHeapLimitBytes).sum(),
        loads.stream().mapToLong(Load::getDiskFreeBytes).sum(),
        loads.stream().mapToLong(Load::getDiskBytes).sum(),
        loads.stream().mapToLong(Load::getAwakeDatabases).sum(),
        loads.stream().mapToLong(Load::getConnections).sum(),
        loads.stream()
            .flatMap(it -> it.getWaits().getWaitingByAgeList().stream())
            .mapToLong(Integer::longValue)
            .sum(),
        max(loads, it -> it.getWaits().getOldestMillis()),
        loads.stream().mapToLong(Load::getRunningQueries).sum());
  }

  private static double sum(List<Load> loads, ToDoubleFunction<Load> part) {
    return round(loads.stream().mapToDouble(part).sum());
  }

  private static double max(List<Load> loads, ToDoubleFunction<Load> part) {
    return round(loads.stream().mapToDouble(part).max().orElse(0));
  }

  private static double round(double value) {
    return Math.round(value * 100) / 100.0;
  }
}
