package dev.flotilla.raft.recovery;

import com.google.protobuf.ByteString;
import dev.flotilla.raft.core.Follower;
import dev.flotilla.raft.core.Raft;
import dev.flotilla.raft.driver.Member;
import dev.flotilla.raft.driver.StateMachine;
import dev.flotilla.raft.log.Entry;
import dev.flotilla.raft.log.HardState;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.wire.raft.Condition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes a shard's state again from a backup, on a member that has no copy. The state counts for
 * nothing, and a restart forgets it, until the shard is founded anew on it. For the loop only.
 */
public final class Restoration {
  private final Store store;
  private final StateMachine.Factory factory;
  private final Member member;
  private final int discards;
  private @Nullable StateMachine machine;
  private int era;
  private boolean isFounded;

  public Restoration(Store store, StateMachine.Factory factory, Member member) {
    this.store = store;
    this.factory = factory;
    this.member = member;
    discardKeys(store, member.raft);
    if (member.raft.role() instanceof Follower) {
      // A snapshot that was on its way ends with the role, and must not go on into these keys.
      member.raft.become(new Follower(member.raft, ""));
    }
    this.discards = member.raft.discards();
  }

  /** Deletes, at once, whatever keys a member with no copy has left. */
  public static void discardKeys(Store store, Raft raft) {
    raft.setCondition(Condition.ABSENT);
    Batch batch = new Batch();
    raft.writeTo(batch);
    store.write(batch);
  }

  /** The command in an encoded {@code LogEntry}, or nothing if it is of another kind. */
  public static ByteString commandOf(ByteString encoded) {
    Entry entry = new Entry(encoded);
    return entry.isCommand() ? entry.payload() : ByteString.EMPTY;
  }

  public static long eraOf(long term) {
    return HardState.era(term);
  }

  public static Batch batchOf(List<ByteString> keys, List<ByteString> values) {
    Batch batch = new Batch();
    for (int i = 0; i < keys.size(); i++) {
      batch.put(Space.STATE, keys.get(i).toByteArray(), values.get(i).toByteArray());
    }
    return batch;
  }

  /** Adds keys of the snapshot. All come before the first command. */
  public void write(Batch keys) {
    checkUndisturbed();
    store.write(keys);
  }

  public void apply(long index, ByteString command) {
    Batch batch = new Batch();
    machine().apply(index, command, batch);
    store.write(batch);
  }

  /** Makes the store show all that has been applied. */
  public void checkpoint() {
    Batch batch = new Batch();
    machine().checkpoint(batch);
    store.write(batch);
  }

  /** {@code lastTerm} is the highest that the backup has. The shard must go on in a later era. */
  public void finish(long lastTerm) {
    checkpoint();
    machine().close();
    era = Math.toIntExact(HardState.era(lastTerm) + 1);
  }

  /** False once the member has found a leader elsewhere, or has deleted its keys for any reason. */
  public boolean isUndisturbed() {
    return (isFounded || member.raft.isEmpty()) && member.raft.discards() == discards;
  }

  public void onFounded() {
    isFounded = true;
  }

  /** The first era in which the shard may be founded on this state, or 0 if it is not ready. */
  public int era() {
    return isUndisturbed() ? era : 0;
  }

  private StateMachine machine() {
    checkUndisturbed();
    if (machine == null) {
      machine = factory.open(member);
    }
    return machine;
  }

  private void checkUndisturbed() {
    if (!isUndisturbed()) {
      throw Code.CONFLICT.because("shard " + member.shard() + " has been given another state");
    }
  }
}
