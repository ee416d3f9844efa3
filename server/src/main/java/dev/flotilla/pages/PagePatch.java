package dev.flotilla.pages;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one commit does to one page, for a holder of pages that has no store. */
public final class PagePatch {
  private final int number;
  private final byte[] record;

  private PagePatch(int number, byte[] record) {
    this.number = number;
    this.record = record;
  }

  public static List<PagePatch> allIn(CommitEntry commit) {
    List<PagePatch> patches = new ArrayList<>(commit.pages());
    for (int at = CommitEntry.HEADER_BYTES; at < commit.size(); at = commit.after(at)) {
      patches.add(new PagePatch(commit.pageAt(at), commit.recordAt(at)));
    }
    return patches;
  }

  public int number() {
    return number;
  }

  /** Whether it needs no earlier version of the page. */
  public boolean isWhole() {
    return PageCodec.isImage(record);
  }

  /** The page that results, in a new array. Null if that cannot be told, or fails its checksum. */
  public byte @Nullable [] applyTo(byte @Nullable [] before) {
    byte[] page = isWhole() ? new byte[Page.BYTES] : before == null ? null : before.clone();
    return page != null
            && PageCodec.apply(record, page)
            && PageCodec.describes(record, number, page)
        ? page
        : null;
  }
}
