package dev.flotilla.object;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.flotilla.pages.CommitEntry;
import dev.flotilla.pages.CommitWriter;
import dev.flotilla.pages.Header;
import dev.flotilla.pages.Page;
import dev.flotilla.pages.PageReader;
import dev.flotilla.session.SchemaMemo;
import dev.flotilla.wire.pages.Revision;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * A database's pages as its leader sees them: what the store holds, under the commits that are
 * still being replicated. It belongs to the object's engine.
 */
final class WorkingCopy {
  private static final ThreadLocal<CommitWriter> WRITERS =
      ThreadLocal.withInitial(CommitWriter::new);
  private static final byte[] ZEROS = new byte[Page.BYTES];

  private static final byte[] UNKNOWN = {};

  private final PageReader reader;
  private final PageCache cache;
  private final long owner;

  private final UnstoredPages unstored;

  private Revision head;
  private long contentId;
  private SchemaMemo schema = new SchemaMemo();

  /** The head's. SQLite looks at it in every transaction. */
  private byte[] header = UNKNOWN;

  WorkingCopy(PageReader reader, Revision head, PageCache cache, UnstoredPages unstored) {
    this.reader = reader;
    this.cache = cache;
    this.owner = cache.newOwner();
    this.head = head;
    this.contentId = owner;
    this.unstored = unstored;
  }

  Revision head() {
    return head;
  }

  long contentId() {
    return contentId;
  }

  SchemaMemo schema() {
    return schema;
  }

  void onSchemaChanged() {
    schema = new SchemaMemo();
  }

  /** A page as SQLite must see it. */
  void read(int number, long version, MemorySegment into) {
    if (!cache.copy(owner, number, version, into)) {
      into.copyFrom(MemorySegment.ofArray(load(number, version).bytes()));
    }
    if (number == 1) {
      Header.addToCounters(into, version);
      if (version == head.getVersion() && header.length == 0) {
        header = into.asSlice(0, Header.END).toArray(JAVA_BYTE);
      }
    }
  }

  /** The start of page 1, or nothing if the page would have to be read. */
  byte[] knownHeader(long version) {
    return version == head.getVersion() ? header : UNKNOWN;
  }

  private Page stored(int number, long version) {
    Page cached = cache.get(owner, number);
    return cached != null && cached.version() <= version ? cached : load(number, version);
  }

  /** Moves the head on, and gives the log entries that do the same on every replica. */
  List<CommitEntry> commit(
      SortedMap<Integer, byte[]> written, int pageCount, long rows, long nowMillis) {
    byte[] first = pageCount == 0 ? ZEROS : written.get(1);
    int freePages = Header.freePages(first != null ? first : stored(1, head.getVersion()).bytes());
    Revision next = CommitWriter.next(head, pageCount, pageCount - freePages, nowMillis);
    long version = next.getVersion();
    CommitWriter writer = WRITERS.get();
    writer.begin(reader, next, nowMillis);
    Map<Integer, Page> pages = new HashMap<>();
    List<CommitEntry> parts = new ArrayList<>(1);
    for (var entry : written.headMap(head.getPageCount() + 1).entrySet()) {
      int number = entry.getKey();
      Page before = stored(number, head.getVersion());
      byte[] after = toStore(number, entry.getValue(), version);
      if (!Arrays.equals(before.bytes(), after)) {
        pages.put(number, withRoom(writer, parts).add(number, before, after));
      }
    }
    // SQLite leaves some new pages unwritten. They get records too, so that a page without one is
    // damage, and so that nothing shows through from before the file was last shortened.
    for (int number = head.getPageCount() + 1; number <= pageCount; number++) {
      byte[] bytes = toStore(number, written.getOrDefault(number, ZEROS), version);
      pages.put(number, withRoom(writer, parts).add(number, null, bytes));
    }
    parts.add(writer.end(rows));

    // Nothing has changed up to here, so a damaged page has left the copy as it was.
    head = next;
    contentId = cache.newOwner();
    header = written.containsKey(1) ? Arrays.copyOf(written.get(1), Header.END) : UNKNOWN;
    unstored.add(version, pages);
    pages.forEach((number, page) -> cache.put(owner, number, page));
    return parts;
  }

  private Page load(int number, long version) {
    Page page = unstored.find(number, version);
    if (page == null) {
      // Above the stored version there may be parts of an earlier leader's unfinished commit.
      page = reader.read(number, Math.min(version, unstored.storedVersion()));
    }
    if (version == head.getVersion()) {
      cache.put(owner, number, page);
    }
    return page;
  }

  /**
   * SQLite raises page 1's counters with every commit. They are stored as their distance from the
   * version, which stays the same, so most commits store no page 1.
   */
  private static byte[] toStore(int number, byte[] page, long version) {
    return number == 1 ? Header.addToCounters(page, -version) : page;
  }

  private static CommitWriter withRoom(CommitWriter writer, List<CommitEntry> parts) {
    if (writer.isFull()) {
      parts.add(writer.endPart());
    }
    return writer;
  }
}
