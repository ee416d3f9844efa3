package dev.flotilla.host.move;

import static dev.flotilla.host.state.ObjectRecords.isFrozen;
import static dev.flotilla.host.state.ObjectRecords.sequenceOf;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.leader.CommitObserver;
import dev.flotilla.host.leader.LocalLeaders;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.leader.StreamSender;
import dev.flotilla.host.region.FarReads;
import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.host.usage.Billing;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.protocol.MoveCalls;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.shard.Forwarding;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.LateAnswer;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.move.Depart;
import dev.flotilla.wire.move.Departure;
import dev.flotilla.wire.move.Departure.Stage;
import dev.flotilla.wire.move.Handover;
import dev.flotilla.wire.move.IdleStream;
import dev.flotilla.wire.move.Progress;
import dev.flotilla.wire.move.Progress.Part;
import dev.flotilla.wire.move.Pull;
import dev.flotilla.wire.move.Pulled;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The source's side of its moves. It only answers, and each pull says how far the copy has come, so
 * a new leader carries on with nothing but the database's record.
 */
public final class OutgoingMoves implements CommitObserver {
  /** Well within the sequencer's wait for a bar. */
  private static final Duration ASK_TIMEOUT = Duration.ofMillis(700);

  private record Leaving(Backlog backlog, CutOver cutOver) {}

  private final NodeContext context;
  private final ShardClient shards;
  private final ShardLeader leader;
  private final Supplier<CutOver> cutOvers;

  /** By the database's sequence number here. */
  private final Map<Long, Leaving> leaving = new HashMap<>();

  /**
   * The moves from before a restore or a loss whose targets still pull, and so have not taken over.
   */
  private final Set<Long> refused = new HashSet<>();

  public OutgoingMoves(
      NodeContext context,
      ShardClient shards,
      ShardLeader leader,
      Billing billing,
      FarReads farReads) {
    this.shards = shards;
    this.context = context;
    this.leader = leader;
    this.cutOvers = () -> new CutOver(context, leader, billing, farReads);
  }

  public static void serve(Network network, LocalLeaders<OutgoingMoves> moves) {
    network.serve(MoveCalls.PULL, (_, pull) -> moves.of(pull.getSource().getShard()).pull(pull));
    network.serve(MoveCalls.BAR, (_, bar) -> moves.of(bar.getSource().getShard()).bar(bar));
  }

  private CompletableFuture<Pulled> pull(Pull pull) {
    Depart depart =
        Depart.newBuilder()
            .setSource(pull.getSource())
            .setDeparture(Departure.newBuilder().setDestination(pull.getDestination()))
            .build();
    long move = pull.getDestination().getSequence();
    if (isLost(pull.getSource())) {
      refused.add(move);
      throw Code.CONFLICT.because("it has lost the database's data");
    }
    if (recordOf(depart).getDatabase().hasMovingTo()) {
      refused.add(move);
    }
    if (recordOf(depart).getDeparture().getDestination().getSequence() < move) {
      return depart(depart).thenCompose(_ -> answer(pull, depart));
    }
    return answer(pull, depart);
  }

  /**
   * A shard that was restored or founded anew may lack a move's freeze, so it first waits to hear
   * from the target. A target that has lost the database leaves this copy the only one, frozen or
   * not.
   */
  private CompletableFuture<Departure> bar(Depart bar) {
    Route destination = bar.getDeparture().getDestination();
    if (isLost(bar.getSource())) {
      return unlessTakenOver(destination).thenApply(_ -> bar.getDeparture());
    }
    if (isFrozenBy(bar)) {
      return isLostAt(destination)
          .thenCompose(lost -> lost && isFrozenBy(bar) ? thaw(bar) : depart(bar));
    }
    return recordOf(bar).getDatabase().getMovingTo().equals(destination)
        ? unlessTakenOver(destination).thenCompose(_ -> depart(bar))
        : depart(bar);
  }

  private CompletableFuture<?> unlessTakenOver(Route destination) {
    if (refused.contains(destination.getSequence())) {
      return completedFuture(null);
    }
    return isLostAt(destination)
        .thenAccept(lost -> {
          if (!lost) {
            throw Code.UNAVAILABLE.because("the move's target may have taken the database over");
          }
        });
  }

  private CompletableFuture<Boolean> isLostAt(Route destination) {
    return shards
        .call(destination.getShard(), ShardCalls.DESCRIBE, destination, ASK_TIMEOUT)
        .handle((_, thrown) -> thrown != null && Forwarding.isLost(Failure.of(thrown)));
  }

  private boolean isLost(Route source) {
    return leader
        .state()
        .records
        .get(source.getSequence())
        .filter(ObjectRecord::getLost)
        .isPresent();
  }

  private boolean isFrozenBy(Depart bar) {
    ObjectRecord record = recordOf(bar);
    return isFrozen(record)
        && record.getDeparture().getDestination().equals(bar.getDeparture().getDestination());
  }

  private CompletableFuture<Departure> thaw(Depart bar) {
    return leader
        .propose(DataCommand.newBuilder().setUndoDeparture(bar.getSource().getSequence()))
        .thenApply(_ -> recordOf(bar).getDeparture());
  }

  /** Takes a move to a stage, unless its record is past that, and gives the stage that stands. */
  private CompletableFuture<Departure> depart(Depart depart) {
    return leader
        .propose(DataCommand.newBuilder().setDepart(depart))
        .thenApply(_ -> recordOf(depart).getDeparture());
  }

  @Override
  public void onCommit(long account, CommitEntry commit) {
    Leaving database = leaving.isEmpty() ? null : leaving.get(commit.layer());
    if (database != null) {
      database.backlog().add(commit);
    }
  }

  @Override
  public void onLateAnswer(LateAnswer late) {
    Leaving database = leaving.get(late.getSequence());
    if (database != null) {
      leader
          .state()
          .records
          .get(late.getSequence())
          .map(record -> record.getVolume().getHead().getVersion())
          .ifPresent(head -> database.backlog().add(late.getReceipt(), head));
    }
  }

  @Override
  public void tick() {
    leaving
        .keySet()
        .removeIf(sequence ->
            leader.state().records.get(sequence).filter(ObjectRecords::isLeaving).isEmpty());
  }

  /** Keeps the last leader's streams of a database for its target, if it is frozen. */
  public boolean keepIfFrozen(Route route, List<IdleStream> streams) {
    Optional<ObjectRecord> frozen =
        leader.state().records.find(route).filter(ObjectRecords::isFrozen);
    frozen.ifPresent(record -> leavingOf(record).cutOver().keep(streams));
    return frozen.isPresent();
  }

  public void listStreams(Map<Route, List<IdleStream>> into) {
    leaving.forEach((sequence, database) ->
        leader
            .state()
            .records
            .get(sequence)
            .filter(record -> isFrozen(record) && leader.awake(sequence).isEmpty())
            .ifPresent(
                record -> into.put(record.getDatabase().getRoute(), database.cutOver().streams())));
  }

  private Leaving leavingOf(ObjectRecord record) {
    return leaving.computeIfAbsent(
        sequenceOf(record),
        _ ->
            new Leaving(
                new Backlog(context.random().nextLong() | 1, record.getVolume()), cutOvers.get()));
  }

  private CompletableFuture<Pulled> answer(Pull pull, Depart depart) {
    ObjectRecord record = leavingRecordOf(depart);
    Leaving database = leavingOf(record);
    Progress progress = pull.getProgress();
    if (progress.getPart() != Part.BETWEEN_ROUNDS) {
      return packSeveral(depart, database, pull);
    }
    CompletableFuture<String> obstacle =
        isFrozen(record)
            ? completedFuture("")
            : database.cutOver().attempt(depart, database.backlog(), progress);
    return obstacle.thenCompose(found -> {
      Progress round =
          progress.toBuilder()
              .setThrough(leavingRecordOf(depart).getVolume().getHead())
              .setPart(Part.PAGES)
              .setBacklog(database.backlog().id)
              .build();
      database.backlog().onRound(round);
      return pack(depart, database, round, pull.getStreamParts(), found);
    });
  }

  /** Only a parcel tells where the next begins, so a distant target asks for several at once. */
  private CompletableFuture<Pulled> packSeveral(Depart depart, Leaving database, Pull pull) {
    return pack(depart, database, pull.getProgress(), pull.getStreamParts(), "")
        .thenCompose(first -> {
          Progress next = first.getParcel().getNext();
          if (pull.getExtraParcels() == 0 || next.getPart() != Part.PAGES) {
            return completedFuture(first);
          }
          Pull rest =
              pull.toBuilder()
                  .setProgress(next)
                  .setExtraParcels(pull.getExtraParcels() - 1)
                  .build();
          return packSeveral(depart, database, rest)
              .thenApply(later -> later.toBuilder().addEarlier(0, first.getParcel()).build());
        });
  }

  /** What is committed reads the same on any replica, so this needs no proof of leadership. */
  private CompletableFuture<Pulled> pack(
      Depart depart, Leaving database, Progress from, int streamPart, String obstacle) {
    ObjectRecord record = leavingRecordOf(depart);
    long head = record.getVolume().getHead().getVersion();
    if (head < Math.max(from.getAfter().getVersion(), from.getThrough().getVersion())) {
      throw Code.UNAVAILABLE.because("the source's leader is behind the copy");
    }
    Packer packer = new Packer(context.store(), leader.state(), record, from, database.backlog());
    return leader
        .readPages(packer::pack, () -> leavingRecordOf(depart))
        .thenApply(parcel -> {
          Pulled.Builder pulled = Pulled.newBuilder().setParcel(parcel).setObstacle(obstacle);
          if (parcel.hasHandover()) {
            Handover.Builder handover = pulled.getParcelBuilder().getHandoverBuilder();
            handover.setVolume(leader.dates().sendWith(handover.getVolume()));
          }
          List<List<IdleStream>> streams = StreamSender.partsOf(database.cutOver().streams());
          if (parcel.hasHandover() && streamPart < streams.size()) {
            pulled
                .addAllStreams(streams.get(streamPart))
                .setMoreStreams(streamPart + 1 < streams.size());
          }
          return pulled.build();
        });
  }

  private ObjectRecord leavingRecordOf(Depart depart) {
    ObjectRecord record = recordOf(depart);
    Departure departure = record.getDeparture();
    if (departure.getStage() == Stage.BARRED
        || !departure.getDestination().equals(depart.getDeparture().getDestination())) {
      throw Code.CONFLICT.because("the move has been called off");
    }
    if (!isFrozen(record)
        && departure.getDestination().getSequence() <= leader.state().summary().getLostThrough()) {
      // The target may have copied commits that the backup lacked.
      throw Code.CONFLICT.because("its shard has been restored from a backup");
    }
    return record;
  }

  private ObjectRecord recordOf(Depart depart) {
    leader.checkLeading();
    return leader.state().records.find(depart.getSource()).orElseThrow(ObjectRecords::notFound);
  }
}
