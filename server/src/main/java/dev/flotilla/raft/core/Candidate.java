package dev.flotilla.raft.core;

import dev.flotilla.raft.log.Memberships;
import dev.flotilla.wire.raft.RaftMessage;
import dev.flotilla.wire.raft.VoteReply;
import dev.flotilla.wire.raft.VoteRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Asks for votes. It first holds a pre-vote, which changes nobody's term, so a replica that was cut
 * off cannot depose a working leader when it returns.
 */
public final class Candidate implements RaftRole {
  /** A pre-vote holds out against a lesser rival for this long, and two round trips. */
  private static final int INSIST_TICKS = 2;

  private final Raft raft;
  private final VoteRequest request;
  private final int electionTicks;
  private final Set<String> supporters = new HashSet<>();
  private int ticks;

  private Candidate(Raft raft, VoteRequest.Builder request) {
    this.raft = raft;
    this.request = request.setLast(raft.log.last()).build();
    this.electionTicks = raft.electionTicks();
  }

  /** Starts a pre-vote, which goes on until it is won or a leader appears. */
  public static void canvass(Raft raft) {
    boolean isFavoured = raft.role() instanceof Follower follower && follower.isFirstSuccessor();
    Candidate candidate =
        new Candidate(raft, VoteRequest.newBuilder().setPreVote(true).setFavoured(isFavoured));
    raft.become(candidate);
    candidate.ask();
    candidate.count(raft.node.name());
  }

  /** Starts an election. The candidate's own vote counts once it is on disk. */
  static void stand(Raft raft, boolean handedOver) {
    raft.enterTerm(raft.term() + 1);
    raft.hardState.tryVote(raft.node.name());
    Candidate candidate = new Candidate(raft, VoteRequest.newBuilder().setHandedOver(handedOver));
    raft.become(candidate);
    candidate.ask();
  }

  /**
   * Returns whether to support the pre-vote of a rival whose log is good enough. Two pre-votes that
   * cross must not both succeed, or the vote splits. So the candidate of higher rank refuses at
   * first. Later it withdraws, so that a candidate that cannot win does not block one that can.
   */
  boolean tryGiveWay(String rival, VoteRequest rivals) {
    if (!request.getPreVote() || !outranks(rival, rivals)) {
      return true;
    }
    if (ticks < INSIST_TICKS + 2 * raft.roundTripTicks()) {
      return false;
    }
    raft.become(new Follower(raft, ""));
    return true;
  }

  private boolean outranks(String rival, VoteRequest rivals) {
    return rivals.getLast().equals(request.getLast())
        && (request.getFavoured() == rivals.getFavoured()
            ? raft.node.name().compareTo(rival) < 0
            : request.getFavoured());
  }

  /** The rival may have been holding its vote when it was asked, and evidently no longer is. */
  void onLesserRival(String rival) {
    if (request.getPreVote() && raft.isEligible()) {
      raft.send(rival, raft.message().setVoteRequest(request));
    }
  }

  @Override
  public void tick() {
    ticks++;
    if (!raft.isEligible()) {
      raft.become(new Follower(raft, ""));
    } else if (request.getPreVote()) {
      ask();
    } else if (ticks >= electionTicks) {
      canvass(raft);
    }
  }

  @Override
  public void receive(String from, RaftMessage message) {
    if (message.hasVoteReply()) {
      VoteReply reply = message.getVoteReply();
      if (reply.getGranted() && reply.getPreVote() == request.getPreVote()) {
        raft.witnessReports.add(reply.getObservedList());
        raft.hardState.setUnsure(raft.hardState.isUnsure() || message.getUnsure());
        count(from);
      }
    } else if (message.hasAppend() || message.hasHeartbeat() || message.hasTakeOver()) {
      raft.become(new Follower(raft, ""));
      raft.role().receive(from, message);
    }
  }

  @Override
  public void onSynced(long index) {
    if (!request.getPreVote()) {
      count(raft.node.name());
    }
  }

  @Override
  public Optional<String> stuck() {
    if (!raft.isLongLeaderless()) {
      return Optional.empty();
    }
    List<String> missing = voters().stream().filter(node -> !supporters.contains(node)).toList();
    return Optional.of("has no leader, and no vote from " + String.join(" or ", missing));
  }

  private List<String> voters() {
    return raft.log.membership().getVotersList();
  }

  private void ask() {
    for (String voter : voters()) {
      if (voter.equals(raft.node.name())) {
        continue;
      }
      if (request.getPreVote()) {
        raft.send(voter, raft.message().setVoteRequest(request));
      } else {
        raft.sendAfterSync(voter, raft.message().setVoteRequest(request));
      }
    }
  }

  private void count(String supporter) {
    supporters.add(supporter);
    if (!Memberships.isQuorum(raft.log.membership(), supporters::contains) || !raft.isEligible()) {
      return;
    }
    if (request.getPreVote()) {
      stand(raft, /* handedOver= */ false);
    } else {
      Leader.takeOffice(raft);
    }
  }
}
