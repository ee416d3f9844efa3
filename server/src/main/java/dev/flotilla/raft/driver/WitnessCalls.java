package dev.flotilla.raft.driver;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Witnesses;
import dev.flotilla.protocol.ReplicaCalls;
import dev.flotilla.raft.core.NonMember;
import dev.flotilla.raft.core.WitnessReports;
import dev.flotilla.raft.log.Memberships;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.transport.Caller;
import dev.flotilla.wire.raft.ObservedCommit;
import dev.flotilla.wire.raft.ObservedCommitsQuery;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Fills each replica's {@code WitnessReports}, with one call for each witness. */
public final class WitnessCalls {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final Duration PAUSE = Duration.ofMillis(300);

  private final Loop loop;
  private final Witnesses witnesses;
  private final Caller caller;
  private final Map<Integer, Member> members;
  private final Set<String> busy = new HashSet<>();

  public WitnessCalls(NodeContext context, Caller caller, Map<Integer, Member> members) {
    this.loop = context.loop();
    this.witnesses = new Witnesses(context);
    this.caller = caller;
    this.members = members;
  }

  public void tick() {
    List<Member> asking =
        members.values().stream()
            .filter(
                it -> it.raft.witnessReports.isAsking() && !(it.raft.role() instanceof NonMember))
            .toList();
    for (Member member : asking) {
      member.raft.witnessReports.tick();
      reviewWaits(member);
    }
    for (String witness : witnesses.names()) {
      List<Member> unanswered =
          asking.stream().filter(it -> !it.raft.witnessReports.hasAnswerOf(witness)).toList();
      if (!unanswered.isEmpty() && busy.add(witness)) {
        ask(witness, unanswered);
      }
    }
  }

  private void ask(String witness, List<Member> askers) {
    ObservedCommitsQuery query =
        ObservedCommitsQuery.newBuilder()
            .addAllShards(askers.stream().map(Member::shard).toList())
            .build();
    Futures.on(
        loop,
        caller.call(witness, ReplicaCalls.RECALL_OBSERVED_COMMITS, query, TIMEOUT),
        answer -> {
          answer.getObservedCommitsList().forEach(observedCommit -> tell(witness, observedCommit));
          onEnded(witness, askers, /* wasAnswered= */ true);
          busy.remove(witness);
        },
        _ -> {
          onEnded(witness, askers, /* wasAnswered= */ false);
          loop.schedule(PAUSE, () -> busy.remove(witness));
        });
  }

  private void tell(String witness, ObservedCommit observedCommit) {
    Member member = members.get(observedCommit.getShard());
    if (member != null) {
      member.raft.onObserved(observedCommit.getStamp());
      if (observedCommit.getStamp().hasPosition() && !isMember(witness, member)) {
        member.raft.witnessReports.stopWaitingForOutsider();
      }
      member.settle();
    }
  }

  private void onEnded(String witness, List<Member> askers, boolean wasAnswered) {
    for (Member member : askers) {
      member.raft.witnessReports.onCallEnded(witness, wasAnswered);
      reviewWaits(member);
    }
  }

  /** Nothing waits for the centre. */
  private void reviewWaits(Member member) {
    WitnessReports witnessReports = member.raft.witnessReports;
    witnessReports.stopWaitingIfTried(witnesses.names());
    if (witnesses.outsideCentre().stream()
        .allMatch(it -> isMember(it, member) || witnessReports.hasAnswerOf(it))) {
      witnessReports.stopWaitingForOutsider();
    }
  }

  private static boolean isMember(String witness, Member member) {
    return Memberships.includes(member.raft.log.membership(), witness);
  }
}
