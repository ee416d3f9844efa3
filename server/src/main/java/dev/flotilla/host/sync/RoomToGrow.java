package dev.flotilla.host.sync;

import dev.flotilla.pages.Header;
import dev.flotilla.pages.Page;
import dev.flotilla.pages.RemoteFile;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Free pages between a content and the new pages of its patch. Those then keep their numbers while
 * the database grows or frees pages, and need not be sent again.
 */
final class RoomToGrow {
  private static final int LEAST_STEP = 16;
  private static final int MOST_STEP = 512;
  private static final byte TABLE_LEAF = 13;

  /** SQLite never uses it, nor lists it as free. */
  private static final int LOCK_PAGE = (1 << 30) / Page.BYTES + 1;

  private final RemoteFile content;
  private final byte[] ownHeader;
  private final int[] pages;

  private RoomToGrow(RemoteFile content) {
    this.content = content;
    this.ownHeader = content.page(1);
    int count = (int) (content.size() / Page.BYTES);
    int step = stepFor(ownHeader);
    int end = Math.ceilDiv(count, step) * step;
    this.pages = IntStream.rangeClosed(count + 1, end).filter(it -> it != LOCK_PAGE).toArray();
    for (int number : pages) {
      put(number, new byte[Page.BYTES]);
    }
    byte[] header = ownHeader.clone();
    Header.setPageCount(header, end);
    Header.setFreeList(header, 0, 0);
    put(1, header);
  }

  /** It hides all free pages from SQLite, until {@link #listAsFree}. */
  static Optional<RoomToGrow> leaveIn(RemoteFile content) {
    return content.size() == 0 || Header.hasAutoVacuum(content.page(1))
        ? Optional.empty()
        : Optional.of(new RoomToGrow(content));
  }

  /** The list then has the pages that the patch has freed, the room, and the content's own. */
  void listAsFree() {
    int first = Header.firstFreeTrunk(ownHeader);
    if (pages.length > 0) {
      int leaves = pages.length - 1;
      ByteBuffer trunk = ByteBuffer.allocate(Page.BYTES);
      trunk.asIntBuffer().put(first).put(leaves).put(pages, 0, leaves);
      first = pages[leaves];
      put(first, trunk.array());
    }
    byte[] header = content.page(1).clone();
    if (Header.freePages(header) > 0) {
      append(Header.firstFreeTrunk(header), first);
      first = Header.firstFreeTrunk(header);
    }
    Header.setFreeList(
        header, first, Header.freePages(header) + pages.length + Header.freePages(ownHeader));
    put(1, header);
  }

  /** The room grows with the schema, as the patch does. */
  private static int stepFor(byte[] schemaRoot) {
    int children =
        schemaRoot[Header.END] == TABLE_LEAF
            ? 0
            : ByteBuffer.wrap(schemaRoot).getChar(Header.END + 3) + 1;
    return Math.min(LEAST_STEP * (1 + children), MOST_STEP);
  }

  private void append(int firstTrunk, int moreTrunks) {
    int last = firstTrunk;
    while (ByteBuffer.wrap(content.page(last)).getInt() != 0) {
      last = ByteBuffer.wrap(content.page(last)).getInt();
    }
    put(last, ByteBuffer.wrap(content.page(last).clone()).putInt(moreTrunks).array());
  }

  private void put(int number, byte[] page) {
    content.write(MemorySegment.ofArray(page), (number - 1L) * Page.BYTES);
  }
}
