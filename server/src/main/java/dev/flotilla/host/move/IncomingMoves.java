package dev.flotilla.host.move;

import static com.google.common.collect.ImmutableMultiset.toImmutableMultiset;
import static java.util.Comparator.comparing;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Multiset;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.host.leader.DatabaseGate.Hold;
import dev.flotilla.host.leader.DatabaseGate.Reason;
import dev.flotilla.host.leader.LeaderFeature;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.leader.StreamSender;
import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.protocol.MoveCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Window;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.move.EndMove;
import dev.flotilla.wire.move.IdleStream;
import dev.flotilla.wire.move.Parcel;
import dev.flotilla.wire.move.Progress;
import dev.flotilla.wire.move.Progress.Part;
import dev.flotilla.wire.move.Pull;
import dev.flotilla.wire.move.Pulled;
import dev.flotilla.wire.move.Unpack;
import dev.flotilla.wire.pages.Volume;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The target's side of its moves. It pulls each database in parcels, starts it from the source's
 * freeze, and tells the sequencer until the feed shows that it has heard.
 *
 * <p>The source may have frozen at any moment, so a target never stops by itself. When it runs out
 * of patience it asks the sequencer to call the move off, and pulls on meanwhile.
 */
public final class IncomingMoves implements LeaderFeature {
  private static final int MAX_COPIES = 8;
  private static final Duration PULL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration PAUSE = Duration.ofMillis(100);

  /** A move has this long after its first round, and as long again as that took. */
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final NodeContext context;
  private final ShardClient shards;
  private final ShardLeader leader;
  private final StreamSender toSuccessor;
  private final Window.Budget windows;

  /** By the sequence number of the move's start. */
  private final Map<Long, Move> open = new TreeMap<>();

  public IncomingMoves(
      NodeContext context, ShardClient shards, ShardLeader leader, StreamSender toSuccessor) {
    this.context = context;
    this.shards = shards;
    this.leader = leader;
    this.toSuccessor = toSuccessor;
    this.windows = new Window.Budget(context.loop(), /* leastParts= */ 1);
    for (long sequence : leader.state().moves.openArrivals()) {
      leader.state().records.get(sequence).ifPresent(this::add);
    }
    context.loop().execute(this::resumeCopies);
  }

  @Override
  public void onArrivalStarted(ObjectRecord expected) {
    add(expected);
    context.loop().execute(this::startCopies);
  }

  @Override
  public void onArrivalEnded(long sequence) {
    Move move = open.remove(sequence);
    if (move != null && !move.arrived) {
      context.loop().execute(move::releaseGate);
    }
  }

  @Override
  public void stop(Failure cause) {
    open.clear();
  }

  @Override
  public void tick() {
    startCopies();
    List.copyOf(open.values()).forEach(Move::report);
  }

  public void listStreams(Map<Route, List<IdleStream>> into) {
    open.values().stream()
        .filter(move -> !move.arrived)
        .forEach(move -> into.put(move.database.getRoute(), move.streams()));
  }

  private void add(ObjectRecord record) {
    Move move = new Move(record);
    open.put(move.sequence, move);
  }

  /**
   * Any move that is past its first round may have frozen its source, with queries waiting here.
   */
  private void resumeCopies() {
    open.values().stream()
        .filter(move -> !move.arrived && move.progress.hasAfter())
        .toList()
        .forEach(Move::start);
    startCopies();
  }

  /**
   * Oldest first, but those from a shard that fails its pulls go last, and wait while as many of
   * its moves try on as there are places.
   */
  private void startCopies() {
    long taken = open.values().stream().filter(Move::takesPlace).count();
    Multiset<Integer> failing =
        open.values().stream()
            .filter(move -> move.isRefused)
            .map(move -> move.source.getShard())
            .collect(toImmutableMultiset());
    open.values().stream()
        .filter(move -> !move.arrived && !move.pulls)
        .filter(move -> failing.count(move.source.getShard()) < MAX_COPIES)
        .sorted(comparing(move -> failing.contains(move.source.getShard())))
        .limit(Math.max(0, MAX_COPIES - taken))
        .toList()
        .forEach(Move::start);
  }

  /** The ages of the database's commits go on by this shard's steady clock. */
  private Parcel withOwnDateAnchors(Parcel parcel) {
    if (!parcel.hasHandover()) {
      return parcel;
    }
    Volume volume = leader.dates().receive(parcel.getHandover().getVolume());
    return parcel.toBuilder()
        .setHandover(parcel.getHandover().toBuilder().setVolume(volume))
        .build();
  }

  private final class Move {
    private final long sequence;
    private final Database database;
    private final Route source;
    private final Window window = windows.open();

    /** Null if the database had arrived before this term. */
    private final @Nullable Hold hold;

    private final List<List<IdleStream>> streamParts = new ArrayList<>();

    private Progress progress;
    private boolean started;
    private boolean pulls;
    private boolean isRefused;
    private boolean arrived;
    private boolean hasWaited;
    private long startNanos;
    private long deadlineNanos;
    private String obstacle = "it is written faster than it can be copied";

    /** The last parcel is stored while the next is fetched. */
    private CompletableFuture<Void> stored = completedFuture(null);

    Move(ObjectRecord record) {
      this.sequence = ObjectRecords.sequenceOf(record);
      this.database = record.getDatabase();
      this.source = record.getArrival().getSource();
      this.progress = record.getArrival().getProgress();
      this.arrived = !record.hasArrival();
      this.hold = arrived ? null : leader.gate().hold(sequence, Reason.MOVE);
    }

    void releaseGate() {
      if (hold != null) {
        hold.release();
      }
    }

    void start() {
      if (!started) {
        started = true;
        startNanos = context.loop().nanoTime();
      }
      if (!pulls) {
        pulls = true;
        extendDeadline();
        pull();
      }
    }

    /** A move that cannot cut over, or whose last pull failed, tries on without a place. */
    boolean takesPlace() {
      return pulls && !arrived && !hasWaited && !isRefused;
    }

    void report() {
      if (arrived || (pulls && context.loop().nanoTime() - deadlineNanos >= 0)) {
        EndMove end =
            EndMove.newBuilder().setDatabase(database).setObstacle(arrived ? "" : obstacle).build();
        for (Node control : context.topology().with(Role.CONTROL)) {
          context.network().call(control.name(), MoveCalls.END, end, REPORT_TIMEOUT);
        }
      }
    }

    private void pull() {
      if (!isCurrent()) {
        return;
      }
      // The source cannot have frozen during the first round, so no query waits for this.
      if (!progress.hasAfter() && leader.restrictions().isShortOfDisk()) {
        pullLater("the shard that it would move to is short of disk");
        return;
      }
      if (!progress.hasAfter() && leader.replica().awaitsBackup()) {
        pullLater("the shard that it would move to has no backup within reach yet");
        return;
      }
      Pull pull =
          Pull.newBuilder()
              .setSource(source)
              .setDestination(database.getRoute())
              .setProgress(progress)
              .setStreamParts(streamParts.size())
              .build();
      // A new round may freeze the source, so this shard first shows that it can still commit.
      CompletableFuture<Void> ready =
          progress.getPart() == Part.BETWEEN_ROUNDS
              ? stored.thenCompose(_ -> leader.confirmLeadership())
              : completedFuture(null);
      ready
          .thenCompose(_ -> fetch(pull))
          .thenAcceptBoth(stored, (pulled, _) -> onPulled(pulled))
          .exceptionally(thrown -> {
            onRefused(Failure.of(thrown));
            return null;
          });
    }

    private CompletableFuture<Pulled> fetch(Pull first) {
      int parcels = Math.max(1, window.room());
      Pull pull = first.toBuilder().setExtraParcels(parcels - 1).build();
      return window
          .add(parcels, shards.call(source.getShard(), MoveCalls.PULL, pull, PULL_TIMEOUT))
          .whenComplete((_, _) -> window.release(parcels));
    }

    private void onPulled(Pulled pulled) {
      if (!isCurrent()) {
        return;
      }
      if (!progress.hasAfter()) {
        extendDeadline();
      }
      boolean wasRefused = isRefused;
      isRefused = false;
      for (Parcel earlier : pulled.getEarlierList()) {
        progress = earlier.getNext();
        stored = store(earlier);
      }
      if (pulled.getStreamsCount() > 0) {
        streamParts.add(pulled.getStreamsList());
      }
      if (pulled.getMoreStreams()) {
        pull();
        return;
      }
      Parcel parcel = withOwnDateAnchors(pulled.getParcel());
      progress = parcel.getNext();
      // A successor that finds the last parcel in its log does not pull the streams again.
      stored =
          parcel.hasHandover()
              ? toSuccessor.sendLate(database.getRoute(), streams()).thenCompose(_ -> store(parcel))
              : store(parcel);
      if (parcel.hasHandover()) {
        stored.thenRun(() -> context.loop().execute(this::onArrived));
      } else if (wasRefused && !progress.hasAfter()) {
        // The source cannot have frozen yet, so the rest of the first round waits for a place.
        pulls = false;
        startCopies();
      } else if (pulled.getObstacle().isEmpty()) {
        pull();
      } else {
        hasWaited = true;
        pullLater(pulled.getObstacle());
      }
    }

    private CompletableFuture<Void> store(Parcel parcel) {
      leader.checkLeading();
      return leader.propose(
          DataCommand.newBuilder()
              .setUnpack(Unpack.newBuilder().setLayer(sequence).setParcel(parcel)));
    }

    private List<IdleStream> streams() {
      return streamParts.stream().flatMap(List::stream).toList();
    }

    private void onArrived() {
      if (!isCurrent()) {
        return;
      }
      arrived = true;
      streamParts.forEach(
          part -> leader.objects().at(database.getRoute()).handOver().adoptStreams(part));
      streamParts.clear();
      releaseGate();
      report();
      startCopies();
    }

    private void onRefused(Failure failure) {
      if (failure.code() == Code.CONFLICT) {
        // The sequencer that barred the move may have died before it could record that.
        deadlineNanos = context.loop().nanoTime();
      }
      isRefused = true;
      pullLater("its shard answers: " + failure.getMessage());
    }

    private void pullLater(String why) {
      obstacle = why;
      context.loop().schedule(PAUSE, this::pull);
    }

    private void extendDeadline() {
      long now = context.loop().nanoTime();
      deadlineNanos = now + PATIENCE.toNanos() + (now - startNanos);
    }

    private boolean isCurrent() {
      return open.containsKey(sequence);
    }
  }
}
