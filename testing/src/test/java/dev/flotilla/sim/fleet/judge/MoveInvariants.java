package dev.flotilla.sim.fleet.judge;

import static dev.flotilla.sim.fleet.judge.Check.MOVE_KEEPS_HISTORY;
import static dev.flotilla.sim.fleet.judge.Check.ONE_HOME;
import static dev.flotilla.sim.fleet.judge.Check.PROGRESS;

import dev.flotilla.fleet.Role;
import dev.flotilla.pages.DamagedPageException;
import dev.flotilla.pages.PageReader;
import dev.flotilla.pages.Volumes;
import dev.flotilla.raft.StoredReplica;
import dev.flotilla.shard.Shard;
import dev.flotilla.sim.SimNetwork.Message;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.workload.Life;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.MoveEnded;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.move.Departure.Stage;
import dev.flotilla.wire.move.EndMove;
import dev.flotilla.wire.move.Pull;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.raft.Condition;
import dev.flotilla.wire.shard.Follow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Watches moves, each of which is known by its destination. */
public final class MoveInvariants {
  /** Comparing every page of every revision would take most of a run's time. */
  private static final int COMPARED_REVISIONS = 3;

  /** How long the workload's accounts keep their history. */
  private static final Duration KEPT = Duration.ofDays(1);

  private final Fleet fleet;
  private final World world;

  private final Map<Route, Route> sources = new HashMap<>();
  private final Set<Route> open = new LinkedHashSet<>();
  private final Set<Route> arrived = new HashSet<>();
  private final Set<Route> vacated = new HashSet<>();

  public MoveInvariants(Fleet fleet) {
    this.fleet = fleet;
    this.world = fleet.world();
    world.network().observe(this::onMessage);
  }

  /** Call it once the faults and the callers have stopped. */
  public void awaitEnds() {
    long deadline = world.nanos() + Fleet.PATIENCE.toNanos();
    while (!open.isEmpty()) {
      PROGRESS.require(world.nanos() < deadline, "the moves to %s do not end", open);
      world.runFor(Duration.ofMillis(200));
    }
  }

  private void onMessage(Message message) {
    switch (message.body()) {
      case Pull pull -> onStarted(pull.getSource(), pull.getDestination());
      case Follow follow -> follow.getEntriesList().forEach(this::onEntry);
      case EndMove end when end.getObstacle().isEmpty() ->
          onArrived(end.getDatabase().getRoute(), message.from());
      default -> {}
    }
  }

  private void onEntry(Entry entry) {
    if (entry.hasMoveStarted()) {
      onStarted(entry.getMoveStarted().getRoute(), entry.getMoveStarted().getMovingTo());
    } else if (entry.hasMoveEnded()) {
      onEnded(entry.getMoveEnded());
    }
  }

  private void onStarted(Route source, Route destination) {
    if (sources.put(destination, source) == null && !vacated.contains(destination)) {
      open.add(destination);
    }
  }

  private void onEnded(MoveEnded ended) {
    boolean moved = ended.getDatabase().getMoveCalledOff().isEmpty();
    Route destination = moved ? ended.getDatabase().getRoute() : ended.getVacated();
    ONE_HOME.require(moved == arrived.contains(destination), "the target disagrees with %s", ended);
    open.remove(destination);
    if (!moved) {
      vacated.add(destination);
    }
  }

  private void onArrived(Route destination, String node) {
    ONE_HOME.require(!vacated.contains(destination), "%s started, though called off", destination);
    if (arrived.add(destination)) {
      Route source = sources.get(destination);
      Copy there = Copy.on(world.machine(node).disk().copy(), destination);
      boolean frozen = false;
      for (var machine : world.machines()) {
        Copy left = Copy.on(machine.disk().copy(), source);
        if (left.isFrozenFor(destination)) {
          frozen = true;
          if (!fleet.wasDamaged(node) && !fleet.wasDamaged(machine.name())) {
            compare(left, there);
          }
        }
      }
      ONE_HOME.require(frozen || fleet.healthySince() == Life.NEVER, "%s is not frozen", source);
    }
  }

  private void compare(Copy left, Copy there) {
    List<Revision> history = left.history();
    List<Revision> brought = there.history();
    Revision floor = brought.getLast();
    if (hasExpiredSomewhere(floor)) {
      // The target serves, and so expires history, before it reports the arrival.
      history.removeIf(revision -> revision.getVersion() < floor.getVersion());
    }
    MOVE_KEEPS_HISTORY.require(brought.containsAll(history), "%s became %s", history, brought);
    int step = Math.ceilDiv(history.size(), COMPARED_REVISIONS);
    for (int i = 0; i < history.size(); i += step) {
      Revision revision = history.get(i);
      for (int page = 1; page <= revision.getPageCount(); page++) {
        MOVE_KEEPS_HISTORY.require(
            Arrays.equals(left.read(page, revision), there.read(page, revision)),
            "page %s of %s differs at %s",
            page,
            there.route(),
            revision);
      }
    }
  }

  /** Whether some host's clock has shown a time that is a whole period after {@code revision}. */
  private boolean hasExpiredSomewhere(Revision revision) {
    return world.machines().stream()
        .filter(machine -> machine.node().has(Role.HOST))
        .anyMatch(host -> host.highestWallMillis() - revision.getTimeMillis() >= KEPT.toMillis());
  }

  /** What one disk holds of a database. */
  private record Copy(View disk, Route route, ObjectRecord record) {
    static Copy on(View disk, Route route) {
      byte[] key = Shard.key(route.getShard(), 'd').int64(route.getSequence()).bytes();
      ObjectRecord record = Records.get(disk, Space.STATE, key, ObjectRecord.parser());
      return new Copy(disk, route, record == null ? ObjectRecord.getDefaultInstance() : record);
    }

    boolean isFrozenFor(Route destination) {
      var departure = record.getDeparture();
      // A disk that is taking a snapshot in gets the record before the pages.
      return new StoredReplica(disk, route.getShard()).record().getCondition() != Condition.ABSENT
          && departure.getDestination().equals(destination)
          && departure.getStage() == Stage.FROZEN;
    }

    /** Every revision from the floor up, newest first. */
    List<Revision> history() {
      List<Revision> revisions = new ArrayList<>();
      volumes()
          .history(route.getSequence(), record.getVolume())
          .find(Long.MAX_VALUE, Long.MAX_VALUE, revision -> !revisions.add(revision));
      revisions.add(record.getVolume().getFloor());
      return revisions;
    }

    byte[] read(int page, Revision revision) {
      PageReader reader = volumes().reader(route.getSequence(), record.getVolume());
      try {
        return reader.read(page, revision.getVersion()).bytes();
      } catch (DamagedPageException e) {
        return new byte[0];
      }
    }

    private Volumes volumes() {
      return new Volumes(disk, route.getShard());
    }
  }
}
