package dev.flotilla.edge.audit;

import com.google.common.primitives.Longs;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.audit.AuditEntry;
import dev.flotilla.wire.audit.Caller;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * The latest entries of one kind of caller. A key is the caller and the complement of the entry's
 * number, so that a scan meets the newest first.
 */
final class Ring {
  private final View store;
  private final Caller caller;
  private final int capacity;
  private volatile long last;

  Ring(View store, Caller caller, int capacity) {
    this.store = store;
    this.caller = caller;
    this.capacity = capacity;
    try (View.Scan scan = store.scan(Space.AUDIT, key(Long.MAX_VALUE), key(0))) {
      if (scan.next()) {
        last = ~Longs.fromByteArray(Arrays.copyOfRange(scan.key(), Integer.BYTES, key(0).length));
      }
    }
  }

  /** Call it on the loop. */
  void add(AuditEntry entry, Batch batch) {
    long number = last + 1;
    batch.put(Space.AUDIT, key(number), entry.toByteArray());
    if (number > capacity) {
      batch.delete(Space.AUDIT, key(number - capacity));
    }
    last = number;
  }

  /** Any thread may call it. The scan stops short of the deleted keys. */
  List<AuditEntry> newest(Predicate<AuditEntry> wanted, int limit) {
    List<AuditEntry> found = new ArrayList<>();
    byte[] end = key(Math.max(0, last - capacity));
    try (View.Scan scan = store.scan(Space.AUDIT, key(Long.MAX_VALUE), end)) {
      while (found.size() < limit && scan.next()) {
        AuditEntry entry = Records.parse(AuditEntry.parser(), scan.value());
        if (wanted.test(entry)) {
          found.add(entry);
        }
      }
    }
    return found;
  }

  private byte[] key(long number) {
    return new Key().int32(caller.getNumber()).int64(~number).bytes();
  }
}
