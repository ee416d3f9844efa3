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
import dev.flotilla.wire.raft.Sighting;
import dev.flotilla.wire.raft.Stamp;
import java.util.Comparator;
import java.util.Optional;

/**
 * A shard's side of the witness. A sighting is an entry that a witness has seen committed.
 *
 * <p>A leader that lacks a sighting may only have been deposed, so it concludes nothing. It appends
 * the sighting to its log. That entry was made after the sighted one was committed, so in a sound
 * shard it is either never committed, or comes after the sighted one. A replica that applies it and
 * still lacks the sighted entry therefore has proof of a loss, and halts.
 */
public final class Sightings {
  private Sightings() {}

  public static Sighting of(Member member) {
    return Sighting.newBuilder().setShard(member.shard()).setStamp(member.appliedStamp()).build();
  }

  /** Gives a sighting that may take the place of this one, or else logs this one and fails. */
  public static Sighting check(Member member, Stamp sighted) {
    Leader leader = member.leader();
    if (leader == null || leader.isHandingOver()) {
      throw member.notLeader();
    }
    if (isBefore(member, sighted, Long.MAX_VALUE)) {
      return of(member);
    }
    log(member, leader, sighted);
    throw Code.CONFLICT.because("this leader of shard " + member.shard() + " lacks that entry");
  }

  /** Fails as {@link #check} does, unless the member has the entry, or there is none. */
  public static void require(Member member, Stamp sighted) {
    if (sighted.hasPosition() && !isBefore(member, sighted, Long.MAX_VALUE)) {
      check(member, sighted);
    }
  }

  /** Whether a new leader has all that its voters heard from the witnesses. If not, it logs one. */
  static boolean tryClear(Member member, Leader leader) {
    Optional<Stamp> lacked =
        member.raft.recollection.sighted().stream()
            .filter(sighted -> !isBefore(member, sighted, Long.MAX_VALUE))
            .max(Comparator.comparing(Stamp::getPosition, Positions.ORDER));
    if (lacked.isPresent() && !leader.isInDoubt && !leader.isHandingOver()) {
      leader.isInDoubt = true;
      log(member, leader, lacked.get());
    }
    return lacked.isEmpty();
  }

  private static void log(Member member, Leader leader, Stamp sighted) {
    leader.append(LogEntry.newBuilder().setSighting(sighted));
    member.settle();
  }

  /** Call it once the entry that holds a sighting has been applied. */
  static void onApplied(Member member, long index, Entry entry) {
    // An entry of an earlier era is applied only after an override, which has accepted the loss.
    if (HardState.era(entry.term) == member.era() && !isBefore(member, entry.sighting(), index)) {
      Halted.halt(
          member.raft,
          Halt.newBuilder()
              .setSighting(entry.sighting())
              .setEntry(Positions.of(entry.term, index))
              .build());
    }
  }

  /**
   * Whether the sighted entry is from before an override, or was applied here before {@code index}.
   */
  private static boolean isBefore(Member member, Stamp sighted, long index) {
    return Terms.eraOf(sighted) < member.wholeSinceEra()
        || (sighted.getPosition().getIndex() < index && member.hasApplied(sighted));
  }
}
