package dev.flotilla.pages;

import com.google.protobuf.ByteString;
import dev.flotilla.wire.pages.Commit;
import dev.flotilla.wire.pages.Revision;

/** Turns a whole file, a piece at a time, into the parts of one commit to an empty volume. */
public final class FileCommit {
  private final Commit.Builder part;
  private final Revision head;
  private final Revision.Builder revision;
  private int nextPage = 1;
  private int nextPart;

  public FileCommit(PageReader target, Revision head, int pageCount) {
    this.part = Commit.newBuilder().setLayer(target.layer()).setFamily(target.family());
    this.head = head;
    this.revision = head.toBuilder().setVersion(head.getVersion() + 1).setPageCount(pageCount);
  }

  public int nextPage() {
    return nextPage;
  }

  public int pagesLeft() {
    return revision.getPageCount() - nextPage + 1;
  }

  /** The part that holds the file's next pages. */
  public Commit next(ByteString pages, long nowMillis) {
    part.clearPages().setPart(nextPart++);
    for (int offset = 0; offset < pages.size(); offset += Page.BYTES) {
      byte[] bytes = pages.substring(offset, offset + Page.BYTES).toByteArray();
      if (nextPage == 1) {
        revision.setPagesInUse(revision.getPageCount() - Header.freePages(bytes));
      }
      part.addPages(Page.rewrite(nextPage++, null, revision.getVersion(), bytes).change());
    }
    return Volumes.stamp(part.setRevision(revision), head, nowMillis)
        .setMore(pagesLeft() > 0)
        .build();
  }
}
