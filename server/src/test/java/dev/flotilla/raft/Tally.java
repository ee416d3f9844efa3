package dev.flotilla.raft;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.flotilla.raft.driver.Member;
import dev.flotilla.raft.driver.Replica;
import dev.flotilla.raft.driver.StateMachine;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/** A state machine that counts and digests its commands, and checks the contract it is given. */
public final class Tally implements StateMachine {
  /** The latest commands are kept too, so that a snapshot has many chunks. */
  private static final int SLOTS = 40;

  public final Member member;

  /** Runs with each command that is applied. */
  public Runnable onApply = () -> {};

  private final History history;
  private int count;
  private long digest;
  private boolean leading;
  private boolean closed;
  private int proposed;
  private int confirmed;
  private boolean proposalFailed;

  Tally(Replica replica, View store, History history) {
    this.member = (Member) replica;
    this.history = history;
    byte[] stored = store.get(Space.STATE, totalKey());
    if (stored != null) {
      ByteBuffer total = ByteBuffer.wrap(stored);
      count = total.getInt();
      digest = total.getLong();
    }
    history.onState(count, digest);
    for (int slot = 0; slot < Math.min(count, SLOTS); slot++) {
      checkState(store.get(Space.STATE, slotKey(member.shard(), slot)) != null, "a partial state");
    }
  }

  public static byte[] slotKey(int shard, int slot) {
    return new Key().int32(shard).tag('s').int32(slot).bytes();
  }

  public int count() {
    return count;
  }

  public boolean isLeading() {
    return leading;
  }

  boolean isClosed() {
    return closed;
  }

  public CompletableFuture<Void> write(ByteString command) {
    int ordinal = proposed++;
    return member
        .propose(command)
        .whenComplete((_, thrown) -> {
          if (thrown == null) {
            checkState(!proposalFailed, "a proposal succeeded after one had failed");
            checkState(ordinal >= confirmed, "proposals completed out of order");
            confirmed = ordinal;
            history.onAcknowledged(count);
          } else {
            proposalFailed = true;
          }
        });
  }

  public CompletableFuture<Integer> read() {
    int seen = count;
    int acknowledged = history.acknowledged();
    boolean superseded = history.latestLedTerm() > member.raft.term();
    return member
        .confirmLeadership()
        .thenApply(_ -> {
          checkState(!superseded, "a read was confirmed after a later election");
          checkState(seen >= acknowledged, "a read missed an acknowledged write");
          return seen;
        });
  }

  @Override
  public void apply(long index, ByteString command, Batch batch) {
    checkState(!closed, "applied after close");
    onApply.run();
    batch.put(Space.STATE, slotKey(member.shard(), count % SLOTS), command.toByteArray());
    digest = (digest * 31 + command.hashCode()) * 0x9e3779b97f4a7c15L + index;
    history.onState(++count, digest);
  }

  @Override
  public void checkpoint(Batch batch) {
    checkState(!closed, "a checkpoint after close");
    batch.put(
        Space.STATE, totalKey(), ByteBuffer.allocate(12).putInt(count).putLong(digest).array());
  }

  @Override
  public void onLeading() {
    checkState(!leading && !closed && member.isLeading());
    checkState(
        count >= history.acknowledged() || member.raft.term() < history.latestLedTerm(),
        "a leader lacks an acknowledged write");
    leading = true;
    proposalFailed = false;
  }

  @Override
  public void onDeposed() {
    checkState(leading && !member.isLeading());
    leading = false;
  }

  @Override
  public void close() {
    checkState(!leading && !closed);
    closed = true;
  }

  private byte[] totalKey() {
    return new Key().int32(member.shard()).tag('t').bytes();
  }
}
