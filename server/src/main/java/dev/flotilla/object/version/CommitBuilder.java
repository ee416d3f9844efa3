package dev.flotilla.object.version;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.flotilla.pages.CommitEntry;
import dev.flotilla.pages.CommitTime;
import dev.flotilla.pages.CommitWriter;
import dev.flotilla.pages.DeleteCeiling;
import dev.flotilla.pages.Freelist;
import dev.flotilla.pages.Header;
import dev.flotilla.pages.Page;
import dev.flotilla.sql.connection.SchemaMemo;
import dev.flotilla.sql.resource.StagedPages;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.shard.WriteKey;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Turns the pages that SQLite has written into a version and its log entries. */
public final class CommitBuilder {
  /** The pages of the version that a commit follows, as the store keeps them. */
  public interface Before {
    /** The page's bytes may be {@code scratch}. */
    Page page(int number, byte[] scratch);
  }

  private static final byte[] ZEROS = new byte[Page.BYTES];

  private static final ThreadLocal<CommitWriter> WRITERS =
      ThreadLocal.withInitial(CommitWriter::new);
  private static final ThreadLocal<byte[]> SCRATCH =
      ThreadLocal.withInitial(() -> new byte[Page.BYTES]);

  private final CommitWriter writer = WRITERS.get();
  private final byte[] scratch = SCRATCH.get();
  private final WorkingCopy pages;
  private final Version previous;
  private final Before before;
  private final Runnable onProgress;
  private final boolean grows;
  private final boolean isRestricted;
  private final List<WriteKey> keys;
  private final List<CommitEntry> parts = new ArrayList<>(1);

  /** By chain cost. A spill's pages share them, or millions would fill the heap. */
  private final Map<Integer, Page> placeholders = new HashMap<>(0);

  private @Nullable Spill spill;
  private int[] numbers = new int[2];
  private Page[] changed = new Page[2];
  private int count;

  /** {@code onProgress} is called for each page of a commit that has spilled. */
  public CommitBuilder(
      WorkingCopy pages,
      Version previous,
      Before before,
      Runnable onProgress,
      boolean grows,
      boolean isRestricted,
      List<WriteKey> keys) {
    this.keys = keys;
    this.grows = grows;
    this.isRestricted = isRestricted;
    this.onProgress = onProgress;
    this.pages = pages;
    this.previous = previous;
    this.before = before;
  }

  /** The commit keeps the arrays or the file of {@code written}, and changes page 1's array. */
  public Commit build(
      StagedPages written, int pageCount, long rowsWritten, SchemaMemo schema, CommitTime now) {
    if (!written.isSpilled()) {
      return encode(written, pageCount, rowsWritten, schema, now);
    }
    Spill files = new Spill(written.newFile(), previous.number + 1);
    spill = files;
    try {
      Commit commit = encode(written, pageCount, rowsWritten, schema, now);
      files.keepPages(written);
      return commit;
    } catch (RuntimeException | Error e) {
      files.close();
      throw e;
    }
  }

  private Commit encode(
      StagedPages written, int pageCount, long rowsWritten, SchemaMemo schema, CommitTime now) {
    byte[] header = headerAfter(written.get(1), pageCount);
    long millis = now.isProvisional() ? now.earliestMillis() : now.latestMillis();
    Revision revision =
        CommitWriter.next(
            previous.revision, pageCount, pageCount - Header.freePages(header), millis);
    writer.begin(pages.reader, revision, now.earliestMillis());
    int[] free = Freelist.leaves(header, written::get);
    addChanged(written, free);
    // SQLite leaves some new pages unwritten. They get records too, so that a page without one is
    // damage, and so that nothing shows through from before the file was last shortened.
    for (int number = previous.pageCount + 1; number <= pageCount; number++) {
      add(
          number,
          null,
          contains(free, number) ? ZEROS : requireNonNullElse(written.get(number), ZEROS));
    }
    CommitEntry last = isRestricted ? writer.endRestricted(rowsWritten) : writer.end(rowsWritten);
    parts.add(last);
    int ceiling =
        DeleteCeiling.after(last, previous.deleteCeiling, previous.revision.getPagesInUse());
    Version.Changes changes = new Version.Changes(previous, numbers, changed, count, spill);
    Version version = new Version(revision, ceiling, pages.newContentId(), schema, changes);
    version.header = header;
    return new Commit(version, parts, grows, keys, now);
  }

  /**
   * A page that becomes free is stored as zeros. It is no part of storage, so it must cost none.
   */
  private void addChanged(StagedPages written, int[] free) {
    int[] freed = free.length == 0 ? free : newlyFree(written, free);
    int next = 0;
    for (int number = written.after(0);
        number != StagedPages.NONE;
        number = written.after(number)) {
      while (next < freed.length && freed[next] < number) {
        add(freed[next++], null, ZEROS);
      }
      if (number <= previous.pageCount && !contains(free, number)) {
        byte[] bytes = requireNonNull(written.get(number));
        if (!add(number, before.page(number, scratch), bytes)) {
          written.onUnwanted(bytes);
        }
      }
    }
    while (next < freed.length) {
      add(freed[next++], null, ZEROS);
    }
  }

  private int[] newlyFree(StagedPages written, int[] free) {
    int[] wereFree =
        previous.pageCount == 0
            ? new int[0]
            : Freelist.leaves(
                before.page(1, scratch).bytes(),
                trunk -> written.contains(trunk) ? before.page(trunk, scratch).bytes() : null);
    return Arrays.stream(free)
        .filter(number -> number <= previous.pageCount && !contains(wereFree, number))
        .toArray();
  }

  private static boolean contains(int[] sorted, int number) {
    return Arrays.binarySearch(sorted, number) >= 0;
  }

  private byte[] headerAfter(byte @Nullable [] firstPage, int pageCount) {
    if (firstPage != null || pageCount == 0) {
      return firstPage == null ? new byte[Header.END] : Arrays.copyOf(firstPage, Header.END);
    }
    byte[] header = Arrays.copyOf(before.page(1, scratch).bytes(), Header.END);
    Header.addToCounters(MemorySegment.ofArray(header), 0, previous.number + 1);
    return header;
  }

  /** False if the page has not changed. */
  private boolean add(int number, @Nullable Page old, byte[] bytes) {
    if (spill != null) {
      onProgress.run();
    }
    if (number == 1) {
      // SQLite raises page 1's counters with every commit. They are stored as their distance from
      // the version, which stays the same, so most commits store no page 1.
      Header.addToCounters(MemorySegment.ofArray(bytes), 0, -(previous.number + 1));
    }
    if (old != null && Arrays.equals(old.bytes(), bytes)) {
      return false;
    }
    if (writer.isFull()) {
      endPart();
    }
    if (count == numbers.length) {
      numbers = Arrays.copyOf(numbers, 2 * count);
      changed = Arrays.copyOf(changed, 2 * count);
    }
    numbers[count] = number;
    Page page = writer.add(number, old, bytes);
    changed[count++] = spill == null || number == 1 ? page : withoutBytes(page);
    return true;
  }

  /** The file need not have a page of zeros, such as a free one. */
  private Page withoutBytes(Page page) {
    if (Arrays.equals(page.bytes(), ZEROS)) {
      return new Page(page.version(), ZEROS, page.chainCost(), false);
    }
    return placeholders.computeIfAbsent(
        page.chainCost(), cost -> Version.spilled(page.version(), cost));
  }

  private void endPart() {
    if (spill == null) {
      parts.add(writer.endPart());
    } else {
      spill.addPart(writer.endPart().command());
    }
  }
}
