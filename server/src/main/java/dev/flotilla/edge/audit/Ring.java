package dev.flotilla.edge.audit;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.audit.AuditEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The latest entries of one kind of caller at one edge. A key is a prefix and the complement of the
 * entry's number, so that a scan meets the newest first.
 */
final class Ring {
  private final View store;
  private final byte[] prefix;
  private final int capacity;
  private volatile long last;

  Ring(View store, byte[] prefix, int capacity) {
    this.store = store;
    this.prefix = prefix;
    this.capacity = capacity;
    try (View.Scan scan = store.scan(Space.AUDIT, key(Long.MAX_VALUE), key(0))) {
      if (scan.next()) {
        last = ~Longs.fromByteArray(Arrays.copyOfRange(scan.key(), prefix.length, key(0).length));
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
    Set<AuditEntry> found = new LinkedHashSet<>(); // A copy may have come twice.
    byte[] end = key(Math.max(0, last - capacity));
    try (View.Scan scan = store.scan(Space.AUDIT, key(Long.MAX_VALUE), end)) {
      while (found.size() < limit && scan.next()) {
        AuditEntry entry = Records.parse(AuditEntry.parser(), scan.value());
        if (wanted.test(entry)) {
          found.add(entry);
        }
      }
    }
    return List.copyOf(found);
  }

  /** Entries in their order, and the number of the last. */
  record Run(List<AuditEntry> entries, long through) {}

  /** The first of those after a number that are in the store. */
  Run after(long number, int limit) {
    long from = Math.max(number, last - capacity);
    List<AuditEntry> found = new ArrayList<>();
    if (from < last) {
      try (View.Scan scan = store.scan(Space.AUDIT, key(from + limit), key(from))) {
        while (scan.next()) {
          found.add(Records.parse(AuditEntry.parser(), scan.value()));
        }
      }
    }
    return new Run(found.reversed(), from + found.size());
  }

  private byte[] key(long number) {
    return Bytes.concat(prefix, new Key().int64(~number).bytes());
  }
}
