package dev.flotilla.raft.log;

import static com.google.common.base.Preconditions.checkState;

import dev.flotilla.wire.raft.Halt;
import dev.flotilla.wire.raft.Position;
import dev.flotilla.wire.raft.ReplicaRecord;
import org.jspecify.annotations.Nullable;

/** What binds a replica's future votes. See {@link ReplicaRecord} for the fields. */
public final class HardState {
  /** An operator's override moves the term into a new era, far above any that was reached. */
  private static final int ERA_SHIFT = 32;

  public final Lives lives;

  private long incarnation;
  private long term;
  private String vote;
  private Position floor;
  private boolean knownOld;
  private boolean unsure;
  private @Nullable Halt halt;
  private boolean unsaved;

  public HardState(ReplicaRecord record) {
    this.lives = new Lives(record.getLivesMap());
    this.incarnation = record.getIncarnation();
    this.term = record.getTerm();
    this.vote = record.getVote();
    this.floor = record.getFloor();
    this.knownOld = record.getKnownOld();
    this.unsure = record.getUnsure();
    this.halt = record.hasHalt() ? record.getHalt() : null;
  }

  public static long era(long term) {
    return term >>> ERA_SHIFT;
  }

  static boolean beginsEra(long term) {
    return term == firstTermOf(era(term));
  }

  public static long firstTermOf(long era) {
    return era << ERA_SHIFT;
  }

  /** The node knows nothing of what it may have promised. */
  public boolean isBlank() {
    return incarnation == 0;
  }

  /** The disk is proven to have lost synced writes. After a mere reboot it only may have. */
  public boolean isKnownOld() {
    return knownOld;
  }

  /**
   * "I have nothing" is no answer, and neither is a log that is known to be old: this node may have
   * held the only other copy of an entry.
   */
  public boolean mayVouch() {
    return !isBlank() && !isKnownOld();
  }

  /**
   * Two voters have recovered on each other's word, so both disks may have gone back unseen, and no
   * sequencer has checked the shard since. The doubt goes with votes to the leader, and with its
   * heartbeats to all members.
   */
  public boolean isUnsure() {
    return unsure;
  }

  public void setUnsure(boolean isUnsure) {
    unsaved |= unsure != isUnsure;
    unsure = isUnsure;
  }

  public long incarnation() {
    return incarnation;
  }

  public long term() {
    return term;
  }

  public Position floor() {
    return floor;
  }

  public Position startOfEra() {
    return Positions.startOfEra(era(term));
  }

  public @Nullable Halt halt() {
    return halt;
  }

  /** The halt lasts until the term is in a later era, or the copy is given up. */
  public void setHalt(Halt halt) {
    this.halt = halt;
    unsaved = true;
  }

  private void setTerm(long next) {
    checkState(next >= term, "the term would go back");
    if (era(next) > era(term)) {
      halt = null;
    }
    term = next;
  }

  public void enterTerm(long next) {
    checkState(next != term, "the term's vote would be forgotten");
    setTerm(next);
    vote = "";
    unsaved = true;
  }

  public boolean hasVotedFor(String candidate) {
    return vote.equals(candidate);
  }

  public boolean tryVote(String candidate) {
    if (vote.isEmpty()) {
      vote = candidate;
      unsaved = true;
    }
    return vote.equals(candidate);
  }

  /** Replaces the promises by ones that cover all that the replica can have made. */
  public void restore(long incarnation, long term, String vote, Position floor) {
    this.incarnation = incarnation;
    setTerm(term);
    this.vote = vote;
    this.floor = floor;
    knownOld = false;
    unsaved = true;
  }

  public void makeBlank() {
    restore(0, term, vote, Positions.NONE);
    halt = null;
  }

  /** No run of the node is to take this record for all that the replica has promised. */
  public void distrust() {
    restore(~incarnation | 1, term, vote, floor);
  }

  /** Nobody counts on the answers of a blank replica, so lives alone give it no record. */
  public boolean isUnsaved() {
    return unsaved || (lives.isUnsaved() && !isBlank());
  }

  /** The caller stores the record. */
  public ReplicaRecord.Builder save() {
    unsaved = false;
    ReplicaRecord.Builder record = ReplicaRecord.newBuilder();
    if (halt != null) {
      record.setHalt(halt);
    }
    return record
        .setIncarnation(incarnation)
        .setTerm(term)
        .setVote(vote)
        .setFloor(floor)
        .setKnownOld(knownOld)
        .setUnsure(unsure)
        .putAllLives(lives.save());
  }
}
