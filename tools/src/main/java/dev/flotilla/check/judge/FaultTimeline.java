package dev.flotilla.check.judge;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.flotilla.check.history.Fault;
import dev.flotilla.check.history.Micros;
import dev.flotilla.check.history.Operation;
import dev.flotilla.check.history.Operation.Chore;
import dev.flotilla.check.history.Operation.Create;
import dev.flotilla.check.history.Operation.LimitProbe;
import dev.flotilla.check.history.Operation.Move;
import dev.flotilla.check.history.Operation.Overwrite;
import dev.flotilla.check.history.Operation.QuotaWrite;
import dev.flotilla.check.history.Operation.RefusedRestore;
import dev.flotilla.check.history.Operation.Setting;
import dev.flotilla.check.history.Operation.SettingProbe;
import dev.flotilla.check.history.Operation.StatusReading;
import dev.flotilla.check.history.Operation.Transaction;
import dev.flotilla.check.history.RecordedCall;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** When the fleet had an excuse for being slow or unavailable. */
final class FaultTimeline {
  /** How long after a fault's end the fleet must be back to normal. */
  static final long RECOVERY = 10 * Micros.SECOND;

  private final RangeSet<Long> sitesUnwell = TreeRangeSet.create();
  private final List<Fault> faults;

  /** More than one site was broken, so a shard may have lacked a majority. */
  private final RangeSet<Long> usagePathCut = TreeRangeSet.create();

  /** By edge, when it was in a site that was broken as a whole. */
  private final Map<String, RangeSet<Long>> edgesCut = new HashMap<>();

  private final RangeSet<Long> centreUnwell = TreeRangeSet.create();
  private final RangeSet<Long> disksFull = TreeRangeSet.create();
  private final RangeSet<Long> clocksWrong = TreeRangeSet.create();
  private final Map<String, RangeSet<Long>> stoppedEdges = new HashMap<>();

  FaultTimeline(List<Fault> faults, List<StatusReading> statuses) {
    this.faults = faults;
    for (Fault fault : faults) {
      Range<Long> unwell = Range.closed(fault.start(), fault.end() + RECOVERY);
      switch (fault.scope()) {
        case SITES, NODE -> sitesUnwell.add(unwell);
        case CENTRE -> centreUnwell.add(unwell);
        case ROOM -> disksFull.add(unwell);
        case CLOCK -> clocksWrong.add(Range.closed(fault.start(), fault.end()));
      }
      for (String edge : fault.stoppedEdges()) {
        stoppedEdges
            .computeIfAbsent(edge, _ -> TreeRangeSet.create())
            .add(Range.closed(fault.start(), fault.end()));
      }
    }
    findCuts(statuses);
  }

  /** A shard has one member in a site, so it takes faults in two to cut the path for all. */
  private void findCuts(List<StatusReading> statuses) {
    Map<Fault, Range<Long>> earlier = new HashMap<>();
    for (Fault fault : faults) {
      if (!touchesSites(fault)) {
        continue;
      }
      Range<Long> broken = Range.closed(fault.start(), healed(fault, statuses));
      if (fault.scope() == Fault.Scope.SITES) {
        if (!areInOneSite(fault, fault)) {
          usagePathCut.add(broken);
        }
        fault
            .nodes()
            .forEach(node ->
                edgesCut.computeIfAbsent(node.edge(), _ -> TreeRangeSet.create()).add(broken));
      }
      earlier.forEach((other, its) -> {
        if (its.isConnected(broken) && !areInOneSite(fault, other)) {
          usagePathCut.add(its.intersection(broken));
        }
      });
      earlier.put(fault, broken);
    }
  }

  /** A node that listens again has yet to take part in its shards. */
  private static long healed(Fault fault, List<StatusReading> statuses) {
    return statuses.stream()
        .filter(status -> status.exchange().start() > fault.end() && status.whole())
        .mapToLong(status -> status.exchange().end())
        .reduce(fault.end() + RECOVERY, Math::min);
  }

  private static boolean areInOneSite(Fault one, Fault other) {
    return !one.nodes().isEmpty()
        && !other.nodes().isEmpty()
        && Stream.concat(one.nodes().stream(), other.nodes().stream())
                .map(Fault.Node::site)
                .distinct()
                .count()
            == 1;
  }

  static boolean touchesSites(Fault fault) {
    return fault.scope() == Fault.Scope.NODE || fault.scope() == Fault.Scope.SITES;
  }

  /** Whether the sites were well from {@code before} ahead of the exchange until its end. */
  boolean sitesWell(RecordedCall exchange, long before) {
    return !sitesUnwell.intersects(Range.closed(exchange.start() - before, exchange.end()));
  }

  /** Whether usage could travel, from {@code before} ahead of the exchange until its end. */
  boolean usagePathWell(RecordedCall exchange, long before) {
    Range<Long> span = Range.closed(exchange.start() - before, exchange.end());
    RangeSet<Long> edgeCut = edgesCut.get(exchange.edge());
    return !usagePathCut.intersects(span) && (edgeCut == null || !edgeCut.intersects(span));
  }

  List<Fault> nodeFaults() {
    return faults.stream().filter(fault -> fault.scope() == Fault.Scope.NODE).toList();
  }

  /** Whether nothing else but clocks was broken, from {@code since} until the fault's end. */
  boolean isOnlyFault(Fault fault, long since) {
    return faults.stream()
        .filter(other -> !other.equals(fault) && other.scope() != Fault.Scope.CLOCK)
        .noneMatch(other -> other.start() <= fault.end() && other.end() >= since);
  }

  boolean sitesWell(RecordedCall exchange) {
    return sitesWell(exchange, 0);
  }

  boolean centreWell(RecordedCall exchange, long before) {
    return !centreUnwell.intersects(Range.closed(exchange.start() - before, exchange.end()));
  }

  boolean centreWell(RecordedCall exchange) {
    return centreWell(exchange, 0);
  }

  /** The first time after {@code time} when the fleet has recovered from everything. */
  long nextWell(long time) {
    RangeSet<Long> unwell = TreeRangeSet.create(sitesUnwell);
    unwell.addAll(centreUnwell);
    Range<Long> spell = unwell.rangeContaining(time);
    return spell == null ? time : spell.upperEndpoint();
  }

  boolean disksHadRoom(RecordedCall exchange) {
    return !disksFull.intersects(span(exchange));
  }

  /** Whether full disks excuse a refusal. They excuse none of a read or a delete. */
  boolean lackedRoom(Operation operation, RecordedCall exchange) {
    return !disksHadRoom(exchange) && mayGrow(operation);
  }

  private static boolean mayGrow(Operation operation) {
    return switch (operation) {
      case Transaction transaction -> !transaction.appends().isEmpty();
      case LimitProbe probe ->
          switch (probe.action()) {
            case FILL, GROW, GROW_BY_DELETE -> true;
            case FREE, SHRINK, READ -> false;
          };
      case SettingProbe probe -> probe.setting() != Setting.BLOCK_READS && !probe.deletes();
      case Create _, Overwrite _, QuotaWrite _, Chore _, Move _, RefusedRestore _ -> true;
      default -> false;
    };
  }

  boolean clocksRight(long from, long to) {
    return !clocksWrong.intersects(Range.closed(from, to));
  }

  boolean edgeRan(RecordedCall exchange) {
    RangeSet<Long> stopped = stoppedEdges.get(exchange.edge());
    return stopped == null || !stopped.intersects(span(exchange));
  }

  private static Range<Long> span(RecordedCall exchange) {
    return Range.closed(exchange.start(), exchange.end());
  }
}
