package dev.flotilla.raft.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.raft.log.Entries;
import dev.flotilla.raft.log.Log;
import dev.flotilla.raft.log.Positions;
import dev.flotilla.raft.log.RaftKeys;
import dev.flotilla.sim.MemoryStore;
import dev.flotilla.sim.Topologies;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.EntryLog;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.raft.Append;
import dev.flotilla.wire.raft.AppendReply;
import dev.flotilla.wire.raft.ChangeMembers;
import dev.flotilla.wire.raft.Heartbeat;
import dev.flotilla.wire.raft.LogEntry;
import dev.flotilla.wire.raft.MemberStatus;
import dev.flotilla.wire.raft.Membership;
import dev.flotilla.wire.raft.Position;
import dev.flotilla.wire.raft.Probe;
import dev.flotilla.wire.raft.RaftMessage;
import dev.flotilla.wire.raft.ReplicaRecord;
import dev.flotilla.wire.raft.VoteReply;
import dev.flotilla.wire.raft.VoteRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The core alone, as member a of a, b and c. Section numbers are the Raft paper's. */
final class RaftTest {
  /** What a checkpoint needs of a core that has no state machine. */
  private final class LogOnly implements EntryLog.Owner {
    @Override
    public boolean stageSomeState() {
      return true;
    }

    @Override
    public long prepareCheckpoint() {
      Batch start = new Batch();
      long oldest = raft.log.prepareCheckpoint(start);
      store.stage(start);
      return oldest;
    }
  }

  private static final List<String> VOTERS = List.of("a", "b", "c");

  private MemoryStore store = new MemoryStore();
  private final List<RaftMessage> early = new ArrayList<>();
  private final List<RaftMessage> late = new ArrayList<>();
  private Raft raft;
  private long now;

  @BeforeEach
  void found() {
    start(/* incarnation= */ 1);
    raft.found(Membership.newBuilder().addAllVoters(VOTERS).addAllTarget(VOTERS).build(), now);
    drain();
  }

  /** Section 5.2. */
  @Test
  void votesOnceInATermAlsoAcrossARestart() {
    assertThat(votesFor("b", 2, Positions.of(1, 1))).isTrue();
    start(1);
    tick();
    tick(); // The catalog has answered.
    assertThat(votesFor("c", 2, Positions.of(1, 1))).isFalse();
    assertThat(votesFor("b", 2, Positions.of(1, 1))).isTrue();
    assertThat(votesFor("c", 3, Positions.of(1, 1))).isTrue();
  }

  /** Section 5.4.1. */
  @ParameterizedTest
  @CsvSource({"2,9,false", "3,2,false", "3,3,true", "3,4,true", "4,2,true"})
  void votesOnlyForALogAsUpToDateAsItsOwn(long term, long index, boolean granted) {
    append(3, Positions.of(1, 1), 0, 2, 3);
    assertThat(votesFor("c", 5, Positions.of(term, index))).isEqualTo(granted);
  }

  /** Section 5.3. */
  @Test
  void replacesOnlyEntriesThatConflict() {
    append(2, Positions.of(1, 1), 0, 2, 2, 2);
    append(2, Positions.of(1, 1), 0, 2);
    assertThat(terms()).containsExactly(2L, 2L, 2L);
    append(3, Positions.of(2, 2), 0, 3);
    start(1);
    assertThat(terms()).containsExactly(2L, 3L);
  }

  @Test
  void acknowledgesOnlyAfterTheSyncAndRejectsByWholeTerms() {
    append(4, Positions.of(1, 1), 0, 2, 4, 4, 4);
    assertThat(early).isEmpty();
    assertThat(late.getFirst().getAppendReply().getMatched()).isEqualTo(5);
    append(5, Positions.of(3, 5), 0);
    assertThat(early.getFirst().getAppendReply().getRetryFrom()).isEqualTo(Positions.of(2, 2));
  }

  @Test
  void commitsNoEntryThatTheLeaderHasNotVouchedFor() {
    append(2, Positions.of(1, 1), 0, 2, 2);
    append(3, Positions.of(2, 2), 3);
    assertThat(raft.log.commit()).isEqualTo(2);
    step("b", message(3).setHeartbeat(Heartbeat.newBuilder().setCommit(Positions.of(3, 3))));
    assertThat(raft.log.commit()).isEqualTo(2);
  }

  @Test
  void haltsAndKeepsItsLogIfALeaderContradictsACommittedEntry() {
    append(2, Positions.of(1, 1), 2, 2);
    append(3, Positions.of(1, 1), 0, 3);
    assertThat(raft.role()).isInstanceOf(Halted.class);
    assertThat(raft.log.last()).isEqualTo(Positions.of(2, 2));
  }

  /** Section 5.4.2, figure 8. */
  @Test
  void commitsAnEarlierTermsEntryOnlyAlongWithOneOfItsOwn() {
    append(2, Positions.of(1, 1), 0, 2);
    long stream = winElection();
    acknowledge(stream, 2);
    assertThat(raft.log.commit()).isEqualTo(1);
    acknowledge(stream, 3);
    assertThat(raft.log.commit()).isEqualTo(3);
  }

  @Test
  void dropsAnAcknowledgementFromBeforeTheFollowersRestart() {
    long stream = winElection();
    step("b", message(0).setProbe(Probe.newBuilder().setNonce(1)));
    acknowledge(stream, 2);
    assertThat(raft.log.commit()).isEqualTo(1);
  }

  @Test
  void changesMembersOnlyAfterACommitInItsTermAndOneChangeAtATime() {
    long stream = winElection();
    Leader leader = (Leader) raft.role();
    leader.retarget(ChangeMembers.newBuilder().addAllMembers(List.of("a", "b", "d")).build());
    assertThat(raft.log.membership().getTargetList()).isEqualTo(VOTERS);
    acknowledge(stream, 2);
    leader.retarget(ChangeMembers.newBuilder().addAllMembers(List.of("a", "b", "d")).build());
    leader.retarget(ChangeMembers.newBuilder().addAllMembers(List.of("a", "b", "e")).build());
    assertThat(raft.log.membership().getTargetList()).containsExactly("a", "b", "d");
  }

  @Test
  void afterARebootTakesTheHighestTermAsVotedInAndTheBestLogAsItsFloor() {
    start(/* incarnation= */ 2);
    tick();
    long nonce = early.getFirst().getProbe().getNonce();
    answer("b", nonce, 7, Positions.of(1, 1));
    answer("c", nonce + 2, 6, Positions.of(6, 40));
    assertThat(raft.role()).isInstanceOf(Recovering.class);
    answer("c", nonce, 6, Positions.of(6, 40));
    assertThat(votesFor("c", 7, Positions.of(6, 40))).isFalse();
    assertThat(votesFor("b", 8, Positions.of(6, 39))).isFalse();
    assertThat(votesFor("c", 8, Positions.of(6, 40))).isTrue();
  }

  /** A floor at an entry that a crash then loses could never be reached. */
  @Test
  void answersAProbeOnlyAfterTheSync() {
    step("b", message(0).setProbe(Probe.newBuilder().setNonce(5)));
    assertThat(early).isEmpty();
    assertThat(late.getFirst().getStatus().getNonce()).isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, true"})
  void aLateFirstSuccessorStandsWhenARivalAsks(boolean standsFirst, boolean supportsRival) {
    Heartbeat.Builder heartbeat = Heartbeat.newBuilder().setCommit(raft.log.last());
    step("b", message(2).setHeartbeat(heartbeat.setStandFirst(standsFirst)));
    ((Follower) raft.role()).doubtLeader();
    now += Timing.VOTE_HOLD_NANOS + Timing.HEAD_START_NANOS;

    VoteRequest.Builder preVote = VoteRequest.newBuilder().setPreVote(true);
    step("c", message(2).setVoteRequest(preVote.setLast(raft.log.last())));

    assertThat(early.getLast().getVoteReply().getGranted()).isEqualTo(supportsRival);
    assertThat(raft.role() instanceof Candidate).isEqualTo(standsFirst);
  }

  private void start(long incarnation) {
    store = store.reopened();
    ReplicaRecord stored =
        Records.get(store, Space.LOG, RaftKeys.record(1), ReplicaRecord.parser());
    ReplicaRecord record = stored == null ? ReplicaRecord.getDefaultInstance() : stored;
    Log log =
        new Log(1, store, store.open(new LogOnly()).get(1), new Entries.Budget(1 << 20), 1 << 20);
    Raft.Node node =
        new Raft.Node(
            "a",
            incarnation,
            _ -> {},
            Tuning.DEFAULT,
            new SplittableRandom(1),
            () -> Optional.of(VOTERS),
            _ -> CompletableFuture.completedFuture(Placement.getDefaultInstance()),
            new Healing(() -> Topologies.of("a", "b", "c")),
            new Pacing(),
            String::equals);
    raft = new Raft(1, node, record, log, now);
  }

  private void drain() {
    early.clear();
    late.clear();
    Batch batch = new Batch();
    raft.drain(batch, (_, message) -> early.add(message), (_, message) -> late.add(message));
    store.write(batch);
    raft.onSynced(raft.term(), raft.log.lastIndex(), now);
  }

  private void tick() {
    now += Timing.TICK.toNanos();
    raft.tick(now);
    drain();
  }

  private void step(String from, RaftMessage.Builder message) {
    raft.step(from, message.build(), now);
    drain();
  }

  private static RaftMessage.Builder message(long term) {
    return RaftMessage.newBuilder().setShard(1).setTerm(term);
  }

  private boolean votesFor(String candidate, long term, Position last) {
    now += Timing.VOTE_HOLD_NANOS;
    step(candidate, message(term).setVoteRequest(VoteRequest.newBuilder().setLast(last)));
    return late.getFirst().getVoteReply().getGranted();
  }

  private void append(long term, Position previous, long commit, long... entryTerms) {
    Append.Builder append = Append.newBuilder().setPrevious(previous).setCommit(commit);
    LongStream.of(entryTerms)
        .forEach(
            each -> append.addEntries(LogEntry.newBuilder().setTerm(each).build().toByteString()));
    step("b", message(term).setAppend(append));
  }

  private void answer(String from, long nonce, long term, Position last) {
    MemberStatus.Builder status =
        MemberStatus.newBuilder().setNonce(nonce).setLast(last).putLives("a", raft.life());
    step(from, message(term).setStatus(status));
  }

  /** Returns the stream of the appends to b. */
  private long winElection() {
    while (!(raft.role() instanceof Candidate)) {
      tick();
    }
    for (boolean preVote : List.of(true, false)) {
      step(
          "b",
          message(raft.term())
              .setVoteReply(VoteReply.newBuilder().setPreVote(preVote).setGranted(true)));
    }
    return early.stream()
        .filter(RaftMessage::hasAppend)
        .findFirst()
        .orElseThrow()
        .getAppend()
        .getStream();
  }

  private void acknowledge(long stream, long index) {
    step(
        "b",
        message(raft.term())
            .setAppendReply(AppendReply.newBuilder().setStream(stream).setMatched(index)));
  }

  private List<Long> terms() {
    return raft.log.read(2, raft.log.lastIndex(), Integer.MAX_VALUE).stream()
        .map(entry -> entry.term)
        .toList();
  }
}
