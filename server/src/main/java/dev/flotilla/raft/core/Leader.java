package dev.flotilla.raft.core;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import dev.flotilla.raft.log.Entry;
import dev.flotilla.raft.log.Log;
import dev.flotilla.raft.log.Memberships;
import dev.flotilla.raft.log.Positions;
import dev.flotilla.raft.log.Terms;
import dev.flotilla.wire.raft.ChangeMembers;
import dev.flotilla.wire.raft.Condition;
import dev.flotilla.wire.raft.Heartbeat;
import dev.flotilla.wire.raft.LogEntry;
import dev.flotilla.wire.raft.Membership;
import dev.flotilla.wire.raft.Position;
import dev.flotilla.wire.raft.RaftMessage;
import dev.flotilla.wire.raft.TermOpening;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * Leads one term: it replicates and commits entries, has itself confirmed, and changes the members.
 */
public final class Leader implements RaftRole {
  private record Probed(long nonce, long round) {}

  private final Raft raft;
  private final Log log;
  private final Map<String, Progress> followers = new LinkedHashMap<>();
  private final Map<String, Probed> probes = new HashMap<>();
  private final Handover handover;

  public final Confirmation confirmation;

  /** The entry that opens the term. Earlier ones are committed only along with it. */
  private final long firstIndex;

  /** The term in which this leader was elected. */
  private final long term;

  /** See {@link Terms}. */
  public final long termId;

  /** See {@link Successors}. It is empty if there is none. */
  String firstSuccessor = "";

  /** The leader has logged an observed commit that it lacks, and does not serve. */
  public boolean isInDoubt;

  private long syncedIndex;
  private int ticks;
  private int backedUpTicks;

  /** For how long its disk has hung while the others could go on without it. */
  private int needlessTicks;

  private boolean awaitsScrub;

  /** The backup has the entries up to here. */
  private long released;

  private boolean hasReleased;

  private Leader(Raft raft) {
    this.raft = raft;
    this.log = raft.log;
    this.handover = new Handover(raft, followers.values(), () -> firstSuccessor);
    this.confirmation = new Confirmation(raft, followers);
    this.term = raft.term();
    this.firstIndex = log.lastIndex() + 1;
    this.termId = Terms.drawId(raft.node.random());
  }

  static void takeOffice(Raft raft) {
    checkState(
        raft.hardState.hasVotedFor(raft.node.name()) && raft.log.last().getTerm() < raft.term(),
        "shard %s would have a second leader in one term",
        raft.shard);
    Leader leader = new Leader(raft);
    raft.become(leader);
    raft.onElected();
    raft.isInLatestLife = true;
    leader.trackMembers();
    leader.append(LogEntry.newBuilder().setOpening(TermOpening.newBuilder().setId(leader.termId)));
    leader.sendHeartbeats();
  }

  @Override
  public String leader() {
    return raft.node.name();
  }

  /** Whether every entry of earlier terms has been applied. */
  public boolean isEstablished() {
    return log.applied() >= firstIndex;
  }

  /** Since the first probe with that nonce. A member repeats its probe until it has recovered. */
  boolean isConfirmedSince(String prober, long nonce) {
    Probed first =
        probes.compute(
            prober,
            (_, last) ->
                last != null && last.nonce == nonce
                    ? last
                    : new Probed(nonce, confirmation.askRound()));
    return isEstablished() && confirmation.isConfirmed(first.round);
  }

  /** While this is true the log must not grow, so that the successor can reach its end. */
  public boolean isHandingOver() {
    return handover.isUnderWay();
  }

  public boolean isBackedUp() {
    return log.isBackedUp();
  }

  /** Whether a voter stays on only until its copy has been compared with the others. */
  public boolean awaitsScrub() {
    return awaitsScrub;
  }

  public Handover handover() {
    return handover;
  }

  public Collection<Progress> followers() {
    return followers.values();
  }

  /** Returns the entry's index. */
  public long append(LogEntry.Builder entry) {
    return append(new Entry(entry.setTerm(raft.term()).build().toByteString()));
  }

  /** Appends an entry that has been encoded in this term, and returns its index. */
  public long append(Entry entry) {
    checkState(
        entry.term == term && raft.term() == term,
        "a deposed leader of shard %s would append an entry",
        raft.shard);
    log.append(entry);
    return log.lastIndex();
  }

  /** Sets the voters to move to, unless an earlier change is still uncommitted. */
  public void retarget(ChangeMembers wish) {
    Membership wanted = Memberships.retargeted(log.membership(), wish);
    if (mayChangeMembers() && !wanted.equals(log.membership())) {
      changeMembers(wanted);
    }
  }

  /** The member may have come back with less than it acknowledged, or with a snapshot. */
  public void forget(String member) {
    Progress progress = followers.get(member);
    if (progress != null) {
      progress.forget();
    }
  }

  public boolean isDueSnapshot(Progress progress) {
    return (progress.needsSnapshot() || mayReplaceLog(progress))
        && !progress.hasJustRefusedSnapshot();
  }

  /** A snapshot may fit where the log does not, since it has the later deletes in it. */
  public boolean mayReplaceLog(Progress progress) {
    return progress.isLongHeldBack() && log.applied() <= wholeIndex();
  }

  /**
   * A quorum of copies with sound states has the entries up to here. Later ones may have been
   * committed by a log whose state was deleted for a snapshot.
   *
   * <p>A follower deletes its state if it lacks the start of this log, or the entry of a snapshot
   * that replaces the log. Neither may pass this index, so that it does so only if a quorum has
   * later states. That needs no memory of earlier terms, and holds however late a message is.
   */
  private long wholeIndex() {
    return reachedByQuorum(
        raft.condition() == Condition.SOUND ? syncedIndex : 0, Progress::wholeMatch);
  }

  public void onChunkTaken(String member) {
    Progress progress = followers.get(member);
    if (progress != null) {
      progress.onStored();
    }
  }

  public void release(long through) {
    released = through;
    hasReleased = true;
  }

  public long released() {
    return released;
  }

  public boolean hasReleased() {
    return hasReleased;
  }

  /** Sends what the turn's proposals and replies have made possible. */
  void flush() {
    for (Progress progress : followers.values()) {
      if (progress.canSendMore()) {
        progress.replicate(/* isUnhurried= */ isSpare(progress));
      }
    }
    handover.completeIfReady(isEstablished());
  }

  /**
   * Whether the next commit is unlikely to wait for this follower: nearer ones make a quorum, and
   * none of those was passed by the last commit.
   */
  private boolean isSpare(Progress progress) {
    List<Progress> nearest = confirmation.witnesses();
    for (int i = 0; i < nearest.size(); i++) {
      if (nearest.get(i) == progress || nearest.get(i).match() < log.commit()) {
        return false;
      }
    }
    return !nearest.isEmpty();
  }

  public boolean canSendMore() {
    for (Progress progress : followers.values()) {
      if (progress.canSendMore()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void tick() {
    followers.values().forEach(Progress::tick);
    boolean hasQuorum = reachedByQuorum(1, progress -> progress.isWithinReach() ? 1 : 0) == 1;
    boolean canCommit =
        reachedByQuorum(raft.isDiskHung() ? 0 : 1, progress -> progress.isSilent() ? 0 : 1) == 1;
    if (!canCommit) {
      followers.values().forEach(Progress::excuse);
    }
    needlessTicks = raft.isDiskHung() && canCommit ? needlessTicks + 1 : 0;
    // A leader with no state cannot send one, so if nobody has taken over it lets another try.
    boolean isInTheWay = ++ticks > Timing.STUCK_TICKS && raft.condition() == Condition.ABSENT;
    if (!hasQuorum || isInTheWay || needlessTicks > Timing.HUNG_TICKS + Timing.STUCK_TICKS) {
      raft.become(new Follower(raft, ""));
      return;
    }
    noteWhoIsNeeded();
    noteRoundTrip();
    confirmation.review();
    sendHeartbeats();
    backedUpTicks = isBackedUp() ? backedUpTicks + 1 : 0;
    if (backedUpTicks > Timing.SILENCE_TICKS) {
      raft.restFromLeading();
    }
    awaitsScrub = false;
    // A step that leaves a hung disk in every quorum would stop the group.
    if (mayChangeMembers()
        && !raft.isDiskHung()
        && (!Memberships.isAtRest(log.membership())
            || followers.values().stream().anyMatch(Progress::isAway))) {
      Memberships.nextStep(
              log.membership(),
              leader(),
              node -> progressOf(node).fitTicks() > 0,
              node -> !node.equals(leader()) && progressOf(node).isSilent(),
              node -> !node.equals(leader()) && progressOf(node).isAway() && canCommitWithout(node),
              raft.node.sharesSite())
          .ifPresent(this::takeStep);
    }
    handover.tick();
  }

  /**
   * A voter that is behind the log waits for a snapshot, which a damaged leader does not send. The
   * absent voter could then never get its vote back, though it has the only sound copy.
   */
  private boolean canCommitWithout(String absent) {
    return log.membership().getVotersList().stream()
        .filter(voter -> !voter.equals(absent) && !voter.equals(leader()))
        .noneMatch(voter -> progressOf(voter).isBehindLog());
  }

  private void noteWhoIsNeeded() {
    boolean othersSuffice =
        reachedByQuorum(raft.isDiskHung() ? 0 : 1, progress -> progress.isBehind() ? 0 : 1) == 1;
    followers.forEach((node, progress) ->
        progress.setNeeded(!othersSuffice && Memberships.isVoter(log.membership(), node)));
  }

  /** Once this leader is gone, an election may need the farthest voter. */
  private void noteRoundTrip() {
    followers.values().stream()
        .filter(it -> it.round() > 0 && Memberships.isVoter(log.membership(), it.follower()))
        .mapToInt(it -> it.roundTrip.millis())
        .max()
        .ifPresent(millis -> raft.roundTripMillis = millis);
  }

  private void takeStep(Membership next) {
    if (next.getVotersCount() < log.membership().getVotersCount() && !keepsTwoStates(next)) {
      return;
    }
    awaitsScrub = dropsLastWitness(next);
    if (!awaitsScrub) {
      changeMembers(next);
    }
  }

  /** Unless this leader and another member that stays keep theirs, a leaver's state is needed. */
  private boolean keepsTwoStates(Membership next) {
    List<String> others =
        Memberships.everyone(next).stream().filter(node -> !node.equals(leader())).toList();
    return raft.condition() == Condition.SOUND
        && (others.isEmpty() || others.stream().anyMatch(node -> progressOf(node).keepsState()));
  }

  /**
   * Whether the step removes a voter, and leaves only copies that may share one flaw. While some
   * voter is in trouble no scrub could end, and the step may be the cure.
   */
  private boolean dropsLastWitness(Membership next) {
    List<String> voters = log.membership().getVotersList();
    return next.getVotersCount() < voters.size()
        && voters.stream()
            .noneMatch(node -> !node.equals(leader()) && progressOf(node).isLongUnfit())
        && !DamageSources.areAnyTwoUnrelated(
            next.getVotersList().stream()
                .map(node -> node.equals(leader()) ? raft.lineage() : progressOf(node).lineage())
                .toList());
  }

  @Override
  public void receive(String from, RaftMessage message) {
    Progress progress = followers.get(from);
    if (progress == null) {
      return;
    }
    if (message.hasAppendReply()) {
      progress.onAppendReply(message.getAppendReply(), message.getStateless());
      advanceCommit();
    } else if (message.hasHeartbeatReply() && message.getHeartbeatReply().getRound() != 0) {
      progress.onHeartbeatReply(message.getHeartbeatReply(), keptForBackup());
      confirmation.onAnswerFrom(from);
    } else if (message.hasConfirmed()) {
      progress.onConfirmed(message.getConfirmed());
      confirmation.onAnswerFrom(from);
    }
  }

  @Override
  public void onSynced(long index) {
    syncedIndex = index;
    advanceCommit();
  }

  @Override
  public Optional<String> stuck() {
    List<String> absent =
        followers.values().stream()
            .filter(progress -> progress.silentTicks() > Timing.STUCK_TICKS)
            .map(Progress::follower)
            .toList();
    if (!absent.isEmpty()) {
      return Optional.of("is short of a copy, with no answer from " + String.join(" or ", absent));
    }
    List<String> behind =
        followers.values().stream()
            .filter(this::isLacking)
            .map(it -> it.follower() + (it.waitsForRoom() ? ", whose disk lacks the room," : ""))
            .toList();
    return behind.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "is short of a copy, while it waits for "
                + String.join(" and ", behind)
                + " to catch up");
  }

  /** A learner is missed only while the voters are fewer than they should be. */
  private boolean isLacking(Progress progress) {
    Membership membership = log.membership();
    return Memberships.isVoter(membership, progress.follower())
        ? progress.isBehind()
        : membership.getVotersCount() < membership.getTargetCount();
  }

  private void sendHeartbeats() {
    long keepAfter = Longs.min(log.applied(), wholeIndex(), keptForBackup());
    for (Progress progress : followers.values()) {
      keepAfter = Math.min(keepAfter, progress.keepAfter());
    }
    log.truncate(keepAfter);
    Heartbeat.Builder heartbeat =
        Heartbeat.newBuilder()
            .setRound(confirmation.startRound())
            .setCommit(log.positionAt(log.commit()))
            .setKeepAfter(keepAfter)
            .setRoundTripMillis(raft.roundTripMillis);
    if (log.membership().getHealable()) {
      heartbeat.setListsLives(true).putAllLives(raft.hardState.lives.all());
    }
    for (Progress progress : followers.values()) {
      progress.roundTrip.onSent(heartbeat.getRound(), raft.now());
      heartbeat.setStandFirst(progress.follower().equals(firstSuccessor));
      raft.send(progress.follower(), raft.message().setHeartbeat(heartbeat));
    }
  }

  /** The followers keep as much, so the next leader's backup goes on where this one's ends. */
  public long keptForBackup() {
    long needed = Math.max(released, log.base().getIndex());
    // The last leader's disk may have allowed more than this one's, which has it already.
    long counted = ticks < Timing.BACKUP_TICKS ? Math.max(needed, firstIndex) : needed;
    return raft.keepsLogUntilReleased && log.segmentsAfter(counted) <= raft.absentSegments()
        ? needed
        : Long.MAX_VALUE;
  }

  private void advanceCommit() {
    long index = reachedByQuorum(syncedIndex, Progress::match);
    if (index >= firstIndex) {
      log.commitTo(index);
    }
  }

  /** One change at a time, and none before the term has a commit: either could split the group. */
  private boolean mayChangeMembers() {
    return log.commit() >= Math.max(firstIndex, log.membership().getPosition().getIndex())
        && !isHandingOver();
  }

  private void changeMembers(Membership next) {
    Position position = Positions.of(raft.term(), log.lastIndex() + 1);
    append(
        LogEntry.newBuilder()
            .setMembership(
                next.toBuilder()
                    .setPosition(position)
                    .setHealable(raft.node.healing().isPossible(next))
                    .putAllLives(raft.hardState.lives.all())));
    trackMembers();
  }

  private void trackMembers() {
    List<String> members = Memberships.everyone(log.membership());
    followers.keySet().retainAll(members);
    for (String member : members) {
      if (!member.equals(leader())) {
        followers.computeIfAbsent(member, _ -> new Progress(raft, member));
      }
    }
    confirmation.review();
  }

  private Progress progressOf(String follower) {
    return requireNonNull(followers.get(follower));
  }

  /** The highest value that a quorum of the voters has reached. */
  private long reachedByQuorum(long own, ToLongFunction<Progress> ofFollower) {
    return Memberships.reachedByQuorum(
        log.membership(),
        voter -> voter.equals(leader()) ? own : ofFollower.applyAsLong(progressOf(voter)));
  }
}
