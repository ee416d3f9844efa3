package dev.flotilla.pages;

import static dev.flotilla.pages.CommitEntry.HEADER_BYTES;
import static dev.flotilla.pages.CommitEntry.PAGE_HEADER_BYTES;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.protobuf.ByteString;
import dev.flotilla.wire.pages.Commit;
import dev.flotilla.wire.pages.PageChange;
import dev.flotilla.wire.pages.Revision;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes commits, one after another, in a buffer that it keeps. For one thread at a time.
 *
 * <p>Call {@link #begin}, {@link #add} each page, and {@link #end}. Whenever the part {@link
 * #isFull}, take it with {@link #endPart} before adding more.
 */
public final class CommitWriter {
  /** Half of the largest command, which leaves room for a last page and a receipt. */
  private static final int PART_BYTES = 512 << 10;

  /** A replica stores a part in one step, so that it takes no longer for small deltas. */
  private static final int PART_PAGES = 1_024;

  private static final int MAX_CHANGE_BYTES = PAGE_HEADER_BYTES + PageCodec.MAX_BYTES;

  private ByteBuffer buffer = ByteBuffer.allocate(2 * MAX_CHANGE_BYTES).order(LITTLE_ENDIAN);
  private int length;
  private int pages;
  private int part;

  /** The revision that follows {@code head}. Its time is never before the head's. */
  public static Revision next(Revision head, int pageCount, int pagesInUse, long nowMillis) {
    return Revision.newBuilder()
        .setVersion(head.getVersion() + 1)
        .setPageCount(pageCount)
        .setPagesInUse(pagesInUse)
        .setTimeMillis(Math.max(nowMillis, head.getTimeMillis()))
        .build();
  }

  /** A commit that format 1 logged, which a migrated log may still hold. */
  public static CommitEntry convert(Commit commit) {
    CommitWriter writer = new CommitWriter();
    writer.begin(commit.getLayer(), commit.getFamily());
    writer.describe(commit.getRevision(), commit.getClockMillis());
    writer.part = commit.getPart();
    for (PageChange change : commit.getPagesList()) {
      int at = writer.reserveRecord();
      change.getRecord().copyTo(writer.buffer.array(), at);
      writer.finishRecord(change.getPage(), change.getRecord().size(), change.getFirst());
    }
    int flags = CommitEntry.FORMAT_1 | (commit.getMore() ? CommitEntry.MORE : 0);
    return writer.finish(flags, commit.getRowsWritten());
  }

  /**
   * Starts the commit that makes a revision from {@link #next}, dropping any that was begun. Here
   * and in {@link #stamp}, {@code nowMillis} is the earliest that the time may be.
   */
  public void begin(PageReader database, Revision revision, long nowMillis) {
    begin(database.layer(), database.family());
    stamp(revision, nowMillis);
  }

  /** Gives the parts from here on another time. The last part's is the commit's. */
  public void stamp(Revision revision, long nowMillis) {
    describe(revision, CommitEntry.clockOf(revision.getTimeMillis(), nowMillis));
  }

  /**
   * Stores a page's new contents as a delta, or as an image once the deltas would cost more to read
   * than a page. The leader decides, so that followers never read a page to store a commit.
   *
   * @param before null to store an image in any case, as for a page past the end of the file
   * @param bytes must not change afterward, if the result is kept
   */
  public Page add(int number, @Nullable Page before, byte[] bytes) {
    int at = reserveRecord();
    int recordBytes = 0;
    int chainCost = Page.BYTES;
    if (before != null && before.chainCost() + Page.costOf(0) < Page.BYTES) {
      recordBytes = PageCodec.delta(number, before.bytes(), bytes, buffer.array(), at);
      chainCost = before.chainCost() + Page.costOf(recordBytes);
    }
    if (chainCost >= Page.BYTES) {
      recordBytes = PageCodec.image(number, bytes, buffer.array(), at);
      chainCost = 0;
    }
    finishRecord(number, recordBytes, before == null || before.inherited());
    return new Page(buffer.getLong(CommitEntry.VERSION), bytes, chainCost, false);
  }

  public boolean isFull() {
    return length >= PART_BYTES || pages >= PART_PAGES;
  }

  /** The pages added since the last part, as a part that more will follow. */
  public CommitEntry endPart() {
    return finish(CommitEntry.MORE, 0);
  }

  /** The last part, which is usually the only one. */
  public CommitEntry end(long rowsWritten) {
    return finish(0, rowsWritten);
  }

  /** Like {@link #end}, of a transaction that was let through though the database may not grow. */
  public CommitEntry endRestricted(long rowsWritten) {
    return finish(CommitEntry.RESTRICTED, rowsWritten);
  }

  private void begin(long layer, long family) {
    buffer.putLong(CommitEntry.LAYER, layer).putLong(CommitEntry.FAMILY, family);
    length = HEADER_BYTES;
    pages = 0;
    part = 0;
  }

  private void describe(Revision revision, long clockMillis) {
    buffer
        .putLong(CommitEntry.VERSION, revision.getVersion())
        .putLong(CommitEntry.TIME, revision.getTimeMillis())
        .putLong(CommitEntry.CLOCK, clockMillis)
        .putInt(CommitEntry.PAGE_COUNT, revision.getPageCount())
        .putInt(CommitEntry.PAGES_IN_USE, revision.getPagesInUse());
  }

  /** Makes room for the longest record, and says where it goes. */
  private int reserveRecord() {
    if (length + MAX_CHANGE_BYTES > buffer.capacity()) {
      byte[] larger = Arrays.copyOf(buffer.array(), 2 * buffer.capacity());
      buffer = ByteBuffer.wrap(larger).order(LITTLE_ENDIAN);
    }
    return length + PAGE_HEADER_BYTES;
  }

  private void finishRecord(int number, int recordBytes, boolean first) {
    buffer.putInt(length, number);
    buffer.putChar(length + Integer.BYTES, (char) (recordBytes | (first ? CommitEntry.FIRST : 0)));
    length += PAGE_HEADER_BYTES + recordBytes;
    pages++;
  }

  private CommitEntry finish(int flags, long rowsWritten) {
    buffer
        .put(CommitEntry.FLAGS, (byte) flags)
        .putChar(CommitEntry.PAGES, (char) pages)
        .putInt(CommitEntry.PART, part++)
        .putLong(CommitEntry.ROWS, rowsWritten)
        .putInt(CommitEntry.RECEIPT, length);
    CommitEntry entry = new CommitEntry(ByteString.copyFrom(buffer.array(), 0, length));
    length = HEADER_BYTES;
    pages = 0;
    return entry;
  }
}
