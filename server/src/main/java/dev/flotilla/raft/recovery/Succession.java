package dev.flotilla.raft.recovery;

import dev.flotilla.raft.core.Candidate;
import dev.flotilla.raft.core.Follower;
import dev.flotilla.raft.core.Raft;
import dev.flotilla.raft.log.Entry;
import dev.flotilla.raft.log.HardState;
import dev.flotilla.raft.log.Lives;
import dev.flotilla.raft.log.Log;
import dev.flotilla.raft.log.Positions;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.raft.Appointment;
import dev.flotilla.wire.raft.Copy;
import dev.flotilla.wire.raft.Halt;
import dev.flotilla.wire.raft.LogEntry;
import dev.flotilla.wire.raft.Membership;
import dev.flotilla.wire.raft.Position;
import dev.flotilla.wire.raft.Stamp;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's part in an override. It decides nothing: it reports to the sequencer, and obeys. */
public final class Succession {
  private static final Logger LOG = LoggerFactory.getLogger(Succession.class);

  private Succession() {}

  public static Copy.Builder describe(Raft raft, Stamp sought) {
    Log log = raft.log;
    Copy.Builder copy = Copy.newBuilder();
    Halt halt = raft.hardState.halt();
    if (halt != null && halt.hasObservedCommit()) {
      copy.setLacked(halt.getObservedCommit());
    }
    if (sought.hasPosition()
        && log.has(sought.getPosition())
        && raft.termIdAt(sought.getPosition()) == sought.getTermId()) {
      copy.setFound(sought);
    }
    return copy.setEmpty(raft.isEmpty())
        .setIncarnation(raft.node.incarnation())
        .setEra(Math.toIntExact(HardState.era(raft.term())))
        .setKnowsLeader(raft.knowsLeader())
        .setHalted(halt != null)
        .setMayVouch(raft.hardState.mayVouch())
        .setTakesPart(raft.takesPart())
        .setFloor(raft.hardState.floor())
        .setInLatestLife(raft.isInLatestLife)
        .setCommitted(log.committedMembership())
        .setLatest(log.membership())
        .setCondition(raft.condition())
        .setBase(log.base())
        .setCommit(log.positionAt(log.commit()))
        .setLast(log.last())
        .putAllLives(raft.hardState.lives.all());
  }

  /** The heir appends the era's first entry, and any other member gets ready to vote for it. */
  public static void accept(Raft raft, Appointment order) {
    Membership members = order.getMembership();
    Position first = members.getPosition();
    boolean isHeir = order.getHeir().equals(raft.node.name());
    if (order.getIncarnation() != raft.node.incarnation()
        || raft.term() != first.getTerm()
        || (isHeir && raft.log.lastIndex() + 1 != first.getIndex())) {
      throw Code.CONFLICT.because(
          "shard %s has changed on %s since it was fenced".formatted(raft.shard, raft.node.name()));
    }
    raft.givingUp.learn(members);
    if (isHeir || !raft.takesPart() || raft.life() < knownLife(raft, members)) {
      beginLife(raft, members);
    }
    if (isHeir) {
      LOG.warn("Shard {} is overridden, and goes on from this node's copy", raft.shard);
      LogEntry entry = LogEntry.newBuilder().setTerm(raft.term()).setMembership(members).build();
      raft.log.append(new Entry(entry.toByteString()));
      if (raft.isEligible()) {
        Candidate.canvass(raft);
      }
    }
  }

  /** Whatever promises the disk has lost were made in earlier eras, and bind nobody any more. */
  private static void beginLife(Raft raft, Membership members) {
    long last = Math.max(raft.life(), knownLife(raft, members));
    raft.hardState.lives.note(raft.node.name(), Lives.after(last, raft.node.random().nextLong()));
    if (raft.hardState.isBlank()) {
      raft.discardAll(members.toBuilder().setPosition(Positions.NONE).build());
    }
    raft.trustDisk(raft.term(), members.getPosition());
    raft.become(new Follower(raft, ""));
  }

  private static long knownLife(Raft raft, Membership members) {
    return members.getLivesOrDefault(raft.node.name(), 0);
  }
}
