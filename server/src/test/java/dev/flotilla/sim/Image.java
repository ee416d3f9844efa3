package dev.flotilla.sim;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Arrays.compareUnsigned;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.View;
import java.util.Arrays;

/** What a store shows at one moment. Like a real store, it hands out copies of its bytes. */
public final class Image implements View {
  static final Image EMPTY = new Image(new Tree[Space.values().length], null, null);

  private final Tree[] spaces;

  /** The last index that each shard has appended to the store's log. */
  private final Tree logEnds;

  /** The bytes that the disk had then, if this is a backup. */
  final Platter.Contents contents;

  private Image(Tree[] spaces, Tree logEnds, Platter.Contents contents) {
    this.spaces = spaces;
    this.logEnds = logEnds;
    this.contents = contents;
  }

  /** 0 if the store's log has none of the shard's entries. */
  public long logEnd(int shard) {
    byte[] key = Ints.toByteArray(shard);
    Tree found = Tree.ceiling(logEnds, key);
    return found != null && Arrays.equals(found.key(), key)
        ? Longs.fromByteArray(found.value())
        : 0;
  }

  Image withLogEnd(int shard, long index) {
    return new Image(
        spaces, Tree.put(logEnds, Ints.toByteArray(shard), Longs.toByteArray(index)), null);
  }

  Image backedBy(Platter.Contents contents) {
    return new Image(spaces, logEnds, contents);
  }

  Store.Snapshot snapshot() {
    return new Store.Snapshot() {
      private boolean closed;

      @Override
      public byte[] get(Space space, byte[] key) {
        checkState(!closed, "the snapshot is closed");
        return Image.this.get(space, key);
      }

      @Override
      public Scan scan(Space space, byte[] from, byte[] until) {
        checkState(!closed, "the snapshot is closed");
        return Image.this.scan(space, from, until);
      }

      @Override
      public void close() {
        closed = true;
      }
    };
  }

  Image with(Batch batch) {
    Tree[] next = spaces.clone();
    for (Batch.Change change : batch.changes()) {
      switch (change) {
        case Batch.Put(Space space, byte[] key, byte[] value) ->
            next[space.ordinal()] = Tree.put(next[space.ordinal()], key, value);
        case Batch.Delete(Space space, byte[] key) ->
            next[space.ordinal()] = Tree.remove(next[space.ordinal()], key, Tree.successor(key));
        case Batch.DeleteRange(Space space, byte[] from, byte[] until) -> {
          checkArgument(compareUnsigned(from, until) <= 0, "a range ends before it starts");
          next[space.ordinal()] = Tree.remove(next[space.ordinal()], from, until);
        }
      }
    }
    return new Image(next, logEnds, null);
  }

  @Override
  public byte[] get(Space space, byte[] key) {
    Tree found = Tree.ceiling(spaces[space.ordinal()], key);
    return found != null && Arrays.equals(found.key(), key) ? found.value().clone() : null;
  }

  @Override
  public Scan scan(Space space, byte[] from, byte[] until) {
    return new Scan() {
      private byte[] nextKey = from;
      private Tree current;
      private boolean closed;

      @Override
      public boolean next() {
        return seek(nextKey);
      }

      @Override
      public boolean seek(byte[] key) {
        checkState(!closed, "the scan is closed");
        checkArgument(compareUnsigned(key, from) >= 0, "a seek before the range");
        Tree found = Tree.ceiling(spaces[space.ordinal()], key);
        current = found != null && compareUnsigned(found.key(), until) < 0 ? found : null;
        nextKey = current == null ? key : Tree.successor(current.key());
        return current != null;
      }

      @Override
      public byte[] key() {
        return current.key().clone();
      }

      @Override
      public byte[] value() {
        return current.value().clone();
      }

      @Override
      public void close() {
        closed = true;
        current = null;
      }
    };
  }
}
