package dev.flotilla.raft.core;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.flotilla.raft.log.Entry;
import dev.flotilla.raft.log.HardState;
import dev.flotilla.raft.log.Log;
import dev.flotilla.raft.log.Memberships;
import dev.flotilla.raft.log.Positions;
import dev.flotilla.raft.log.RaftKeys;
import dev.flotilla.raft.log.Terms;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Space;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.raft.Condition;
import dev.flotilla.wire.raft.Halt;
import dev.flotilla.wire.raft.HeartbeatReply;
import dev.flotilla.wire.raft.LogEntry;
import dev.flotilla.wire.raft.MemberStatus;
import dev.flotilla.wire.raft.Membership;
import dev.flotilla.wire.raft.Position;
import dev.flotilla.wire.raft.Probe;
import dev.flotilla.wire.raft.RaftMessage;
import dev.flotilla.wire.raft.ReplicaRecord;
import dev.flotilla.wire.raft.Stamp;
import dev.flotilla.wire.raft.VoteReply;
import dev.flotilla.wire.raft.VoteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member of one Raft group, as a pure state machine. Messages and time come in through {@link
 * #step} and {@link #tick}, and writes and sends leave through {@link #drain}. This class holds
 * what outlives a {@link RaftRole}, and the rules about terms and votes that all roles share.
 */
public final class Raft {
  /**
   * What all the cores of a node have in common. See {@code FleetHosts} for {@code hosts}, and
   * {@link CatalogQuestion} for {@code catalog}.
   */
  public record Node(
      String name,
      long incarnation,
      IntConsumer outdateEarlierDisks,
      Tuning tuning,
      RandomGenerator random,
      Supplier<Optional<List<String>>> hosts,
      IntFunction<CompletableFuture<Placement>> catalog,
      Healing healing,
      Pacing pacing,
      BiPredicate<String, String> sharesSite) {}

  private record Outgoing(String to, RaftMessage message, boolean afterSync) {}

  public static final int FORMAT = 2;

  private static final Logger LOG = LoggerFactory.getLogger(Raft.class);

  public final int shard;
  public final Node node;
  public final Log log;
  public final HardState hardState;
  public final GivingUp givingUp = new GivingUp(this);
  public final WitnessReports witnessReports = new WitnessReports();

  /** See {@code Replicas.keepLogsUntilReleased}. */
  public boolean keepsLogUntilReleased;

  /**
   * Since this process started, the replica has recovered, been elected, or had a leader's word
   * that its life is the latest. Otherwise it may be on a disk that its node has left behind.
   */
  public boolean isInLatestLife;

  /** From the last leader to its farthest voter, or 0 if none has said since the node started. */
  int roundTripMillis;

  private final List<Outgoing> outgoing = new ArrayList<>();
  private final long coldUntil;

  /** Other threads read it. */
  private volatile RaftRole role;

  private volatile PublishedRole published = PublishedRole.Following.NOBODY;

  /**
   * The check is null unless the replica began as a follower, on the word of its machine's mark.
   */
  private @Nullable RestartCheck restartCheck;

  /** The last one whose lives have been noted. */
  private Membership notedMembership = Membership.getDefaultInstance();

  private Condition condition;
  private List<String> sources;
  private boolean conditionChanged;
  private boolean stateDiscarded;
  private int discards;
  private boolean leaving;
  int graceTicks;

  /** The last leader that it heard from, if that one had no state. */
  private String statelessLeader = "";

  private int reluctantTicks;
  private int lastRestTicks;
  private long lastRestAt;
  private int hungTicks;
  private int crampedTicks;

  /** How long queries have lately waited on this node. Zero unless that is worth sparing it. */
  long strainMillis;

  public final Starvation starvation = new Starvation();

  /** Nanoseconds since the node started, at the input that is being handled. */
  private long now;

  private long votesHeldUntil;
  private int leaderlessTicks;
  private int leaderlessTerms;

  public Raft(int shard, Node node, ReplicaRecord record, Log log, long now) {
    checkState(record.getFormat() <= FORMAT, "shard %s was stored by a later release", shard);
    this.shard = shard;
    this.node = node;
    this.log = log;
    this.hardState = new HardState(record);
    this.condition = record.getCondition();
    this.sources = record.getSourcesList();
    this.now = now;
    this.coldUntil = hardState.isBlank() ? now : now + Timing.COLD_NANOS;
    // A leader that is well gets the time to reach this node.
    this.votesHeldUntil = now + Timing.VOTE_HOLD_NANOS;
    role = firstRole();
    restartCheck = role instanceof Follower ? new RestartCheck(this) : null;
  }

  private RaftRole firstRole() {
    Halt halt = hardState.halt();
    if (halt != null) {
      return new Halted(this, halt);
    }
    if (hardState.isBlank()) {
      return new NonMember(this);
    }
    if (hardState.incarnation() == node.incarnation()) {
      boolean isLone = log.membership().getVotersList().equals(List.of(node.name()));
      return isLone ? Recovering.underMark(this) : Follower.afterRestart(this);
    }
    return new Recovering(this);
  }

  // Inputs.

  /** Call it before each tick. */
  public void noteDisk(boolean isHung) {
    hungTicks = isHung ? hungTicks + 1 : 0;
  }

  /** Call it before each tick. */
  public void noteRoom(boolean isInReserve) {
    crampedTicks = isInReserve ? crampedTicks + 1 : 0;
  }

  public void noteStrain(long waitMillis) {
    strainMillis = waitMillis < Timing.STRAIN_MILLIS ? 0 : waitMillis;
  }

  public void tick(long now) {
    this.now = now;
    leaderlessTicks = role instanceof Leader ? 0 : leaderlessTicks + 1;
    reluctantTicks = Math.max(0, reluctantTicks - 1);
    if (restartCheck != null && takesPart()) {
      restartCheck.tick();
    }
    role.tick();
  }

  public void step(String from, RaftMessage message, long now) {
    this.now = now;
    if (leadsOutgrownShard(message)) {
      LOG.error("Shard {} has grown since this disk was copied. Its copy here is set aside", shard);
      NonMember.retire(this, Membership.getDefaultInstance());
    }
    if (role instanceof Halted) {
      enterEra(HardState.era(message.getTerm()));
    }
    noteLives(from, message);
    if (takesPart()) {
      recoverIfOutlived(log.membership().getLivesOrDefault(node.name(), 0));
    }
    if (!takesPart()) {
      role.receive(from, message);
    } else if (message.hasHalt()) {
      Halted.onNotice(log, message.getHalt());
    } else if (message.hasProbe()) {
      answerProbe(from, message.getProbe().getNonce());
    } else if (message.hasStatus()) {
      onStatus(from, message.getTerm(), message.getStatus());
    } else if (isCheckingRestart()) {
      enterEra(HardState.era(message.getTerm()));
    } else if (message.getLife() < hardState.lives.of(from)) {
      pointToMembers(from);
    } else if (message.hasVoteRequest()) {
      onVoteRequest(from, message.getTerm(), message.getVoteRequest());
    } else if (message.getTerm() >= term()) {
      observe(message.getTerm());
      role.receive(from, message);
      if (from.equals(role.leader())) {
        statelessLeader = message.getStateless() ? from : "";
      }
    } else if (message.hasHeartbeat()) {
      // The reply's term deposes the stale leader.
      send(from, message().setHeartbeatReply(HeartbeatReply.getDefaultInstance()));
    }
  }

  /** The process of {@code peer} has very likely died. */
  public void onGone(String peer, long now) {
    this.now = now;
    if (role instanceof Follower follower && peer.equals(follower.leader())) {
      follower.onLeaderGone();
    }
  }

  /** What {@link #drain} gave out in {@code term}, with the log up to {@code index}, is on disk. */
  public void onSynced(long term, long index, long now) {
    this.now = now;
    if (term == term()) {
      role.onSynced(index);
    }
  }

  /**
   * Makes this node a founder, unless it knows the shard already. The caller has checked that the
   * disk is the one on which the shard was placed, so a node with no record has promised nothing.
   */
  public void found(Membership founders, long now) {
    this.now = now;
    if (!log.membership().hasPosition()) {
      begin(founders, Positions.of(1, 1), List.of());
    }
  }

  /**
   * Starts a shard again whose every copy is lost, unless this one is not. A founder with no state
   * gets a snapshot from the one that has loaded a backup.
   */
  public void foundAnew(
      Membership founders, int era, ByteString firstCommand, Condition state, long now) {
    this.now = now;
    if (mayFoundAnew(era)) {
      long start = HardState.firstTermOf(era);
      begin(
          founders,
          Positions.of(start, start),
          List.of(LogEntry.newBuilder().setTerm(start).setCommand(firstCommand).build()));
      setCondition(state);
    }
  }

  public boolean mayFoundAnew(int era) {
    return isEmpty() && term() <= HardState.firstTermOf(era);
  }

  /**
   * The catalog has published this era, so the replica takes no further part in an earlier one. A
   * leader steps down, a halt ends, and a replica that does not trust its disk still does not.
   */
  public void enterEra(long era) {
    leaveTermsBefore(HardState.firstTermOf(era));
  }

  /** A witness saw this entry committed, so a leader of an earlier term has been deposed. */
  public void onObserved(Stamp stamp) {
    witnessReports.add(List.of(stamp));
    leaveTermsBefore(stamp.getPosition().getTerm());
  }

  private void leaveTermsBefore(long term) {
    if (takesPart()) {
      observe(term);
    } else if (term > term()) {
      hardState.enterTerm(term);
      if (role instanceof Halted && hardState.halt() == null) {
        become(firstRole());
      }
    }
  }

  /** Whether it has no state, and knows of nobody who has. A leader may have only a log. */
  public boolean isEmpty() {
    return condition == Condition.ABSENT
        && (!knowsLeader() || role instanceof Leader || role.leader().equals(statelessLeader));
  }

  /** A removed member only guesses at the leader. */
  public boolean knowsLeader() {
    return takesPart() && !role.leader().isEmpty();
  }

  /** From here on it makes promises, and only this disk holds them. */
  public void trustDisk(long term, Position floor) {
    node.outdateEarlierDisks().accept(shard);
    isInLatestLife = true;
    witnessReports.stopWaiting();
    restartCheck = null;
    hardState.restore(node.incarnation(), term, node.name(), floor);
  }

  private void begin(Membership founders, Position origin, List<LogEntry> entries) {
    log.reset(origin, founders.toBuilder().setPosition(origin).build());
    entries.forEach(entry -> log.append(new Entry(entry.toByteString())));
    trustDisk(Math.max(origin.getTerm(), term()), origin);
    setCondition(Condition.SOUND);
    witnessReports.end();
    votesHeldUntil = now;
    become(new Follower(this, ""));
    if (isPreferredLeader()) {
      Candidate.canvass(this);
    }
  }

  /** The node is about to stop, so this replica should not lead for longer than {@code grace}. */
  public void leave(Duration grace) {
    leaving = true;
    graceTicks = Timing.ticksOf(grace.toMillis());
  }

  /** See {@code Replica.avoidLeading}. Unlike one that leaves, it still stands for election. */
  public void avoidLeading() {
    reluctantTicks = Timing.RELUCTANT_TICKS;
  }

  /**
   * Like {@link #avoidLeading}, for a few seconds, and four times as long each time that it soon
   * happens again.
   */
  void restFromLeading() {
    if (reluctantTicks == 0) {
      long ticksSince = (now - lastRestAt) / Timing.TICK.toNanos();
      long ticks = ticksSince < 2 * Timing.RELUCTANT_TICKS ? 4L * lastRestTicks : 0;
      lastRestTicks = Math.clamp(ticks, Timing.FIRST_REST_TICKS, Timing.RELUCTANT_TICKS);
    }
    lastRestAt = now;
    reluctantTicks = Math.max(reluctantTicks, lastRestTicks);
  }

  // Outputs.

  /**
   * Gives out what has gathered. The driver writes the batch before the next input. It may send the
   * {@code early} messages at once, and the {@code late} ones once the batch is on disk. Returns
   * whether there was anything for the disk.
   */
  public boolean drain(
      Batch batch, BiConsumer<String, RaftMessage> early, BiConsumer<String, RaftMessage> late) {
    if (role instanceof Leader leader) {
      leader.flush();
    }
    boolean wrote = writeTo(batch);
    for (Outgoing each : outgoing) {
      (each.afterSync ? late : early).accept(each.to, each.message);
    }
    outgoing.clear();
    return wrote;
  }

  public boolean writeTo(Batch batch) {
    checkState(log.lastTerm() <= term(), "shard %s would store an entry of a future term", shard);
    publish();
    if (stateDiscarded) {
      batch.deleteRange(Space.STATE, RaftKeys.state(shard), Key.after(RaftKeys.state(shard)));
      stateDiscarded = false;
    }
    boolean wrote = log.writeTo(batch);
    if (!conditionChanged && !hardState.isUnsaved()) {
      return wrote;
    }
    conditionChanged = false;
    ReplicaRecord record =
        hardState.save().setFormat(FORMAT).setCondition(condition).addAllSources(sources).build();
    batch.put(Space.LOG, RaftKeys.record(shard), record.toByteArray());
    return true;
  }

  /** For any thread. */
  public PublishedRole published() {
    return published;
  }

  @SuppressWarnings("ReferenceEquality") // A leader's is nearly always the same object.
  private void publish() {
    PublishedRole next = Confirmation.roleOf(this);
    if (next != published && !next.equals(published)) {
      published = next;
    }
  }

  // What the roles share.

  public RaftRole role() {
    return role;
  }

  /** The legal steps are drawn in {@link RaftRole}. */
  public void become(RaftRole next) {
    boolean isLegal =
        switch (next) {
          case Leader _ -> role instanceof Candidate;
          case Candidate _ -> role instanceof Follower || role instanceof Candidate;
          case Follower _, Recovering _, Halted _, Retiring _, NonMember _ -> true;
        };
    checkState(isLegal, "shard %s would stand or lead from a role that may not", shard);
    role = next;
  }

  long now() {
    return now;
  }

  public long term() {
    return hardState.term();
  }

  public long life() {
    return hardState.lives.of(node.name());
  }

  boolean isLeaving() {
    return leaving;
  }

  /** Whether the replica was loaded from its disk only a short while ago. */
  boolean isCold() {
    return now < coldUntil;
  }

  public boolean isPreferredLeader() {
    return log.membership().getPreferredLeader().equals(node.name());
  }

  boolean wantsToLead() {
    return !leaving && !isReluctant();
  }

  /** Whether it does not want to lead only because its node is being stopped. */
  boolean isOnlyLeaving() {
    return leaving && !isReluctant();
  }

  private boolean isReluctant() {
    return reluctantTicks > 0 || starvation.isResting() || hungTicks > Timing.HUNG_TICKS;
  }

  /** Whether its disk has too little room for a leader's sorts and open transactions. */
  boolean isCramped() {
    return crampedTicks > Timing.CRAMPED_TICKS;
  }

  boolean isDiskHung() {
    return hungTicks > 0;
  }

  public boolean isLongLeaderless() {
    return leaderlessTicks > Timing.STUCK_TICKS;
  }

  public Condition condition() {
    return condition;
  }

  /** {@code ABSENT} also deletes the state. */
  public void setCondition(Condition next) {
    condition = next;
    conditionChanged = true;
    if (next == Condition.ABSENT) {
      stateDiscarded = true;
      discards++;
      sources = List.of();
    }
  }

  /** See {@link DamageSources}. */
  public List<String> sources() {
    return sources;
  }

  public void setSources(List<String> next) {
    sources = next;
    conditionChanged = true;
  }

  /** The id of the term of an entry that this replica has. Only a sound copy can tell. */
  public long termIdAt(Position position) {
    if (role instanceof Leader leader && position.getTerm() == term()) {
      return leader.termId;
    }
    return condition == Condition.SOUND ? log.termIdAt(position.getIndex()) : Terms.NO_ID;
  }

  public DamageSources lineage() {
    return DamageSources.of(node.name(), sources);
  }

  /** How often the state has been deleted since the node started. */
  public int discards() {
    return discards;
  }

  /** The log that a leader keeps for a member that is silent, or for a backup that is behind. */
  int absentSegments() {
    return node.tuning().absentSegments() / (log.isDiskTight() ? 16 : 1);
  }

  /** Deletes the log and the state. */
  public void discardAll(Membership committed) {
    log.reset(Positions.NONE, committed);
    setCondition(Condition.ABSENT);
  }

  /** Whether the log may lack entries that this replica once acknowledged. */
  public boolean isBelowFloor() {
    return Positions.isBefore(log.last(), hardState.floor());
  }

  /**
   * Whether the log has no entry of the present era. Such a log wins no vote, so only the copy that
   * the sequencer has appointed can begin an era.
   */
  boolean isOfEarlierEra() {
    return Positions.isBefore(log.last(), hardState.startOfEra());
  }

  /**
   * A replica with no sound state stands only as a last resort, since it may have the one log that
   * the others would vote for. It then serves nothing: it spreads that log, and hands over.
   */
  public boolean isEligible() {
    return (condition == Condition.SOUND || (isLongLeaderless() && log.lastIndex() > 0))
        && !leaving
        && !isDiskHung()
        && !isBelowFloor()
        && !isOfEarlierEra()
        && Memberships.isVoter(log.membership(), node.name());
  }

  boolean isHoldingVotes() {
    return now < votesHeldUntil
        || witnessReports.isAwaited()
        || isCheckingRestart()
        || role instanceof Leader
        || (role instanceof Follower follower && follower.expectsLateHeartbeat());
  }

  private boolean isCheckingRestart() {
    return restartCheck != null && restartCheck.isOpen();
  }

  /** Whom a follower that has restarted still has to hear from. */
  Optional<String> restartObstacle() {
    return Optional.ofNullable(restartCheck).filter(RestartCheck::isOpen).map(RestartCheck::stuck);
  }

  public long votesHeldUntil() {
    return votesHeldUntil;
  }

  /** Call it for each heartbeat. */
  void holdVotes() {
    votesHeldUntil = now + Timing.VOTE_HOLD_NANOS;
  }

  /** The group has a leader, this replica or another. */
  void onElected() {
    witnessReports.end();
    leaderlessTicks = 0;
    leaderlessTerms = 0;
  }

  int roundTripTicks() {
    return Timing.ticksOf(roundTripMillis);
  }

  /**
   * How long an election is given. No two voters give it the same time: one's request reaches the
   * next before that gives up. The time grows while elections fail, so that one succeeds even if
   * each fsync takes seconds.
   */
  int electionTicks() {
    int turn = Memberships.turnOf(log.membership(), shard + term(), node.name());
    int ticks = Timing.ELECTION_TICKS + 2 * roundTripTicks() + turn * (1 + roundTripTicks());
    return ticks * Math.clamp(leaderlessTerms, 1, 8);
  }

  void enterTerm(long term) {
    hardState.enterTerm(term);
    leaderlessTerms++;
  }

  RaftMessage.Builder message() {
    return RaftMessage.newBuilder()
        .setShard(shard)
        .setTerm(term())
        .setLife(life())
        .setStateless(condition == Condition.ABSENT)
        .setUnsure(hardState.isUnsure() || role instanceof Recovering);
  }

  void send(String to, RaftMessage.Builder message) {
    outgoing.add(new Outgoing(to, message.build(), false));
  }

  void sendAfterSync(String to, RaftMessage.Builder message) {
    outgoing.add(new Outgoing(to, message.build(), true));
  }

  /** The answers show whether this replica has been removed. */
  public void probe(List<String> nodes) {
    Probe probe = Probe.newBuilder().setCommitted(log.committedMembership()).build();
    for (String other : nodes) {
      if (!other.equals(node.name())) {
        send(other, message().setProbe(probe));
      }
    }
  }

  /** The answer waits for the disk, so that nobody sets a floor at an entry that a crash loses. */
  void answerProbe(String from, long nonce) {
    MemberStatus.Builder status = status().setNonce(nonce);
    if (role instanceof Leader leader) {
      status.setConfirmed(leader.isConfirmedSince(from, nonce));
      leader.forget(from);
    }
    sendAfterSync(from, message().setStatus(status));
  }

  /**
   * If the probe is a lone voter's, answers for a node that has no log of the shard, and returns
   * true. A lone voter counts on nobody's promises, and asks only whether its shard has grown.
   */
  boolean tryAnswerLoneVoter(String from, Probe probe) {
    if (probe.getNonce() == 0 || !probe.getCommitted().getVotersList().equals(List.of(from))) {
      return false;
    }
    send(from, message().setStatus(committedStatus().setNonce(probe.getNonce())));
    return true;
  }

  /** Tells a node that may have been removed, or be on an old disk, who the members are. */
  void pointToMembers(String to) {
    send(to, message().setStatus(committedStatus()));
  }

  MemberStatus.Builder status() {
    return committedStatus()
        .setLast(log.last())
        .setFloor(hardState.floor())
        .setLatest(log.membership());
  }

  private MemberStatus.Builder committedStatus() {
    return MemberStatus.newBuilder()
        .setCommit(log.positionAt(log.commit()))
        .setCommitted(log.committedMembership())
        .setCondition(condition)
        .putAllLives(hardState.lives.all());
  }

  /**
   * A lone voter with an old disk leads if no later member reaches it in time. The first one that
   * does shows that the shard has gone on elsewhere, and that history is the one that stands.
   */
  private boolean leadsOutgrownShard(RaftMessage message) {
    return (role instanceof Leader || role instanceof Halted)
        && log.membership().getVotersCount() == 1
        && HardState.era(message.getTerm()) >= HardState.era(term())
        && (message.hasHeartbeat() || message.getProbe().getCommitted().getVotersCount() > 1);
  }

  /** Whether it is a member that trusts its disk, and has not halted. */
  public boolean takesPart() {
    return !(role instanceof NonMember
        || role instanceof Recovering
        || role instanceof Halted
        || role instanceof Retiring);
  }

  private void observe(long term) {
    if (term > term()) {
      enterTerm(term);
      become(new Follower(this, ""));
    }
  }

  /** The last entry that this replica has or may have had, and at least the era's start. */
  private Position reach() {
    return Positions.later(Positions.later(log.last(), hardState.floor()), hardState.startOfEra());
  }

  /** This replica's own life changes only by a recovery. */
  private void noteLives(String from, RaftMessage message) {
    hardState.lives.note(from, message.getLife());
    if (message.hasStatus()) {
      hardState.lives.noteAllBut(node.name(), message.getStatus().getLivesMap());
    }
    if (!log.membership().equals(notedMembership)) {
      notedMembership = log.membership();
      hardState.lives.noteAllBut(node.name(), notedMembership.getLivesMap());
    }
  }

  /** {@code latest} is a life that this node is known to have had. */
  private void recoverIfOutlived(long latest) {
    if (latest > life()) {
      LOG.warn("This node has had shard {} on a later disk", shard);
      hardState.distrust();
      hardState.lives.note(node.name(), latest);
      become(new Recovering(this));
    }
  }

  /** A replica that reaches further than the sender's commit may have been added again since. */
  boolean retireIfRemoved(MemberStatus status) {
    if (!Memberships.includes(status.getCommitted(), node.name())
        && Positions.isBefore(
            reach(), Positions.later(status.getCommit(), status.getCommitted().getPosition()))) {
      NonMember.retire(this, status.getCommitted());
      return true;
    }
    return false;
  }

  private void onStatus(String from, long term, MemberStatus status) {
    if (restartCheck != null) {
      restartCheck.onStatus(from, term, status);
    }
    onMembersTold(from, status);
  }

  /** {@code from} is empty for the catalog. */
  void onMembersTold(String from, MemberStatus status) {
    if (retireIfRemoved(status)) {
      return;
    }
    if (Memberships.includes(log.membership(), from)
        || Memberships.isNewer(status.getCommitted(), log.committedMembership())) {
      recoverIfOutlived(status.getLivesOrDefault(node.name(), 0));
    }
  }

  private void onVoteRequest(String from, long term, VoteRequest request) {
    if (!Memberships.includes(log.committedMembership(), from)) {
      pointToMembers(from);
    }
    if (isHoldingVotes() && !request.getHandedOver()) {
      return;
    }
    boolean deserves = term >= term() && !Positions.isBefore(request.getLast(), reach());
    VoteReply.Builder reply = VoteReply.newBuilder().setPreVote(request.getPreVote());
    if (request.getPreVote()) {
      if (role instanceof Follower follower) {
        follower.onRival();
      }
      reply.setGranted(
          deserves && (!(role instanceof Candidate own) || own.tryGiveWay(from, request)));
      send(from, message().setTerm(Math.max(term, term())).setVoteReply(reply));
      if (!reply.getGranted() && term == term() && role instanceof Candidate own) {
        own.onLesserRival(from);
      }
      return;
    }
    observe(term);
    if (deserves && hardState.tryVote(from)) {
      reply.setGranted(true).addAllObserved(witnessReports.observed());
      become(new Follower(this, ""));
    }
    sendAfterSync(from, message().setVoteReply(reply));
  }
}
