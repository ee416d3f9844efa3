package dev.flotilla.check.judge;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.flotilla.check.history.Exchange;
import dev.flotilla.check.history.Fault;
import dev.flotilla.check.history.Micros;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** When the fleet had an excuse for being slow or unavailable. */
final class Timeline {
  /** How long after a fault's end the fleet must be back to normal. */
  static final long RECOVERY = 10 * Micros.SECOND;

  private final RangeSet<Long> sitesUnwell = TreeRangeSet.create();
  private final RangeSet<Long> centreUnwell = TreeRangeSet.create();
  private final RangeSet<Long> disksFull = TreeRangeSet.create();
  private final RangeSet<Long> clocksWrong = TreeRangeSet.create();
  private final Map<String, RangeSet<Long>> stoppedEdges = new HashMap<>();

  Timeline(List<Fault> faults) {
    for (Fault fault : faults) {
      Range<Long> unwell = Range.closed(fault.start(), fault.end() + RECOVERY);
      switch (fault.scope()) {
        case SITES -> sitesUnwell.add(unwell);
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
  }

  /** Whether the sites were well from {@code before} ahead of the exchange until its end. */
  boolean sitesWell(Exchange exchange, long before) {
    return !sitesUnwell.intersects(Range.closed(exchange.start() - before, exchange.end()));
  }

  boolean sitesWell(Exchange exchange) {
    return sitesWell(exchange, 0);
  }

  boolean centreWell(Exchange exchange, long before) {
    return !centreUnwell.intersects(Range.closed(exchange.start() - before, exchange.end()));
  }

  boolean centreWell(Exchange exchange) {
    return centreWell(exchange, 0);
  }

  /** The first time after {@code time} when the fleet has recovered from everything. */
  long nextWell(long time) {
    RangeSet<Long> unwell = TreeRangeSet.create(sitesUnwell);
    unwell.addAll(centreUnwell);
    Range<Long> spell = unwell.rangeContaining(time);
    return spell == null ? time : spell.upperEndpoint();
  }

  boolean disksHadRoom(Exchange exchange) {
    return !disksFull.intersects(span(exchange));
  }

  boolean clocksRight(long from, long to) {
    return !clocksWrong.intersects(Range.closed(from, to));
  }

  boolean edgeRan(Exchange exchange) {
    RangeSet<Long> stopped = stoppedEdges.get(exchange.edge());
    return stopped == null || !stopped.intersects(span(exchange));
  }

  private static Range<Long> span(Exchange exchange) {
    return Range.closed(exchange.start(), exchange.end());
  }
}
