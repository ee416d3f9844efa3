package dev.flotilla.host;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import dev.flotilla.protocol.MoveCalls;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.MoveEnded;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.move.Depart;
import dev.flotilla.wire.move.Departure;
import dev.flotilla.wire.move.Departure.Stage;
import dev.flotilla.wire.move.EndMove;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The sequencer's steps in a move, for a test to take one at a time. */
public final class MoveRig {
  private final HostRig rig;

  /** The target's latest report, by destination. */
  private final Map<Route, EndMove> reports = new HashMap<>();

  public MoveRig(HostRig rig) {
    this.rig = rig;
    rig.world
        .context("test")
        .network()
        .serve(
            MoveCalls.END,
            (_, report) -> {
              reports.put(report.getDatabase().getRoute(), report);
              return completedFuture(Empty.getDefaultInstance());
            });
  }

  public Database move(Database database, int shard) {
    Database moving = start(database, shard);
    awaitArrival(moving);
    return conclude(moving);
  }

  public Database start(Database database, int shard) {
    Route.Builder destination =
        database.getRoute().toBuilder().setShard(shard).setSequence(rig.nextSequence());
    Database moving = database.toBuilder().setMovingTo(destination).build();
    rig.feed(shard, Entry.newBuilder().setMoveStarted(moving));
    return moving;
  }

  public EndMove awaitReport(Database moving) {
    rig.world.runUntil(() -> reports.containsKey(moving.getMovingTo()), Duration.ofMinutes(2));
    return reports.remove(moving.getMovingTo());
  }

  public void awaitArrival(Database moving) {
    assertThat(awaitReport(moving).getObstacle()).isEmpty();
  }

  public Stage bar(Database moving) {
    return rig.world.await(tryToBar(moving)).getStage();
  }

  public CompletableFuture<Departure> tryToBar(Database moving) {
    var barred = Departure.newBuilder().setDestination(moving.getMovingTo()).setStage(Stage.BARRED);
    Depart bar = Depart.newBuilder().setSource(moving.getRoute()).setDeparture(barred).build();
    return rig.call(moving.getRoute().getShard(), MoveCalls.BAR, bar);
  }

  public Database conclude(Database moving) {
    return end(moving, moving.getMovingTo(), moving.getRoute());
  }

  public void abandon(Database moving) {
    end(moving, moving.getRoute(), moving.getMovingTo());
  }

  private Database end(Database moving, Route kept, Route vacated) {
    Database database = moving.toBuilder().setRoute(kept).clearMovingTo().build();
    var ended = MoveEnded.newBuilder().setDatabase(database).setVacated(vacated);
    rig.feed(vacated.getShard(), Entry.newBuilder().setMoveEnded(ended));
    rig.feed(kept.getShard(), Entry.newBuilder().setDatabaseChanged(database));
    return database;
  }
}
