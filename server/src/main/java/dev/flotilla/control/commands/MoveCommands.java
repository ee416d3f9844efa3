package dev.flotilla.control.commands;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import dev.flotilla.catalog.CatalogMap;
import dev.flotilla.catalog.CatalogSnapshot;
import dev.flotilla.catalog.Changes;
import dev.flotilla.control.placement.Pins;
import dev.flotilla.control.sequencer.AdmittedCall;
import dev.flotilla.control.sequencer.Epoch;
import dev.flotilla.control.sequencer.Sequencer;
import dev.flotilla.fleet.Shards;
import dev.flotilla.protocol.MoveCalls;
import dev.flotilla.protocol.OrderReceiver.Validity;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.catalog.MoveEnded;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.catalog.Seed;
import dev.flotilla.wire.move.Depart;
import dev.flotilla.wire.move.Departure;
import dev.flotilla.wire.move.Departure.Stage;
import dev.flotilla.wire.move.EndMove;
import dev.flotilla.wire.move.MoveDatabase;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts moves, and records how the shards ended them. A move is three entries:
 *
 * <pre>
 * move_started       to the target, which it joins as by a create
 * move_ended         to the shard that is left without the database, as by a delete
 * database_changed   to the shard that has it; it makes the other shard's entries obsolete
 * </pre>
 *
 * <p>Nothing else is decided about a database between the first and the last. A delete or a change
 * ends the move first, so it has only one shard to reach, and the other can never answer.
 */
public final class MoveCommands {
  private static final Logger LOG = LoggerFactory.getLogger(MoveCommands.class);

  private static final Duration BAR_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration BAR_PAUSE = Duration.ofMillis(200);

  private final Epoch epoch;
  private final CatalogMap map;
  private final Sequencer sequencer;
  private final Pins pins;

  /** The moves that are being called off, by the sequence number of their start. */
  private final Map<Long, CompletableFuture<Void>> ending = new HashMap<>();

  public MoveCommands(Epoch epoch, Sequencer sequencer, Pins pins) {
    this.pins = pins;
    this.epoch = epoch;
    this.map = epoch.log.map();
    this.sequencer = sequencer;
  }

  /** Whether a database's last entry leaves it in the middle of a move. */
  static boolean isOpen(Entry latest) {
    return latest.hasMoveStarted() || latest.hasMoveEnded();
  }

  /** Completes once the target has the order. The shards then need no more central help. */
  public CompletableFuture<Database> move(long account, String name, int shard) {
    MoveDatabase order =
        MoveDatabase.newBuilder().setAccount(account).setName(name).setShard(shard).build();
    AdmittedCall<Database> request = new AdmittedCall<>(epoch, sequencer, Validity.UNLIMITED);
    request.decide(() -> {
      sequencer.checkAvailable();
      start(request, order);
    });
    return request.answer();
  }

  public void start(AdmittedCall<Database> request, MoveDatabase order) {
    Entry latest = map.database(order.getAccount(), order.getName());
    if (latest == null || !Changes.isLiveDatabase(latest)) {
      request.refuse(latest, DatabaseCommands.noSuchDatabase(order.getName()));
      return;
    }
    Database database = Changes.database(latest);
    CompletableFuture<Void> ready =
        latest.hasMoveEnded() ? end(latest, "") : sequencer.settling(latest);
    if (latest.hasMoveEnded() || !ready.isDone()) {
      request.decideAfter(ready, () -> start(request, order));
    } else if (order.getShard() == finalRouteOf(database).getShard()) {
      request.answer().complete(database);
    } else if (latest.hasMoveStarted()) {
      int shard = database.getMovingTo().getShard();
      request.refuse(latest, Code.CONFLICT.because("it is already moving to shard " + shard));
    } else {
      check(database, order.getShard());
      begin(request, latest, order.getShard());
    }
  }

  public void watch(AdmittedCall<Database> request, MoveDatabase about) {
    Entry latest = map.database(about.getAccount(), about.getName());
    if (latest == null || !Changes.isLiveDatabase(latest)) {
      request.refuse(latest, DatabaseCommands.noSuchDatabase(about.getName()));
    } else {
      sequencer
          .confirmLeadership()
          .thenRun(() -> request.answer().complete(Changes.database(latest)));
    }
  }

  /** Hears from a target. A late or repeated report changes nothing. */
  public CompletableFuture<Empty> onReport(EndMove report) {
    sequencer.checkAvailable();
    Database database = report.getDatabase();
    Entry latest = map.database(database.getAccount(), database.getName());
    if (latest != null && latest.hasMoveEnded()) {
      conclude(latest);
    } else if (latest != null
        && latest.getMoveStarted().getMovingTo().equals(database.getRoute())) {
      if (report.getObstacle().isEmpty()) {
        record(latest, "");
      } else {
        end(latest, report.getObstacle());
      }
    }
    return completedFuture(Empty.getDefaultInstance());
  }

  /**
   * Calls an open move off, unless the source has frozen the database, in which case the target is
   * about to report. It completes once the move's last entry is appended, and never fails.
   */
  CompletableFuture<Void> end(Entry latest, String reason) {
    if (latest.hasMoveEnded()) {
      conclude(latest);
      return completedFuture(null);
    }
    CompletableFuture<Void> ended = ending.get(latest.getSequence());
    if (ended == null) {
      ended = new CompletableFuture<>();
      ending.put(latest.getSequence(), ended);
      bar(latest, reason);
    }
    return ended;
  }

  /** Ends the open moves to a shard that has been founded anew, which will never report them. */
  public void endAllTo(int shard) {
    CatalogSnapshot snapshot = epoch.log.snapshot();
    epoch.after(
        epoch.context.offload(() -> {
          try (snapshot) {
            return snapshot.entriesOf(shard).stream().filter(Entry::hasMoveStarted).toList();
          }
        }),
        starts -> {
          for (Entry start : starts) {
            Database moving = start.getMoveStarted();
            Entry latest = map.database(moving.getAccount(), moving.getName());
            if (latest != null && latest.getSequence() == start.getSequence()) {
              end(latest, "the shard that it was moving to lost every copy");
            }
          }
        });
  }

  /**
   * A branch's source may have left the seed's shard since the edge asked it. It took its history.
   */
  Seed followed(long account, Seed seed) {
    Seed.Builder followed = seed.toBuilder().clearSourceId();
    Entry latest = seed.getSourceId().isEmpty() ? null : map.database(account, seed.getParent());
    if (latest != null && Changes.isLiveDatabase(latest)) {
      Route now = Changes.database(latest).getRoute();
      if (now.getId().equals(seed.getSourceId()) && now.getSequence() > seed.getLayer()) {
        followed.setShard(now.getShard()).setLayer(now.getSequence());
      }
    }
    return followed.build();
  }

  private void check(Database database, int shard) {
    Entry placed = map.placementEntries().get(shard);
    if (placed == null || Shards.isLedger(shard)) {
      throw Code.BAD_REQUEST.because("there is no data shard " + shard);
    }
    Group group = map.accounts().group(database.getAccount(), database.getGroup());
    String site = group == null ? "" : group.getLocation();
    if (!site.isEmpty() && !pins.shardsFor(site).contains(shard)) {
      throw Code.BAD_REQUEST.because(
          "its group is pinned to %s, which is not the home of shard %s, or the shard has a replica outside that region"
              .formatted(site, shard));
    }
    int source = database.getRoute().getShard();
    if (sequencer.shardFeeder().isStuck(source)) {
      throw Code.UNAVAILABLE.because("shard " + source + " has no leader");
    }
  }

  private void begin(AdmittedCall<Database> request, Entry latest, int shard) {
    Database before = Changes.database(latest);
    long sequence = sequencer.nextSequence();
    Database moving =
        before.toBuilder()
            .setMovingTo(before.getRoute().toBuilder().setShard(shard).setSequence(sequence))
            .clearMoveCalledOff()
            .build();
    request.carryOut(
        DatabaseCommands.succeeding(latest)
            .setReplacedShard(latest.getShard())
            .setMoveStarted(moving)
            .setShard(shard),
        moving);
  }

  private void bar(Entry start, String reason) {
    if (!ending.containsKey(start.getSequence())) {
      return;
    }
    Database moving = start.getMoveStarted();
    Depart bar =
        Depart.newBuilder()
            .setSource(moving.getRoute())
            .setDeparture(
                Departure.newBuilder().setDestination(moving.getMovingTo()).setStage(Stage.BARRED))
            .build();
    epoch.after(
        sequencer
            .shardFeeder()
            .client()
            .call(moving.getRoute().getShard(), MoveCalls.BAR, bar, BAR_TIMEOUT),
        stands -> {
          if (stands.getStage() != Stage.FROZEN && ending.containsKey(start.getSequence())) {
            LOG.info("Calling off the move of {}: {}", moving.getRoute().getId(), reason);
            record(start, reason);
          } else {
            // The target may lose the database before it reports.
            epoch.after(BAR_TIMEOUT, () -> bar(start, reason));
          }
        },
        _ -> epoch.after(BAR_PAUSE, () -> bar(start, reason)));
  }

  /** Appends the outcome: that the database has moved, or else why it has not. */
  private void record(Entry start, String calledOff) {
    Database moving = start.getMoveStarted();
    boolean moved = calledOff.isEmpty();
    Route vacated = moved ? moving.getRoute() : moving.getMovingTo();
    Database.Builder database =
        moving.toBuilder()
            .setRoute(moved ? moving.getMovingTo() : moving.getRoute())
            .clearMovingTo()
            .setMoveCalledOff(calledOff);
    conclude(
        sequencer.append(
            DatabaseCommands.succeeding(start)
                .setMoveEnded(MoveEnded.newBuilder().setDatabase(database).setVacated(vacated))
                .setShard(vacated.getShard())));
    epoch
        .context
        .metrics()
        .counter("flotilla.moves." + (moved ? "done" : "called.off"))
        .increment();
    CompletableFuture<Void> ended = ending.remove(start.getSequence());
    if (ended != null) {
      ended.complete(null);
    }
  }

  /** The vacated shard's two entries cancel out, and so leave the log together. */
  private void conclude(Entry ended) {
    Database database = ended.getMoveEnded().getDatabase();
    Entry joined = requireNonNull(epoch.log.entry(ended.getMoveEnded().getVacated().getSequence()));
    sequencer.append(
        Sequencer.replacing(joined)
            .addReplaces(ended.getSequence())
            .setReplacedShard(ended.getShard())
            .setRetained(ended.getRetained() || !joined.getRequestKey().isEmpty())
            .setDatabaseChanged(database)
            .setShard(database.getRoute().getShard()));
  }

  private static Route finalRouteOf(Database database) {
    return database.hasMovingTo() ? database.getMovingTo() : database.getRoute();
  }
}
