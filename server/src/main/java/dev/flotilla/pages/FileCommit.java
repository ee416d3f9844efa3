package dev.flotilla.pages;

import com.google.protobuf.ByteString;
import dev.flotilla.wire.pages.Revision;
import java.util.List;

/** Turns a whole file, a piece at a time, into the parts of one commit to an empty volume. */
public final class FileCommit {
  private final CommitWriter writer = new CommitWriter();
  private final Revision head;
  private final int pageCount;
  private boolean isImport;
  private int freePages;
  private int nextPage = 1;

  public FileCommit(PageReader target, Revision head, int pageCount) {
    this.head = head;
    this.pageCount = pageCount;
    writer.begin(target, CommitWriter.next(head, pageCount, pageCount, 0), 0);
  }

  /** The file has had no job, whichever ones have passed over the empty database. */
  public FileCommit asImport() {
    isImport = true;
    return this;
  }

  public int pagesLeft() {
    return pageCount - nextPage + 1;
  }

  /** The part that holds the file's next pages. */
  public CommitEntry next(ByteString pages, CommitTime now) {
    for (int offset = 0; offset < pages.size(); offset += Page.BYTES) {
      byte[] bytes = pages.substring(offset, offset + Page.BYTES).toByteArray();
      if (nextPage == 1) {
        freePages = Header.freePages(bytes);
      }
      writer.add(nextPage++, null, bytes);
    }
    Revision next = CommitWriter.next(head, pageCount, pageCount - freePages, now.latestMillis());
    writer.stamp(next, now.earliestMillis());
    if (pagesLeft() > 0) {
      return writer.endPart();
    }
    return isImport ? writer.end(0).asRestoreOf(List.of()) : writer.end(0);
  }
}
