package dev.flotilla.edge.audit;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.View;
import dev.flotilla.wire.audit.AuditEntry;
import dev.flotilla.wire.audit.Caller;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * The entries of one kind of caller that wait on this node's disk for the ledger. When it is full,
 * the oldest go. A key is a prefix and the complement of the entry's number. Use it on the loop.
 */
final class Ring {
  /** About 40 MB, before compression. */
  private static final int ACCOUNT_ENTRIES = 250_000;

  static final int OTHER_ENTRIES = 20_000;

  private static final int RUN_ENTRIES = 1_000;
  private static final int RUN_BYTES = 256 << 10;
  private static final int RECENT_ENTRIES = 100;

  /** Then a ring's prefix. The value is {@link #sent} and then {@link #inherited}. */
  private static final int SENT = 103;

  /** Entries, oldest first, and the number of the last. */
  record Run(List<AuditEntry> entries, long through, boolean isInherited) {}

  private final Store store;
  private final byte[] prefix;
  private final byte[] sentKey;
  private final int capacity;

  /** The number of the last entry from before this node first sent any, as at an upgrade. */
  private final long inherited;

  /** The newest of those that wait. Usually that is all of them, and none is read back. */
  private final Deque<AuditEntry> recent = new ArrayDeque<>();

  private long sent;
  private long stored;
  private long last;

  Ring(Store store, Key start, Caller caller) {
    this.store = store;
    this.prefix = start.int32(caller.getNumber()).bytes();
    this.sentKey = Bytes.concat(new Key().int32(SENT).bytes(), prefix);
    this.capacity = caller == Caller.ACCOUNT ? ACCOUNT_ENTRIES : OTHER_ENTRIES;
    byte[] saved = store.get(Space.AUDIT, sentKey);
    this.sent = saved == null ? 0 : Longs.fromByteArray(saved);
    try (View.Scan scan = store.scan(Space.AUDIT, key(Long.MAX_VALUE), key(sent))) {
      this.last = scan.next() ? ~ByteBuffer.wrap(scan.key()).getLong(prefix.length) : sent;
    }
    this.stored = last;
    this.inherited = saved == null ? last : ByteBuffer.wrap(saved).getLong(Long.BYTES);
  }

  void add(AuditEntry entry, Batch batch) {
    last++;
    batch.putNew(Space.AUDIT, key(last), entry.toByteArray());
    if (last - capacity > sent) {
      batch.delete(Space.AUDIT, key(last - capacity));
    }
    recent.addLast(entry);
    keepRecent(RECENT_ENTRIES);
  }

  /** The batches that were given to {@link #add} have been written. */
  void onStored() {
    stored = last;
  }

  /** Whether the store has none that wait. */
  boolean isEmpty() {
    return sent == stored;
  }

  /** Comes true once the ledger has the entries so far. */
  BooleanSupplier hasSentThese() {
    long through = last;
    return () -> sent >= through;
  }

  /** All that wait in the store, if memory has them too. */
  Optional<Run> remembered() {
    return last - sent > recent.size() || sent < inherited
        ? Optional.empty()
        : Optional.of(
            new Run(
                List.copyOf(recent).subList(0, (int) (stored - sent)),
                stored,
                /* isInherited= */ false));
  }

  /**
   * The oldest of the entries that are in the store now, as many as suit one entry of a log. Get
   * the result once, on any thread.
   */
  Supplier<Run> oldest() {
    long from = Math.max(sent, last - capacity);
    Store.Snapshot snapshot = store.snapshot();
    return () -> read(snapshot, from);
  }

  private Run read(Store.Snapshot snapshot, long from) {
    Deque<byte[]> found = new ArrayDeque<>();
    try (snapshot;
        View.Scan scan = snapshot.scan(Space.AUDIT, key(from + RUN_ENTRIES), key(from))) {
      while (scan.next()) {
        found.push(scan.value());
      }
    }
    List<AuditEntry> entries = new ArrayList<>();
    for (int bytes = 0; bytes < RUN_BYTES && !found.isEmpty(); bytes += found.pop().length) {
      entries.add(Records.parse(AuditEntry.parser(), found.element()));
    }
    return new Run(entries, from + entries.size(), from < inherited);
  }

  /** The removal goes to the disk with the next sync. After a crash, the run is only sent again. */
  void remove(Run run) {
    sent = run.through();
    keepRecent(last - sent);
    byte[] numbers = Bytes.concat(Longs.toByteArray(sent), Longs.toByteArray(inherited));
    Batch batch = new Batch().put(Space.AUDIT, sentKey, numbers);
    for (int back = 0; back < run.entries().size(); back++) {
      batch.delete(Space.AUDIT, key(sent - back));
    }
    store.write(batch);
  }

  private void keepRecent(long count) {
    while (recent.size() > count) {
      recent.removeFirst();
    }
  }

  private byte[] key(long number) {
    return Bytes.concat(prefix, new Key().int64(~number).bytes());
  }
}
