package dev.flotilla.catalog;

import com.google.common.collect.Lists;
import dev.flotilla.catalog.CatalogKeys.Subject;
import dev.flotilla.wire.catalog.Entry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The entries of a log that are not known to be published, by sequence number and by subject. */
final class Tail {
  /** An entry, with what is worked out once on its way to the disk. */
  @SuppressWarnings("ArrayRecordComponent") // Items are never compared.
  record Item(Entry entry, byte[] encoded, List<Subject> subjects) {
    Item(Entry entry) {
      this(entry, entry.toByteArray());
    }

    Item(Entry entry, byte[] encoded) {
      this(entry, encoded, List.copyOf(Lists.transform(CatalogKeys.subjects(entry), Subject::new)));
    }

    long sequence() {
      return entry.getSequence();
    }
  }

  private final List<Item> items = new ArrayList<>();
  private final Map<Subject, Entry> subjects = new HashMap<>();

  @Nullable Entry entry(long sequence) {
    int index = countThrough(sequence) - 1;
    return index >= 0 && items.get(index).sequence() == sequence ? items.get(index).entry() : null;
  }

  @Nullable Entry last() {
    return items.isEmpty() ? null : items.getLast().entry();
  }

  int size() {
    return items.size();
  }

  /** Above every sequence number if the tail is empty. */
  long firstSequence() {
    return items.isEmpty() ? Long.MAX_VALUE : items.getFirst().sequence();
  }

  /** A view, which the next change of the tail ends. */
  List<Item> between(long after, long through) {
    return items.subList(countThrough(after), countThrough(Math.max(after, through)));
  }

  /** The last entry about a subject, or else {@code published}. */
  @Nullable Entry latest(byte[] subject, @Nullable Entry published) {
    return subjects.getOrDefault(new Subject(subject), published);
  }

  /** The last entry about each subject of a range. */
  SortedMap<byte[], Entry> subjects(byte[] from, byte[] until) {
    SortedMap<byte[], Entry> found = new TreeMap<>(Arrays::compareUnsigned);
    subjects.forEach((subject, entry) -> {
      if (subject.isWithin(from, until)) {
        found.put(subject.key(), entry);
      }
    });
    return found;
  }

  void add(Item item) {
    items.add(item);
    forEachSubject(item, subjects::put);
  }

  /** Takes out the entries up to {@code sequence}. */
  List<Item> removeThrough(long sequence) {
    List<Item> first = between(0, sequence);
    List<Item> removed = List.copyOf(first);
    first.clear();
    removed.forEach(item -> forEachSubject(item, subjects::remove));
    return removed;
  }

  /** Takes out the entries after {@code sequence}. */
  List<Item> removeAfter(long sequence) {
    List<Item> kept = List.copyOf(between(0, sequence));
    List<Item> removed = List.copyOf(between(sequence, Long.MAX_VALUE));
    items.clear();
    subjects.clear();
    kept.forEach(this::add);
    return removed;
  }

  private int countThrough(long sequence) {
    int found = Collections.binarySearch(Lists.transform(items, Item::sequence), sequence);
    return Math.abs(found + 1);
  }

  /** Here a request's key counts as a subject too. */
  private static void forEachSubject(Item item, BiConsumer<Subject, Entry> action) {
    Entry entry = item.entry();
    for (Subject subject : item.subjects()) {
      action.accept(subject, entry);
    }
    if (!entry.getRequestKey().isEmpty()) {
      action.accept(new Subject(CatalogKeys.request(entry.getRequestKey())), entry);
    }
  }
}
