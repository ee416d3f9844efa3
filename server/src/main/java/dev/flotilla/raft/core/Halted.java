package dev.flotilla.raft.core;

import dev.flotilla.raft.log.Entry;
import dev.flotilla.raft.log.Log;
import dev.flotilla.raft.log.Memberships;
import dev.flotilla.wire.raft.Halt;
import dev.flotilla.wire.raft.Position;
import dev.flotilla.wire.raft.RaftMessage;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica with proof that its shard has lost committed entries, because a quorum's disks went
 * back. It gives no vote, acknowledgement or answer until the shard is in a later era. It keeps its
 * log and its state, since an override may go on from them.
 */
public final class Halted implements RaftRole {
  private static final Logger LOG = LoggerFactory.getLogger(Halted.class);
  private static final int NOTICE_TICKS = 10;

  private final Raft raft;
  private final Halt halt;
  private int ticks;

  Halted(Raft raft, Halt halt) {
    this.raft = raft;
    this.halt = halt;
  }

  public static void halt(Raft raft, Halt halt) {
    if (raft.role() instanceof Halted) {
      return;
    }
    Halted halted = new Halted(raft, halt);
    LOG.error("Shard {} {}", raft.shard, halted.reason());
    raft.hardState.setHalt(halt);
    raft.become(halted);
  }

  /**
   * A leader halts as it applies an observed commit, before it has told its followers that the
   * entry is committed. The notice tells them, and each then judges its own copy.
   */
  static void onNotice(Log log, Halt notice) {
    long index = notice.getEntry().getIndex();
    if (index > log.commit() && log.has(notice.getEntry())) {
      // A member of the other history may have another entry at the same position.
      Entry entry = log.entryAt(index);
      if (entry.isObservedCommit() && entry.observedCommit().equals(notice.getObservedCommit())) {
        log.commitTo(index);
      }
    }
  }

  @Override
  public void tick() {
    if (halt.hasObservedCommit() && ticks++ % NOTICE_TICKS == 0) {
      Memberships.everyone(raft.log.membership()).stream()
          .filter(member -> !member.equals(raft.node.name()))
          .forEach(member -> raft.send(member, raft.message().setHalt(halt)));
    }
  }

  @Override
  public void receive(String from, RaftMessage message) {
    if (message.hasStatus()) {
      raft.retireIfRemoved(message.getStatus());
    }
  }

  @Override
  public Optional<String> stuck() {
    return Optional.of(reason());
  }

  private String reason() {
    Position seen = halt.getObservedCommit().getPosition();
    return "is halted on this node, because disks have been set back: "
        + (halt.hasObservedCommit()
            ? "this copy lacks entry %s of term %s, which a witness saw committed"
                .formatted(seen.getIndex(), seen.getTerm())
            : "a leader had another history than this copy");
  }
}
