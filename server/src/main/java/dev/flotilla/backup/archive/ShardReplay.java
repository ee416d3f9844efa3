package dev.flotilla.backup.archive;

import com.google.protobuf.ByteString;
import dev.flotilla.host.state.ShardState;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.pages.Volumes;
import dev.flotilla.raft.recovery.Restoration;
import dev.flotilla.runtime.Failure;
import dev.flotilla.shard.Shard;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.rocks.ScratchStore;
import dev.flotilla.wire.backup.IndexedPart;
import dev.flotilla.wire.backup.Part;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.shard.Command;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A data shard's state that takes logged commands away from any node, as a follower would. */
public final class ShardReplay implements ShardState.Listener {
  private static final int CACHED_RECORDS = 10_000;

  public final ShardState state;
  private final ScratchStore store;
  private long cursor;

  /** Goes on from the state that the store has. */
  public ShardReplay(ScratchStore store, int shard) {
    this.store = store;
    this.state = new ShardState(store, shard, () -> CACHED_RECORDS, this);
    this.cursor = Shard.storedCursor(store, shard);
  }

  /** Loads the chain's snapshot into an empty store. */
  public static ShardReplay fromSnapshotOf(Chain chain, ScratchStore store, int shard) {
    return fromSnapshotOf(chain, store, shard, Archive::fail);
  }

  /** The same, without the parts that cannot be read. */
  public static ShardReplay fromSnapshotOf(
      Chain chain, ScratchStore store, int shard, BiConsumer<IndexedPart, Failure> onDamage) {
    return load(chain.archive().parts(chain.snapshot(), _ -> true, onDamage), store, shard);
  }

  /** The same, for reading the pages of only one family. Applying an entry reads no page. */
  public static ShardReplay forFamily(Chain chain, ScratchStore store, int shard, long family) {
    Predicate<IndexedPart> isWanted =
        part ->
            !Volumes.areOthersPages(
                part.getFirstKey().toByteArray(), part.getLastKey().toByteArray(), family);
    return load(chain.archive().parts(chain.snapshot(), isWanted), store, shard);
  }

  private static ShardReplay load(Stream<Part> parts, ScratchStore store, int shard) {
    parts.forEachOrdered(
        part -> store.write(Restoration.batchOf(part.getKeysList(), part.getValuesList())));
    return new ShardReplay(store, shard);
  }

  /** The last entry of the feed that has been applied. */
  public long cursor() {
    return cursor;
  }

  /** The feed entry that a shard's command holds, or an empty one. */
  public static Entry feedEntryOf(ByteString command) {
    return CommitEntry.isOne(command)
        ? Entry.getDefaultInstance()
        : Records.parse(Command.parser(), command).getEntry();
  }

  public void apply(long index, ByteString bytes) {
    Batch batch = new Batch();
    if (CommitEntry.isOne(bytes)) {
      state.commit(index, new CommitEntry(bytes), batch);
    } else {
      Command command = Records.parse(Command.parser(), bytes);
      if (command.hasOwn()) {
        state.apply(index, Records.parse(DataCommand.parser(), command.getOwn()), batch);
      } else if (command.getEntry().getPreviousInShard() == cursor) {
        cursor = command.getEntry().getSequence();
        state.follow(index, command.getEntry(), batch);
      }
    }
    // A record that has changed cannot leave the cache until it is stored.
    if (index % CACHED_RECORDS == 0) {
      state.checkpoint(batch);
    }
    store.write(batch);
  }
}
