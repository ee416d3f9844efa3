package dev.flotilla.storage;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Changes that a store makes together, in order. The arrays must not change afterward. */
public final class Batch {
  /** One change. */
  public sealed interface Change {}

  public record Put(Space space, byte[] key, byte[] value) implements Change {}

  public record Delete(Space space, byte[] key) implements Change {}

  public record DeleteRange(Space space, byte[] from, byte[] until) implements Change {}

  private final List<Change> changes = new ArrayList<>();
  private final BitSet newKeys = new BitSet(0);

  public Batch put(Space space, byte[] key, byte[] value) {
    changes.add(new Put(space, key, value));
    return this;
  }

  /**
   * Puts a key that the store does not have now. If it is deleted again before the next checkpoint,
   * the tables never hear of it.
   */
  public Batch putNew(Space space, byte[] key, byte[] value) {
    newKeys.set(changes.size());
    return put(space, key, value);
  }

  public Batch delete(Space space, byte[] key) {
    changes.add(new Delete(space, key));
    return this;
  }

  /** Each live range tombstone slows reads, so this is for rare, large deletions. */
  public Batch deleteRange(Space space, byte[] from, byte[] until) {
    changes.add(new DeleteRange(space, from, until));
    return this;
  }

  public List<Change> changes() {
    return changes;
  }

  public boolean isEmpty() {
    return changes.isEmpty();
  }

  public boolean putsNewKey(int change) {
    return newKeys.get(change);
  }
}
