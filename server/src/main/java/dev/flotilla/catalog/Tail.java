package dev.flotilla.catalog;

import dev.flotilla.wire.catalog.Entry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The entries of a log that are not known to be published, by sequence number and by subject. */
final class Tail {
  /** An entry, with what is worked out once on its way to the disk. */
  @SuppressWarnings("ArrayRecordComponent") // Items are never compared.
  record Item(Entry entry, byte[] encoded, List<byte[]> subjects) {
    Item(Entry entry) {
      this(entry, entry.toByteArray(), CatalogKeys.subjects(entry));
    }
  }

  private final TreeMap<Long, Item> items = new TreeMap<>();
  private final TreeMap<byte[], Entry> subjects = new TreeMap<>(Arrays::compareUnsigned);

  @Nullable Entry entry(long sequence) {
    Item item = items.get(sequence);
    return item == null ? null : item.entry();
  }

  @Nullable Entry last() {
    return items.isEmpty() ? null : items.lastEntry().getValue().entry();
  }

  /** Above every sequence number if the tail is empty. */
  long firstSequence() {
    return items.isEmpty() ? Long.MAX_VALUE : items.firstKey();
  }

  Collection<Item> after(long sequence) {
    return items.tailMap(sequence, false).values();
  }

  /** The last entry about each subject. */
  NavigableMap<byte[], Entry> subjects() {
    return subjects;
  }

  void add(Item item) {
    items.put(item.entry().getSequence(), item);
    forEachSubject(item, subjects::put);
  }

  /** Takes out the entries up to {@code sequence}. */
  List<Item> removeThrough(long sequence) {
    List<Item> removed = new ArrayList<>();
    while (firstSequence() <= sequence) {
      removed.add(items.pollFirstEntry().getValue());
      forEachSubject(removed.getLast(), this::removeIfLast);
    }
    return removed;
  }

  /** Takes out the entries after {@code sequence}. */
  List<Item> removeAfter(long sequence) {
    List<Item> kept = List.copyOf(items.headMap(sequence, true).values());
    List<Item> removed = List.copyOf(after(sequence));
    items.clear();
    subjects.clear();
    kept.forEach(this::add);
    return removed;
  }

  private void removeIfLast(byte[] subject, Entry entry) {
    Entry last = subjects.remove(subject);
    if (last != null && last.getSequence() != entry.getSequence()) {
      subjects.put(subject, last);
    }
  }

  /** Here a request's key counts as a subject too. */
  private static void forEachSubject(Item item, BiConsumer<byte[], Entry> action) {
    Entry entry = item.entry();
    for (byte[] subject : item.subjects()) {
      action.accept(subject, entry);
    }
    if (!entry.getRequestKey().isEmpty()) {
      action.accept(CatalogKeys.request(entry.getRequestKey()), entry);
    }
  }
}
