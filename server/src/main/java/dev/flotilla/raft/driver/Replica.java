package dev.flotilla.raft.driver;

import com.google.protobuf.ByteString;
import dev.flotilla.raft.core.Confirmation;
import dev.flotilla.runtime.Completion;
import dev.flotilla.runtime.Failure;
import dev.flotilla.wire.raft.LeaderAck;
import dev.flotilla.wire.raft.Stamp;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** This node's member of one Raft group, as its state machine sees it. Use it on the loop only. */
public interface Replica {
  int shard();

  /** True from {@link StateMachine#onLeading} until {@link StateMachine#onDeposed}. */
  boolean isLeading();

  /**
   * Whether most of the shard's disks may have gone back unseen, as after a power cut, so that it
   * may have committed entries that it now lacks. That lasts until a sequencer has checked its
   * leader.
   */
  boolean isUnsure();

  /** The era rises whenever an override or a restore may have cost the log committed entries. */
  long era();

  /**
   * The era that the last override or restore began. A healing gives nothing up, so it does not
   * count.
   */
  default long wholeSinceEra() {
    return era();
  }

  /** Names the last entry that this member has applied, which is therefore committed. */
  Stamp appliedStamp();

  /**
   * Whether this member's state has come through the entry that a stamp names. It needs no log. It
   * is false for an entry that is still to be applied here, and for any of an era before {@link
   * #wholeSinceEra}, since an override or a restore may have given that entry up.
   */
  boolean hasApplied(Stamp stamp);

  /** The names of the voting members. */
  List<String> members();

  /** The members that stay behind for lack of room on their disks. Only a leader knows of any. */
  List<String> membersWithoutRoom();

  /**
   * Whether the shard has a backup that has not taken up this leader's log yet. That backup may
   * have a later history than the shard.
   */
  boolean awaitsBackup();

  /** The last entry that the shard's backup has. It is past every entry if none follows the log. */
  default long backedUpThrough() {
    return Long.MAX_VALUE;
  }

  /** A {@code NOT_LEADER} failure that hints at the leader, if this member knows one. */
  Failure notLeader();

  /**
   * Appends a command. While this member leads, commands are applied in the order proposed. Once
   * one proposal has failed, all later ones fail until the next {@link StateMachine#onLeading}. The
   * caller bounds what it has in flight. The command is copied, so it may be a view of a buffer
   * that the caller uses again. One of over 1 MiB would delay the other shards' entries, so callers
   * split them.
   *
   * @param outcome is done just after the command has been applied. It fails with {@code
   *     NOT_LEADER} if the command never entered the log, and with {@code OUTCOME_UNKNOWN} if
   *     leadership was lost after it did.
   */
  void propose(ByteString command, Completion outcome);

  /** Proposes a command, with the outcome as a future. */
  default CompletableFuture<Void> propose(ByteString command) {
    return Completion.futureOf(outcome -> propose(command, outcome));
  }

  /**
   * The same, for a command that no query waits for. On a busy node it waits a few milliseconds to
   * share another's round. It keeps its place in the order.
   */
  default CompletableFuture<Void> proposeUnhurried(ByteString command) {
    return propose(command);
  }

  /**
   * Completes once the links have room for a large command, or the term has ended. It waits for a
   * link that the commit does not need only while it {@code hasTime}. It may be cancelled. Act on
   * it in a later task.
   */
  default CompletableFuture<Void> turnForLarge(int bytes, BooleanSupplier hasTime) {
    return CompletableFuture.completedFuture(null);
  }

  /**
   * Completes once it is certain that no other member had led a later term at the time of this
   * call: after a round that a quorum has answered. Call it after the read that it is to vouch for.
   * It fails with {@code NOT_LEADER}.
   */
  void confirmLeadership(Completion outcome);

  /** Confirms the leader, with the outcome as a future. */
  default CompletableFuture<Void> confirmLeadership() {
    return Completion.futureOf(this::confirmLeadership);
  }

  /**
   * Whether this member leads, and what {@code node} has said shows that no other member had led a
   * later term by then. A read whose client asked before then needs no {@link #confirmLeadership}.
   */
  boolean isConfirmedBy(String node, LeaderAck ack);

  /**
   * Like {@link #isConfirmedBy}, for a third node, which asks {@code node} itself and checks that
   * the answer {@link #meets} this. It is empty unless this member leads, and the two are a quorum.
   */
  default Optional<LeaderAck> neededFrom(String node) {
    return Optional.empty();
  }

  static boolean meets(LeaderAck given, LeaderAck needed) {
    return Confirmation.meets(given, needed);
  }

  /**
   * Whether this member leads as the only voter, so that reads that have run need not wait for
   * {@link #confirmLeadership}. Any thread may ask, and it allocates nothing.
   */
  boolean leadsAlone();

  /**
   * For the next minutes, leaves leading to any other member that is fit for it and has not asked
   * the same.
   */
  void avoidLeading();
}
