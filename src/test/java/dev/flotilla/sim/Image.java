package dev.flotilla.sim;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Arrays.compareUnsigned;

import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import java.util.Arrays;

/** The contents of a disk at one moment. Like a real store, it hands out copies of its bytes. */
public final class Image implements View {
  static final Image EMPTY = new Image(new Tree[Space.values().length]);

  private final Tree[] spaces;

  private Image(Tree[] spaces) {
    this.spaces = spaces;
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
    return new Image(next);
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
