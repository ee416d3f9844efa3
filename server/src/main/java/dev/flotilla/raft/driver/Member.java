package dev.flotilla.raft.driver;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Shards;
import dev.flotilla.raft.core.Candidate;
import dev.flotilla.raft.core.Follower;
import dev.flotilla.raft.core.Halted;
import dev.flotilla.raft.core.Leader;
import dev.flotilla.raft.core.NonMember;
import dev.flotilla.raft.core.Progress;
import dev.flotilla.raft.core.Raft;
import dev.flotilla.raft.core.Recovering;
import dev.flotilla.raft.core.Retiring;
import dev.flotilla.raft.log.Entry;
import dev.flotilla.raft.log.HardState;
import dev.flotilla.raft.log.Log;
import dev.flotilla.raft.log.Positions;
import dev.flotilla.raft.log.Terms;
import dev.flotilla.runtime.Completion;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Redirect.Advice;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.wire.raft.Condition;
import dev.flotilla.wire.raft.LeaderAck;
import dev.flotilla.wire.raft.Membership;
import dev.flotilla.wire.raft.Position;
import dev.flotilla.wire.raft.Stamp;
import dev.flotilla.wire.raft.StateHash;
import dev.flotilla.wire.status.NodeStatus;
import dev.flotilla.wire.status.ReplicaStatus;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins one Raft core to its state machine: it opens, feeds, promotes and deposes it. */
public final class Member implements Replica {
  private static final Logger LOG = LoggerFactory.getLogger(Member.class);

  /** A backlog is read in pieces of this size. */
  private static final int READ_BYTES = 16 << 10;

  public final Raft raft;

  /**
   * Keys whose records came damaged from the last copy that there was. They condemn no copy, or the
   * members would go on replacing each other's for ever. After a restart they are found out anew.
   */
  public final Set<ByteString> beyondRepair = new HashSet<>();

  /** The driver's notes that this member is in its next turn, and in its next round. */
  boolean isAwake;

  boolean isInRound;

  /** The note of {@link LeaderAckCalls} that it has this member waiting. */
  boolean awaitsAck;

  private final NodeContext context;
  private final StateMachine.Factory factory;
  private final RaftDriver driver;
  private final StateHashes hashes;
  private @Nullable StateMachine machine;

  /** Commands have been applied since the state machine last staged what it keeps in memory. */
  private boolean hasUnstagedState;

  /** The last entry whose records have been asked for, and whether they are still to come. */
  private long fetchedThrough;

  private boolean isFetching;

  /** Present while the state machine has been told that it leads. */
  private volatile @Nullable LeaderWaiters waiters;

  public Member(
      Raft raft,
      NodeContext context,
      StateMachine.Factory factory,
      RaftDriver driver,
      StateHashes hashes) {
    this.raft = raft;
    this.context = context;
    this.factory = factory;
    this.driver = driver;
    this.hashes = hashes;
  }

  @Override
  public int shard() {
    return raft.shard;
  }

  @Override
  public boolean isLeading() {
    return waiters != null;
  }

  @Override
  public long era() {
    return HardState.era(raft.term());
  }

  @Override
  public Stamp appliedStamp() {
    return stampOf(raft.log.positionAt(raft.log.applied()));
  }

  @Override
  public boolean hasApplied(Stamp stamp) {
    Position applied = raft.log.positionAt(raft.log.applied());
    return Terms.eraOf(stamp) >= wholeSinceEra()
        && Terms.eraOf(stamp) <= Positions.eraOf(applied)
        && stamp.getPosition().getIndex() <= applied.getIndex()
        && stampOf(stamp.getPosition()).equals(stamp);
  }

  /** The stamp of an applied entry. For its own term, a leader need not read the store. */
  Stamp stampOf(Position position) {
    return Terms.stamp(
        position,
        raft.role() instanceof Leader leader && position.getTerm() == raft.term()
            ? leader.termId
            : Terms.idAt(context.store(), shard(), position.getIndex()));
  }

  @Override
  public long wholeSinceEra() {
    Membership members = raft.log.membershipAt(raft.log.applied());
    return members.hasHealedFrom()
        ? members.getHealedFrom()
        : Positions.eraOf(raft.log.positionAt(raft.log.applied()));
  }

  @Override
  public List<String> members() {
    return raft.log.membership().getVotersList();
  }

  @Override
  public boolean awaitsBackup() {
    return raft.keepsLogUntilReleased
        && !(raft.role() instanceof Leader leader && leader.hasReleased());
  }

  @Override
  public long backedUpThrough() {
    return raft.role() instanceof Leader leader && leader.hasReleased()
        ? leader.released()
        : Long.MAX_VALUE;
  }

  @Override
  public List<String> membersWithoutRoom() {
    return raft.role() instanceof Leader leader
        ? leader.followers().stream().filter(Progress::lacksRoom).map(Progress::follower).toList()
        : List.of();
  }

  @Override
  public Failure notLeader() {
    if (raft.role() instanceof Halted) {
      return Code.NOT_LEADER.because(Shards.describeHalt(shard()), Advice.HALTED);
    }
    String leader = raft.role().leader();
    return Failure.notLeader(
        context.name() + " does not lead shard " + shard(),
        leader.equals(context.name()) ? "" : leader);
  }

  @Override
  public void propose(ByteString command, Completion outcome) {
    LeaderWaiters current = currentWaiters();
    if (current == null) {
      outcome.onFailed(notLeader());
      return;
    }
    current.propose(command, outcome);
    driver.joinRound(this);
  }

  @Override
  public CompletableFuture<Void> proposeUnhurried(ByteString command) {
    LeaderWaiters current = currentWaiters();
    if (current == null) {
      return CompletableFuture.failedFuture(notLeader());
    }
    return Completion.futureOf(outcome -> {
      current.proposeUnhurried(command, outcome, driver.now());
      driver.joinRound(this);
    });
  }

  @Override
  public CompletableFuture<Void> turnForLarge(int bytes, BooleanSupplier hasTime) {
    return driver.pacing.turnFor(raft, bytes, hasTime, driver.now());
  }

  /** The driver calls it when the round has come. */
  void appendProposals() {
    LeaderWaiters current = currentWaiters();
    if (current != null) {
      current.appendHeld();
    }
  }

  @Override
  public void confirmLeadership(Completion outcome) {
    LeaderWaiters current = currentWaiters();
    if (current == null) {
      outcome.onFailed(notLeader());
      return;
    }
    current.confirm(outcome);
    requestRound();
  }

  @Override
  public boolean isConfirmedBy(String node, LeaderAck ack) {
    Leader leader = leader();
    return leader != null && leader.confirmation.isConfirmedBy(node, ack);
  }

  @Override
  public Optional<LeaderAck> neededFrom(String node) {
    Leader leader = leader();
    return leader == null ? Optional.empty() : leader.confirmation.neededFrom(node);
  }

  /** Releases the reads that are confirmed, and has a round sent for the rest. */
  void advanceReads() {
    LeaderWaiters current = currentWaiters();
    if (current != null) {
      current.confirmReads();
    }
    requestRound();
  }

  private void requestRound() {
    if (raft.role() instanceof Leader leader && leader.confirmation.needsRound()) {
      driver.acks.join(this);
    }
  }

  @Override
  public boolean leadsAlone() {
    LeaderWaiters current = currentWaiters();
    return current != null && current.isOwnQuorum();
  }

  /** The core's role, while the state machine leads under it. */
  public @Nullable Leader leader() {
    LeaderWaiters current = currentWaiters();
    return current == null ? null : current.leader();
  }

  /** Call it after each input to the core. It brings the state machine in line with the core. */
  public void settle() {
    driver.wake(this);
    align();
  }

  /**
   * Applies committed entries, for about {@code maxBytes} or {@code maxNanos}, and spills as many
   * if they are in the way. The log must have been written.
   */
  void apply(int maxBytes, long maxNanos) {
    align();
    Log log = raft.log;
    if (hasBacklog()) {
      applyBacklog(maxBytes, driver.now() + maxNanos);
      if (raft.role() instanceof Halted) {
        settle();
      }
    }
    if (log.shouldSpill()) {
      log.spill(maxBytes);
    }
    if (waiters == null
        && machine != null
        && raft.role() instanceof Leader leader
        && leader.isEstablished()
        && ObservedCommits.tryClear(this, leader)) {
      LOG.info("Leading shard {} in term {}", shard(), raft.term());
      context.metrics().counter("flotilla.raft.elections.won").increment();
      waiters = new LeaderWaiters(leader, raft.term(), driver.rounds);
      leader.handover().prepareWith((successor, proceed) -> prepare(leader, successor, proceed));
      machine.onLeading();
    }
  }

  private void applyBacklog(int maxBytes, long deadline) {
    Log log = raft.log;
    for (int left = maxBytes; left > 0 && hasBacklog(); left -= READ_BYTES) {
      long last = log.applied() < fetchedThrough ? fetchedThrough : log.commit();
      List<Entry> entries =
          log.read(log.applied() + 1, Math.min(last, log.commit()), Math.min(left, READ_BYTES));
      if (context.store().isCold() && log.applied() >= fetchedThrough) {
        fetchFor(entries);
      }
      // Finding a spilled piece can take the whole slice, and what is left would be read again.
      boolean isSpilled = log.isSpilled(log.applied() + 1);
      for (Entry entry : entries) {
        if (machine == null || !isStateUsable() || isFetching) {
          return;
        }
        apply(machine, log.applied() + 1, entry);
        if (!isSpilled && driver.now() > deadline) {
          return;
        }
      }
      if (driver.now() > deadline) {
        return;
      }
    }
  }

  /** Only this shard waits for the records that its next entries read, and not the loop. */
  private void fetchFor(List<Entry> next) {
    StateMachine open = requireNonNull(machine);
    List<byte[]> keys =
        next.stream()
            .filter(Entry::isCommand)
            .flatMap(it -> open.keysReadBy(it.payload()))
            .toList();
    fetchedThrough = raft.log.applied() + next.size();
    CompletableFuture<Void> fetched = context.store().fetch(Space.STATE, keys);
    isFetching = !fetched.isDone();
    if (isFetching) {
      Futures.on(
          context.loop(),
          fetched,
          _ -> {
            isFetching = false;
            driver.wake(this);
          });
    }
  }

  boolean hasBacklog() {
    return machine != null
        && !isFetching
        && raft.log.applied() < raft.log.commit()
        && !(raft.role() instanceof Follower follower && follower.isGatheringEntries());
  }

  /** This copy's hash at a scrub entry, with no bytes while it is still to come. */
  public CompletableFuture<StateHash> hashAt(long index) {
    boolean isToCome = machine != null && raft.log.applied() < index;
    return (isToCome ? Optional.of(ByteString.EMPTY) : hashes.at(shard(), index))
        .map(hash -> completedFuture(StateHash.newBuilder().setHash(hash).build()))
        .orElseGet(() -> failedFuture(Code.NOT_FOUND.because("this copy missed that scrub")));
  }

  /** Has the state machine stage what it keeps in memory. Returns whether there was anything. */
  public boolean stageState() {
    if (machine == null || !hasUnstagedState) {
      return false;
    }
    hasUnstagedState = false;
    Batch batch = new Batch();
    machine.checkpoint(batch);
    context.store().entryLog().stage(batch);
    return true;
  }

  /** The same, a slice at a time. Returns whether there was anything. */
  boolean stageSomeState() {
    if (machine == null || !hasUnstagedState) {
      return false;
    }
    Batch batch = new Batch();
    boolean more = machine.checkpointSome(batch);
    context.store().entryLog().stage(batch);
    return more || stageState();
  }

  /** Reads the state as it is now. */
  public StateReader reader() {
    stageState();
    return new StateReader(context, factory, shard());
  }

  @Override
  public void avoidLeading() {
    raft.avoidLeading();
  }

  @Override
  public boolean isUnsure() {
    return raft.hardState.isUnsure();
  }

  public boolean isAdrift() {
    return raft.isLongLeaderless() && !(raft.role() instanceof NonMember);
  }

  public boolean isOnlyVoter() {
    return members().equals(List.of(context.name()));
  }

  /** See {@code Replicas.rebuild}. */
  public void markDamaged() {
    if (isOnlyVoter()) {
      LOG.error("Shard {} is damaged, and has no other copy", shard());
    } else if (raft.condition() == Condition.SOUND) {
      LOG.warn("Shard {} is damaged on this node, and will be copied from a peer", shard());
      context.metrics().counter("flotilla.raft.rebuilds").increment();
      raft.setCondition(Condition.DAMAGED);
      driver.wake(this);
    }
  }

  public long logEntries() {
    return raft.log.lastIndex() - raft.log.base().getIndex();
  }

  public void describe(NodeStatus.Builder status) {
    if (raft.role() instanceof NonMember) {
      return;
    }
    status.addReplicas(
        ReplicaStatus.newBuilder()
            .setShard(shard())
            .setRole(roleName())
            .setTerm(raft.term())
            .setLeader(raft.role().leader())
            .addAllMembers(members())
            .setAppliedIndex(raft.condition() == Condition.ABSENT ? 0 : raft.log.applied())
            .setLogEntries(logEntries()));
    raft.role().stuck().ifPresent(reason -> status.addStuck("shard " + shard() + " " + reason));
    if (!beyondRepair.isEmpty()) {
      status.addStuck("shard " + shard() + " has a record that is damaged on every copy");
    }
    if (raft.condition() == Condition.DAMAGED) {
      status.addStuck("shard " + shard() + " is damaged on this node, and waits for a sound copy");
    } else if (raft.condition() == Condition.ABSENT && raft.role() instanceof Leader) {
      status.addStuck(
          "shard " + shard() + " has its latest log here, but no sound copy to go with it");
    }
  }

  /** The core calls this in the middle of a tick, so the state machine hears of it afterward. */
  private void prepare(Leader leader, String successor, Runnable proceed) {
    Runnable resume =
        () -> {
          if (leader() == leader) {
            proceed.run();
            settle();
          }
        };
    context
        .loop()
        .execute(() -> {
          if (machine != null && leader() == leader) {
            machine
                .prepareHandOver(successor, leader.handover()::timeLeft)
                .thenRun(() -> context.loop().execute(resume));
          }
        });
  }

  private String roleName() {
    return switch (raft.role()) {
      case Leader _ -> "leader";
      case Candidate _ -> "candidate";
      case Halted _ -> "halted";
      case Recovering _, NonMember _, Retiring _ -> "recovering";
      case Follower _ when !members().contains(context.name()) -> "learner";
      case Follower _ when raft.isBelowFloor() || !isStateUsable() -> "recovering";
      case Follower _ -> "follower";
    };
  }

  private @Nullable LeaderWaiters currentWaiters() {
    LeaderWaiters latest = waiters;
    return latest != null && latest.leader() == raft.role() ? latest : null;
  }

  /** A damaged leader goes on until it has a successor, since most of its state is still good. */
  private boolean isStateUsable() {
    return raft.condition() == Condition.SOUND || currentWaiters() != null;
  }

  private void align() {
    if (machine != null && waiters != null && currentWaiters() == null) {
      LOG.info("No longer leading shard {}", shard());
      LeaderWaiters ended = waiters;
      waiters = null;
      ended.heldCommands().forEach(machine::onUnlogged);
      machine.onDeposed();
      ended.end(notLeader());
    }
    if (machine != null && !isStateUsable()) {
      stageState();
      machine.close();
      machine = null;
      factory.onClosed(this);
      hashes.forget(shard());
    } else if (machine == null && isStateUsable()) {
      machine = factory.open(this);
    }
    if (waiters != null && waiters.canAppend()) {
      driver.joinRound(this);
    }
    advanceReads();
  }

  private void apply(StateMachine machine, long index, Entry entry) {
    Batch batch = new Batch();
    // While the batch is open, the state in memory is ahead of the store, and must not be staged.
    boolean wasUnstaged = hasUnstagedState;
    hasUnstagedState = false;
    if (entry.isCommand()) {
      machine.apply(index, entry.payload(), batch);
    } else if (Terms.isOpenedBy(entry)) {
      Terms.apply(shard(), index, entry, batch);
    }
    raft.log.markApplied(batch);
    context.store().entryLog().stage(batch);
    hasUnstagedState = wasUnstaged || entry.isCommand();
    if (entry.isScrub()) {
      hashes.start(this, index);
    } else if (entry.isObservedCommit()) {
      ObservedCommits.onApplied(this, index, entry);
    }
    if (waiters != null) {
      waiters.onApplied(index);
    }
  }
}
