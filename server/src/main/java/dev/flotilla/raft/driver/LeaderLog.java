package dev.flotilla.raft.driver;

import com.google.protobuf.ByteString;
import dev.flotilla.raft.core.Leader;
import dev.flotilla.raft.log.HardState;
import dev.flotilla.raft.log.Log;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.raft.Position;
import dev.flotilla.wire.raft.Stamp;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/**
 * What a shard has committed, as its leader of one term gives it to a backup. For the loop only.
 */
public final class LeaderLog {
  /** The shard's keys at one entry. Wait for one read before the next, and before closing. */
  public final class State {
    private final StateReader reader = member.reader();

    /**
     * Gives about {@code maxBytes} to {@code sink}, on a background thread, and says if more is
     * left.
     */
    public CompletableFuture<Boolean> read(int maxBytes, BiConsumer<byte[], byte[]> sink) {
      return reader
          .step(maxBytes, sink)
          .thenApply(step -> {
            if (!member.isOnlyVoter() && !member.beyondRepair.containsAll(step.damaged())) {
              if (isCurrent()) {
                member.markDamaged();
              }
              throw Code.UNAVAILABLE.because("the leader's copy of the shard is damaged");
            }
            return !step.isLast();
          });
    }

    public void close() {
      reader.close();
    }
  }

  private final Member member;
  private final Leader leader;
  private final Log log;

  public LeaderLog(Member member, Leader leader) {
    this.member = member;
    this.leader = leader;
    this.log = member.raft.log;
  }

  public int shard() {
    return member.shard();
  }

  public boolean isCurrent() {
    return member.leader() == leader;
  }

  /**
   * Comes true once a majority has answered a round that left after this call, which proves that
   * nobody else led before it.
   */
  public BooleanSupplier confirmation() {
    long round = leader.confirmation.askRound();
    return () -> leader.confirmation.isConfirmed(round);
  }

  public Position applied() {
    return log.positionAt(log.applied());
  }

  /** See {@link Replica#wholeSinceEra}. */
  public long wholeSinceEra() {
    return member.wholeSinceEra();
  }

  public Position positionAt(long index) {
    return log.positionAt(index);
  }

  /**
   * Whether the log has this entry and all after it. An earlier era never counts, since some of
   * what was committed in it may have been given up.
   */
  public boolean continues(Position position) {
    return HardState.era(position.getTerm()) == HardState.era(member.raft.term())
        && position.getIndex() >= log.base().getIndex()
        && log.has(position);
  }

  /**
   * The id of the term in which the shard applied an entry of that index. It is empty if the
   * position is from before an override, or shows by itself that the shard has not come through it.
   */
  public OptionalLong termIdAt(Position position) {
    Stamp own = member.stampOf(position);
    return log.has(position) && member.hasApplied(own)
        ? OptionalLong.of(own.getTermId())
        : OptionalLong.empty();
  }

  /** The applied entries after an index, each an encoded {@code LogEntry}. */
  public List<ByteString> read(long after, int maxBytes) {
    return log.read(after + 1, log.applied(), maxBytes).stream().map(entry -> entry.bytes).toList();
  }

  /** See {@code Replicas.keepLogsUntilReleased}. */
  public void release(long through) {
    leader.release(through);
  }

  public State state() {
    return new State();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof LeaderLog that && leader == that.leader;
  }

  @Override
  public int hashCode() {
    return shard();
  }
}
