package dev.flotilla.shard;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.raft.driver.Replica;
import dev.flotilla.raft.driver.StateMachine;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Watermark;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.shard.Command;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A replicated state machine that follows the catalog feed: a data shard, or a shard of the ledger.
 *
 * <p>Each entry names the shard's previous one, and is applied only when that is the cursor. So a
 * duplicate changes nothing and a gap is never skipped, whoever delivers entries and however often.
 */
public abstract class Shard implements StateMachine {
  private static final char CURSOR = '^';

  /** A caller that waits for an entry then asks again, and so finds any new leader. */
  private static final Duration ENTRY_WAIT = Duration.ofMillis(500);

  protected final NodeContext context;
  protected final Replica replica;

  /** The last entry applied. */
  private long cursor;

  private long storedCursor;

  /** This watermark follows the cursor, for those who wait. */
  private final Watermark applied;

  /** On the leader, the last entry proposed, and the proposal that holds it. */
  private long proposedCursor;

  private CompletableFuture<Void> lastProposal = CompletableFuture.completedFuture(null);

  /** On the leader, the last level proposed. */
  private int proposedLevel;

  protected Shard(NodeContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    this.cursor = storedCursor(context.store(), replica.shard());
    this.storedCursor = cursor;
    this.applied = new Watermark(cursor);
  }

  /** A shard's cursor as of its last checkpoint. */
  public static long storedCursor(View store, int shard) {
    byte[] stored = store.get(Space.STATE, key(shard, CURSOR).bytes());
    return stored == null ? 0 : Longs.fromByteArray(stored);
  }

  /** The start of a key in a shard's replicated state. */
  public static Key key(int shard, char tag) {
    return new Key().int32(shard).tag(tag);
  }

  /** Applies the shard's next feed entry. The store shows the effects of all earlier ones. */
  protected abstract void applyEntry(long index, Entry entry, Batch batch);

  /**
   * True while a leader moves its cursor by commands of its own. It then calls {@link #resumeFeed}.
   * Until then it confirms no entry: a restore may have applied a delete that does not hold in the
   * read regions yet.
   */
  public boolean isStarting() {
    return false;
  }

  /**
   * On the leader, perhaps many times. The entry is proposed only when this is complete at once.
   */
  protected CompletableFuture<Void> makeWayFor(Entry entry) {
    return CompletableFuture.completedFuture(null);
  }

  /** On the leader, which is about to propose a feed entry. */
  protected void beforeFeedEntry(Entry entry) {}

  /** Applies a command that was given to {@link #propose}. */
  protected abstract void applyOwn(long index, ByteString command, Batch batch);

  /**
   * The level by whose rules entries are applied. Replicas hear of a finalize at different points
   * of the log, so what they store must depend on this, and never on their node's level.
   */
  public abstract int level();

  /** The command that raises {@link #level}. */
  protected abstract MessageLite levelCommand(int level);

  /**
   * Has a leader log its node's level. A shard that has had no feed entry must log nothing, or its
   * founding could not be abandoned.
   */
  public final void followLevel() {
    if (replica.isLeading() && !isStarting() && proposedCursor > 0) {
      proposeLevel();
    }
  }

  private void proposeLevel() {
    if (proposedLevel < context.level().get()) {
      proposedLevel = context.level().get();
      propose(levelCommand(proposedLevel));
    }
  }

  public final Replica replica() {
    return replica;
  }

  public final long cursor() {
    return cursor;
  }

  /**
   * Commits those of the published {@code entries} that continue the shard's feed, and gives the
   * cursor that results.
   *
   * @param delivered the shard has once committed its entries up to here
   */
  public final CompletableFuture<Long> follow(List<Entry> entries, long delivered) {
    if (!replica.isLeading()) {
      return failedFuture(replica.notLeader());
    }
    if (isStarting()) {
      return CompletableFuture.completedFuture(cursor);
    }
    CompletableFuture<Void> obstacle = null;
    for (Entry entry : entries) {
      checkState(entry.getShard() == replica.shard(), "given another shard's entry");
      if (entry.getPreviousInShard() < proposedCursor) {
        continue;
      }
      if (entry.hasDatabaseCreated() && entry.getSequence() > delivered && replica.isUnsure()) {
        break; // It may have made that database before, and confirmed writes to it.
      }
      // Way is made for later entries meanwhile, so that their waits do not add up.
      CompletableFuture<Void> way = makeWayFor(entry);
      if (entry.getPreviousInShard() == proposedCursor && !way.isDone()) {
        obstacle = way;
      } else if (entry.getPreviousInShard() == proposedCursor) {
        proposeLevel();
        beforeFeedEntry(entry);
        proposedCursor = entry.getSequence();
        ByteString command =
            Command.newBuilder()
                .setEntry(entry.getSequence() <= delivered ? again(entry) : entry)
                .build()
                .toByteString();
        lastProposal =
            entry.hasDatabaseDeleted()
                ? replica.proposeUnhurried(command)
                : replica.propose(command);
      }
    }
    return obstacle == null
        ? lastProposal.thenApply(_ -> cursor)
        : obstacle.thenCompose(_ -> follow(entries, delivered));
  }

  /**
   * Only a shard whose disks have gone back commits an entry again. A create then marks its
   * database as lost, and does not make it anew without its writes.
   */
  private static Entry again(Entry entry) {
    return entry.hasDatabaseCreated()
        ? entry.toBuilder().setObjectRestored(entry.getDatabaseCreated()).build()
        : entry;
  }

  /**
   * Completes once the leader has applied a published entry. A follower's word would not do, since
   * its leader may not have applied a delete yet, and would still answer reads.
   */
  public final CompletableFuture<Void> applying(long sequence) {
    if (!replica.isLeading()) {
      return failedFuture(replica.notLeader());
    }
    if (isStarting()) {
      return failedFuture(Code.UNAVAILABLE.because("the shard's leader does not serve yet"));
    }
    return Futures.within(
            context.loop(),
            ENTRY_WAIT,
            applied.reaching(sequence).copy(),
            () -> Code.UNAVAILABLE.because("the shard has not committed entry " + sequence))
        .thenComposeAsync(
            _ ->
                replica.isLeading()
                    ? CompletableFuture.completedFuture(null)
                    : failedFuture(replica.notLeader()),
            context.loop());
  }

  /** Runs {@code read} on the leader, and answers once it is sure to have seen every commit. */
  public final <T> CompletableFuture<T> readLatest(Supplier<T> read) {
    if (!replica.isLeading()) {
      return failedFuture(replica.notLeader());
    }
    CompletableFuture<T> result = CompletableFuture.supplyAsync(read, Runnable::run);
    return replica.confirmLeadership().thenCompose(_ -> result);
  }

  /** See {@link Replica#propose}. */
  public final CompletableFuture<Void> propose(MessageLite command) {
    return replica.propose(own(command));
  }

  /** See {@link Replica#proposeUnhurried}. */
  public final CompletableFuture<Void> proposeUnhurried(MessageLite command) {
    return replica.proposeUnhurried(own(command));
  }

  private static ByteString own(MessageLite command) {
    return Command.newBuilder().setOwn(command.toByteString()).build().toByteString();
  }

  /** A subclass with commands that are not protobuf overrides this, and passes the others on. */
  @Override
  public void apply(long index, ByteString bytes, Batch batch) {
    Command command = Records.parse(Command.parser(), bytes);
    if (command.hasOwn()) {
      applyOwn(index, command.getOwn(), batch);
    } else if (command.getEntry().getPreviousInShard() == cursor) {
      cursor = command.getEntry().getSequence();
      applyEntry(index, command.getEntry(), batch);
      applied.raise(cursor);
    }
  }

  /** Subclasses that override this call it first. */
  @Override
  public void checkpoint(Batch batch) {
    if (storedCursor != cursor) {
      storedCursor = cursor;
      batch.put(Space.STATE, key(replica.shard(), CURSOR).bytes(), Longs.toByteArray(cursor));
    }
  }

  /** Subclasses that override this call it first. */
  @Override
  public void onLeading() {
    resumeFeed();
  }

  /** On a leader that has no feed entry in flight. */
  protected final void resumeFeed() {
    proposedCursor = cursor;
    proposedLevel = level();
    lastProposal = CompletableFuture.completedFuture(null);
  }
}
