package dev.flotilla.raft.driver;

import dev.flotilla.raft.core.Halted;
import dev.flotilla.raft.core.Leader;
import dev.flotilla.raft.log.Entry;
import dev.flotilla.raft.log.HardState;
import dev.flotilla.raft.log.Positions;
import dev.flotilla.raft.log.Terms;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.raft.Halt;
import dev.flotilla.wire.raft.LogEntry;
import dev.flotilla.wire.raft.ObservedCommit;
import dev.flotilla.wire.raft.Stamp;
import java.util.Comparator;
import java.util.Optional;

/**
 * A shard's side of the witness. An observed commit is an entry that a witness has seen committed.
 *
 * <p>A leader that lacks an observed commit may only have been deposed, so it concludes nothing. It
 * appends the observed commit to its log. That entry was made after the observed one was committed,
 * so in a sound shard it is either never committed, or comes after the observed one. A replica that
 * applies it and still lacks the observed entry therefore has proof of a loss, and halts.
 */
public final class ObservedCommits {
  private ObservedCommits() {}

  public static ObservedCommit of(Member member) {
    return ObservedCommit.newBuilder()
        .setShard(member.shard())
        .setStamp(member.appliedStamp())
        .build();
  }

  /**
   * Gives an observed commit that may take the place of this one, or else logs this one and fails.
   */
  public static ObservedCommit check(Member member, Stamp observed) {
    Leader leader = member.leader();
    if (leader == null || leader.isHandingOver()) {
      throw member.notLeader();
    }
    if (isBefore(member, observed, Long.MAX_VALUE)) {
      return of(member);
    }
    log(member, leader, observed);
    throw Code.CONFLICT.because("this leader of shard " + member.shard() + " lacks that entry");
  }

  /** Fails as {@link #check} does, unless the member has the entry, or there is none. */
  public static void require(Member member, Stamp observed) {
    if (observed.hasPosition() && !isBefore(member, observed, Long.MAX_VALUE)) {
      check(member, observed);
    }
  }

  /** Whether a new leader has all that its voters heard from the witnesses. If not, it logs one. */
  static boolean tryClear(Member member, Leader leader) {
    Optional<Stamp> lacked =
        member.raft.witnessReports.observed().stream()
            .filter(observed -> !isBefore(member, observed, Long.MAX_VALUE))
            .max(Comparator.comparing(Stamp::getPosition, Positions.ORDER));
    if (lacked.isPresent() && !leader.isInDoubt && !leader.isHandingOver()) {
      leader.isInDoubt = true;
      log(member, leader, lacked.get());
    }
    return lacked.isEmpty();
  }

  private static void log(Member member, Leader leader, Stamp observed) {
    leader.append(LogEntry.newBuilder().setObservedCommit(observed));
    member.settle();
  }

  /** Call it once the entry that holds an observed commit has been applied. */
  static void onApplied(Member member, long index, Entry entry) {
    // An entry of an earlier era is applied only after an override, which has accepted the loss.
    if (HardState.era(entry.term) == member.era()
        && !isBefore(member, entry.observedCommit(), index)) {
      Halted.halt(
          member.raft,
          Halt.newBuilder()
              .setObservedCommit(entry.observedCommit())
              .setEntry(Positions.of(entry.term, index))
              .build());
    }
  }

  /**
   * Whether the observed entry is from before an override, or was applied here before {@code
   * index}.
   */
  private static boolean isBefore(Member member, Stamp observed, long index) {
    return Terms.eraOf(observed) < member.wholeSinceEra()
        || (observed.getPosition().getIndex() < index && member.hasApplied(observed));
  }
}
