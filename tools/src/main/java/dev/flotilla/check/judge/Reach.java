package dev.flotilla.check.judge;

import dev.flotilla.check.history.Fault;
import dev.flotilla.check.history.Operation;
import dev.flotilla.check.history.Operation.Edit;
import dev.flotilla.check.history.Operation.Listing;
import dev.flotilla.check.history.Operation.Location;
import dev.flotilla.check.history.Operation.Lookup;
import dev.flotilla.check.history.Operation.Move;
import dev.flotilla.check.history.Operation.Name;
import dev.flotilla.check.history.Operation.StatusReading;
import dev.flotilla.check.history.Operation.Transaction;
import dev.flotilla.check.history.Operation.View;
import dev.flotilla.check.history.RecordedCall;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Which calls the fault of one node can touch: those at its edge, and those that may need a shard
 * while it leads that. Where the record cannot tell, it can touch all.
 */
final class Reach {
  /** Readings by their start. One client makes them, so each ends before the next. */
  private static final class Series<T extends Operation.Call> {
    private final NavigableMap<Long, T> readings = new TreeMap<>();

    void add(T reading) {
      if (reading.exchange().ok()) {
        readings.put(reading.exchange().start(), reading);
      }
    }

    /** From the last before {@code from} to the first after {@code to}, or none without those. */
    List<T> around(long from, long to) {
      var first = readings.lowerEntry(from);
      if (first != null && first.getValue().exchange().end() >= from) {
        first = readings.lowerEntry(first.getKey());
      }
      Long last = readings.higherKey(to);
      return first == null || last == null
          ? List.of()
          : List.copyOf(readings.subMap(first.getKey(), true, last, true).values());
    }
  }

  private final List<Fault> faults;
  private final Series<StatusReading> statuses = new Series<>();
  private final Map<Name, Series<Location>> locations = new HashMap<>();
  private final Map<Name, NavigableMap<Long, Move>> moves = new HashMap<>();

  Reach(
      List<Fault> faults,
      List<StatusReading> statuses,
      List<Location> locations,
      List<Move> moves) {
    this.faults = faults.stream().filter(FaultTimeline::touchesSites).toList();
    statuses.forEach(this.statuses::add);
    for (Location location : locations) {
      this.locations.computeIfAbsent(location.name(), _ -> new Series<>()).add(location);
    }
    for (Move move : moves) {
      this.moves
          .computeIfAbsent(move.name(), _ -> new TreeMap<>())
          .put(move.exchange().start(), move);
    }
  }

  /** Whether one node at most was unwell during the call, and had no part in serving it. */
  boolean spares(Operation operation, RecordedCall call) {
    List<Fault> unwell =
        faults.stream()
            .filter(
                it -> it.start() <= call.end() && call.start() <= it.end() + FaultTimeline.RECOVERY)
            .toList();
    return unwell.stream().map(Fault::nodes).distinct().count() <= 1
        && unwell.stream().allMatch(fault -> spares(fault, operation, call));
  }

  private boolean spares(Fault fault, Operation operation, RecordedCall call) {
    if (fault.scope() != Fault.Scope.NODE || fault.nodes().size() != 1) {
      return false;
    }
    Fault.Node node = fault.nodes().getFirst();
    long from = Math.min(fault.start(), call.start());
    List<StatusReading> seen = statuses.around(from, call.end());
    if (call.edge().equals(node.edge()) || seen.isEmpty() || !seen.getFirst().whole()) {
      return false;
    }
    Set<Integer> all = seen.getLast().leaders().keySet();
    Set<Integer> needed =
        switch (operation) {
          case Transaction query -> shardsOf(query.name(), from, call.end()).orElse(all);
          case Lookup lookup when lookup.way() != Lookup.Way.QUERY -> Set.of();
          case Listing _, View _, Edit _, StatusReading _ -> Set.of();
          default -> all;
        };
    return needed.stream().noneMatch(shard -> mayHaveLed(node.name(), shard, seen, call.start()));
  }

  /** A leader counts until a status has shown another. */
  private static boolean mayHaveLed(String node, int shard, List<StatusReading> seen, long since) {
    for (StatusReading status : seen.reversed()) {
      String leader = status.leaders().getOrDefault(shard, "");
      if (leader.equals(node) || (!leader.isEmpty() && status.exchange().end() < since)) {
        return leader.equals(node);
      }
    }
    return true;
  }

  /** The shards that the database was on, or was moving to. */
  private Optional<Set<Integer>> shardsOf(Name database, long from, long to) {
    Series<Location> series = locations.get(database);
    List<Location> seen = series == null ? List.of() : series.around(from, to);
    Set<Integer> shards = new HashSet<>();
    seen.forEach(location -> shards.add(location.shard()));
    NavigableMap<Long, Move> ordered = moves.get(database);
    if (ordered != null && !seen.isEmpty()) {
      Collection<Move> meanwhile =
          ordered
              .subMap(seen.getFirst().exchange().start(), seen.getLast().exchange().end())
              .values();
      meanwhile.forEach(move -> shards.add(move.shard()));
    }
    return seen.isEmpty() ? Optional.empty() : Optional.of(shards);
  }
}
