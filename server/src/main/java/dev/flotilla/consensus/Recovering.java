package dev.flotilla.consensus;

import com.google.common.collect.Sets;
import dev.flotilla.wire.raft.Condition;
import dev.flotilla.wire.raft.MemberStatus;
import dev.flotilla.wire.raft.Membership;
import dev.flotilla.wire.raft.Position;
import dev.flotilla.wire.raft.Probe;
import dev.flotilla.wire.raft.RaftMessage;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A replica whose disk may have lost votes and acknowledgements. It gives no new ones until every
 * other voter has answered a probe of this boot.
 *
 * <p>Whatever it promised, it promised to one of them. So their highest term covers its votes, and
 * their best log covers its acknowledgements. It takes that term as already voted in, and that log
 * position as its floor: it will support no candidate below it. Neither is stored before then, so a
 * second restart starts over. Only answers count whose sender has stored its new {@linkplain Lives
 * life}.
 *
 * <p>A lone voter has no other voters, but its disk may date from before the shard grew. So it asks
 * every host of the fleet. Its fleet file may be as old, so it has the centre name them. The centre
 * may share its disk, so it also gives the hosts that it does not know the time to call.
 *
 * <p>It does so even if its machine's mark vouches for the disk, since the shard may have grown
 * while the node ran on another machine. But silence is then no reason to wait any longer.
 */
final class Recovering implements Role {
  private static final int PROBE_TICKS = 2;

  /** How long an override listens for the members that are within reach. */
  private static final int OVERRIDE_TICKS = 10;

  /** An override is called off if a copy that was within reach stays silent for this long. */
  private static final int CALL_OFF_TICKS = 300;

  private final Raft raft;
  private final long nonce;

  /** Nodes to ask besides the voters that this one knows of. */
  private final Set<String> informants = new LinkedHashSet<>();

  private final Map<String, MemberStatus> answers = new LinkedHashMap<>();

  /** Hosts that have answered a lone voter that they have no log. That vouches for no promise. */
  private final Set<String> strangers = new LinkedHashSet<>();

  /** The other nodes whose copies an override must weigh, however slow they are to answer. */
  private final Set<String> copies = new LinkedHashSet<>();

  private Membership committed;
  private long highestTerm;
  private int ticks;
  private boolean overriding;
  private int leastEra;
  private boolean underMark;

  Recovering(Raft raft) {
    this.raft = raft;
    this.nonce = raft.node.random().nextLong() | 1;
    this.committed = raft.log.committedMembership();
    this.highestTerm = raft.term();
    raft.isHeir = false;
    beginLifeAfter(raft.life());
  }

  /** For a lone voter, which has no peer that must tell it of a later life before it leads. */
  static Recovering underMark(Raft raft) {
    Recovering recovering = new Recovering(raft);
    recovering.underMark = true;
    return recovering;
  }

  /**
   * The operator accepts the loss of whatever only the unreachable members hold. That may be the
   * whole era of an earlier override, so {@code leastEra} must be above it.
   */
  static boolean tryOverride(Raft raft, int leastEra, List<String> copies) {
    if (raft.role() instanceof NonMember || !raft.role().leader().isEmpty()) {
      return false;
    }
    Recovering fresh = new Recovering(raft);
    fresh.overriding = true;
    fresh.leastEra = leastEra;
    fresh.copies.addAll(copies);
    fresh.copies.remove(raft.node.name());
    fresh.informants.addAll(fresh.copies);
    raft.become(fresh);
    return true;
  }

  boolean isOverriding() {
    return overriding;
  }

  @Override
  public void tick() {
    if (ticks++ % PROBE_TICKS == 0) {
      probeAll();
    }
    if (overriding && ticks >= OVERRIDE_TICKS && answers.keySet().containsAll(copies)) {
      finishByOverride();
    } else if (overriding && ticks >= CALL_OFF_TICKS) {
      raft.become(new Recovering(raft));
    } else {
      finishIfAllAnswered();
    }
  }

  @Override
  public void receive(String from, RaftMessage message) {
    if (message.hasStatus()) {
      onStatus(from, message.getTerm(), message.getStatus());
      return;
    }
    noteSender(from, message);
    if (message.hasProbe() && mayVouch()) {
      raft.answerProbe(from, message.getProbe().getNonce());
    } else if (message.hasProbe() && committed.getVotersCount() <= 1) {
      raft.tryAnswerLoneVoter(from, message.getProbe());
    }
  }

  @Override
  public Optional<String> stuck() {
    if (ticks <= Timing.STUCK_TICKS) {
      return Optional.empty();
    }
    if (overriding) {
      return Optional.of(
          "waits to hear from %s, whose copy the override must weigh"
              .formatted(String.join(" and ", Sets.difference(copies, answers.keySet()))));
    }
    return Optional.of(
        "waits to hear from %s, because this node's disk %s"
            .formatted(
                awaitsSequencer()
                    ? "the sequencer"
                    : String.join(" and ", committed.hasPosition() ? awaited() : informants),
                describeDisk()));
  }

  /**
   * "I have nothing" is no answer, and neither is a log that is known to be old: this node may have
   * held the only other copy of an entry. An override accepts that, and looks for the best log.
   */
  private boolean mayVouch() {
    return !raft.hardState.isBlank() && (overriding || !raft.hardState.isKnownOld());
  }

  private String describeDisk() {
    if (raft.hardState.isBlank()) {
      return "holds nothing of it";
    }
    return raft.hardState.isKnownOld() ? "is an old copy" : "may have lost writes";
  }

  /**
   * Any sender may know that a member whom this one waits for has left. A probe says so itself,
   * since asking back everyone who asks would let two removed members wake each other for ever.
   */
  void noteSender(String from, RaftMessage message) {
    if (message.hasHeartbeat() || message.hasVoteRequest() || !committed.hasPosition()) {
      informants.add(from);
    } else if (message.hasProbe()) {
      learn(message.getProbe().getCommitted());
      if (overriding) {
        informants.add(from);
      }
    }
  }

  private void learn(Membership alsoCommitted) {
    if (Memberships.isNewer(alsoCommitted, committed)) {
      committed = alsoCommitted;
    }
  }

  private void beginLifeAfter(long life) {
    raft.hardState.lives.note(raft.node.name(), Lives.after(life, nonce));
    answers.clear();
  }

  private void probeAll() {
    Set<String> asked = recoveryPeers();
    asked.addAll(informants);
    if (overriding) {
      memberships().map(Memberships::everyone).forEach(asked::addAll);
      asked.remove(raft.node.name());
    }
    asked.forEach(this::probe);
  }

  private void probe(String node) {
    Probe.Builder probe = Probe.newBuilder().setNonce(nonce).setCommitted(committed);
    raft.send(node, raft.message().setProbe(probe));
  }

  private void onStatus(String from, long term, MemberStatus status) {
    learn(status.getCommitted());
    long life = status.getLivesOrDefault(raft.node.name(), 0);
    if (life > raft.life()) {
      beginLifeAfter(life);
      probeAll();
    }
    if (status.getNonce() != nonce || life != raft.life()) {
      return;
    }
    if (!status.hasLast()) {
      strangers.add(from);
      finishIfAllAnswered();
      return;
    }
    answers.put(from, status);
    highestTerm = Math.max(highestTerm, term);
    if (status.getConfirmed() && !mayVote(raft.node.name())) {
      // The true leader says that no quorum counts on this node, so a learner can join a group
      // that has lost a member.
      finish(highestTerm, bestReach());
    } else {
      finishIfAllAnswered();
    }
  }

  private void finishIfAllAnswered() {
    boolean isListening = isAlone() && ticks < Timing.LONE_TICKS;
    boolean hasAll = !awaitsSequencer() && committed.hasPosition() && awaited().isEmpty();
    if (!overriding && !isListening && (hasAll || mayTrustMark())) {
      finish(highestTerm, bestReach());
    }
  }

  private boolean mayTrustMark() {
    return underMark
        && ticks >= Timing.LONE_TICKS
        && informants.isEmpty()
        && memberships().noneMatch(each -> Memberships.isNewer(each, raft.log.membership()));
  }

  /** Settles for the best log that comes with a state. */
  private void finishByOverride() {
    String self = raft.node.name();
    Optional<Map.Entry<String, MemberStatus>> best =
        answers.entrySet().stream()
            .filter(answer -> mayLead(answer.getKey(), answer.getValue()))
            .reduce((one, other) -> isBetter(other, one) ? other : one);
    MemberStatus own = raft.status().build();
    boolean isHeir =
        raft.condition() == Condition.SOUND
            && mayLead(self, own)
            && best.map(other -> isBetter(Map.entry(self, own), other)).orElse(true);
    if (isHeir) {
      goBackIfRemoved(self, own);
    } else {
      best.ifPresent(it -> goBackIfRemoved(it.getKey(), it.getValue()));
    }
    if (best.isPresent() && raft.condition() == Condition.ABSENT) {
      // Its log would only make it refuse the candidates that can serve.
      raft.discardAll(committed);
    } else if (raft.condition() == Condition.ABSENT) {
      raft.setCondition(Condition.ABSENT); // It may be founded anew, and not on half a snapshot.
    }
    if (committed.hasPosition()) {
      raft.isHeir = isHeir;
      finish(
          Math.max(HardState.firstTermOf(leastEra), HardState.firstTermOfNextEra(highestTerm)),
          best.map(it -> it.getValue().getLast()).orElse(Positions.NONE));
    } else {
      overriding = false;
    }
  }

  /**
   * Whether an override can go on from this copy. One with no vote stands only if it has the order
   * too. A removed one must count on all of today's voters, or some could go on apart from it.
   */
  private boolean mayLead(String node, MemberStatus copy) {
    if (mayVote(node)) {
      return copy.getCondition() != Condition.ABSENT;
    }
    return copy.getCondition() == Condition.SOUND
        && copy.getOverridden()
        && (isMember(node)
            || memberships()
                .allMatch(it -> copy.getLatest().getVotersList().containsAll(it.getVotersList())));
  }

  /** Between equal logs a voter's is better, and then the name decides, so that all agree. */
  private boolean isBetter(
      Map.Entry<String, MemberStatus> one, Map.Entry<String, MemberStatus> other) {
    if (!one.getValue().getLast().equals(other.getValue().getLast())) {
      return Positions.isBefore(other.getValue().getLast(), one.getValue().getLast());
    }
    return mayVote(one.getKey()) == mayVote(other.getKey())
        ? one.getKey().compareTo(other.getKey()) < 0
        : mayVote(one.getKey());
  }

  /** If the best copy is a removed member's, its removal is among the entries that are lost. */
  private void goBackIfRemoved(String node, MemberStatus copy) {
    if (!isMember(node)) {
      committed = copy.getCommitted();
      answers.clear();
    }
  }

  private void finish(long term, Position floor) {
    if (!raft.isHeir && !isMember(raft.node.name())) {
      NonMember.retire(raft, committed);
      return;
    }
    if (raft.hardState.isBlank()) {
      raft.log.reset(Positions.NONE, committed);
    }
    raft.trustDisk(term, floor);
    raft.become(new Follower(raft, ""));
  }

  private Position bestReach() {
    return votersAnswers()
        .flatMap(answer -> Stream.of(answer.getLast(), answer.getFloor()))
        .reduce(raft.hardState.floor(), Positions::later);
  }

  /** The newest membership that is known to be committed, and all that may have followed it. */
  private Stream<Membership> memberships() {
    Stream<Membership> latest =
        Stream.concat(
            Stream.of(raft.log.membership()),
            answers.values().stream().map(MemberStatus::getLatest));
    return Stream.concat(
        Stream.of(committed), latest.filter(each -> Memberships.isNewer(each, committed)));
  }

  private boolean isMember(String node) {
    return memberships().anyMatch(membership -> Memberships.includes(membership, node));
  }

  private boolean mayVote(String node) {
    return memberships().anyMatch(membership -> Memberships.isVoter(membership, node));
  }

  /** A learner's log commits nothing, and may end at an entry that no candidate has. */
  private Stream<MemberStatus> votersAnswers() {
    return answers.entrySet().stream()
        .filter(answer -> mayVote(answer.getKey()))
        .map(Map.Entry::getValue);
  }

  private Set<String> recoveryPeers() {
    Set<String> recoveryPeers = new LinkedHashSet<>();
    memberships()
        .forEach(each -> recoveryPeers.addAll(Memberships.recoveryPeers(each, raft.node.name())));
    if (isAlone()) {
      raft.node.hosts().get().orElse(List.of()).stream()
          .filter(host -> !host.equals(raft.node.name()) && !strangers.contains(host))
          .forEach(recoveryPeers::add);
    }
    return recoveryPeers;
  }

  private boolean awaitsSequencer() {
    return isAlone() && raft.node.hosts().get().isEmpty();
  }

  private boolean isAlone() {
    return committed.getVotersList().equals(List.of(raft.node.name()));
  }

  private Set<String> awaited() {
    Set<String> awaited = recoveryPeers();
    awaited.removeAll(answers.keySet());
    return awaited;
  }
}
