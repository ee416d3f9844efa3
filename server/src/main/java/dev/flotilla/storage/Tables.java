package dev.flotilla.storage;

/**
 * The sorted files under a store. They have no log of their own: a crash keeps a prefix of the
 * batches, each whole, that includes every flushed one. Writes block, so they are not for the loop.
 */
public interface Tables extends View {
  /** The changes are one batch, and are gone through once. */
  void write(Iterable<Batch.Change> changes);

  default void write(Batch batch) {
    write(batch.changes());
  }

  void flush();

  Store.Snapshot snapshot();

  /** A change that was meant for them has been damaged. Gives the exception to throw. */
  default RuntimeException onDamage(RuntimeException damage) {
    return damage;
  }
}
