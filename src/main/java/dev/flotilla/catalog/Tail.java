package dev.flotilla.catalog;

import dev.flotilla.wire.catalog.Entry;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The entries of a log that are not known to be published, by sequence number and by subject. */
final class Tail {
  private final TreeMap<Long, Entry> entries = new TreeMap<>();
  private final TreeMap<byte[], Entry> subjects = new TreeMap<>(Arrays::compareUnsigned);

  @Nullable Entry entry(long sequence) {
    return entries.get(sequence);
  }

  @Nullable Entry last() {
    return entries.isEmpty() ? null : entries.lastEntry().getValue();
  }

  /** Above every sequence number if the tail is empty. */
  long firstSequence() {
    return entries.isEmpty() ? Long.MAX_VALUE : entries.firstKey();
  }

  Collection<Entry> after(long sequence) {
    return entries.tailMap(sequence, false).values();
  }

  /** The last entry about each subject. */
  NavigableMap<byte[], Entry> subjects() {
    return subjects;
  }

  void add(Entry entry) {
    entries.put(entry.getSequence(), entry);
    forEachSubject(entry, subjects::put);
  }

  /** Takes out the entries up to {@code sequence}. */
  List<Entry> removeThrough(long sequence) {
    Collection<Entry> head = entries.headMap(sequence, true).values();
    List<Entry> removed = List.copyOf(head);
    head.clear();
    removed.forEach(entry -> forEachSubject(entry, subjects::remove));
    return removed;
  }

  /** Takes out the entries after {@code sequence}. */
  List<Entry> removeAfter(long sequence) {
    List<Entry> kept = List.copyOf(entries.headMap(sequence, true).values());
    List<Entry> removed = List.copyOf(after(sequence));
    entries.clear();
    subjects.clear();
    kept.forEach(this::add);
    return removed;
  }

  /** Here a request's key counts as a subject too. */
  private static void forEachSubject(Entry entry, BiConsumer<byte[], Entry> action) {
    for (byte[] subject : Keys.subjects(entry)) {
      action.accept(subject, entry);
    }
    if (!entry.getRequestKey().isEmpty()) {
      action.accept(Keys.request(entry.getRequestKey()), entry);
    }
  }
}
