package dev.flotilla.pages;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.pages.Revision;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive revisions in a few bytes each: a zero, and then for each revision, oldest first, how
 * its fields differ from the one before, as zigzag varints. After the fields come the number of
 * pages that its commit wrote, or {@link #UNLISTED}, and how each page's number differs from the
 * last.
 */
final class PackedRevisions {
  /** Six fields of ten bytes at most. */
  static final int MAX_REVISION_BYTES = 60;

  static final int MAX_PAGE_BYTES = 5;
  static final int UNLISTED = -1;

  /** Takes a revision, and the pages that its commit wrote if they are listed. */
  interface Visitor {
    void visit(Revision revision, int @Nullable [] pages);
  }

  /** Where the first revision starts. */
  static final int START = 1;

  private PackedRevisions() {}

  /** Writes one field's difference at an offset, and gives the offset after it. */
  static int put(byte[] into, int at, long difference) {
    long rest = CodedOutputStream.encodeZigZag64(difference);
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      into[at++] = (byte) (rest | 0x80);
    }
    into[at] = (byte) rest;
    return at + 1;
  }

  static int putPages(byte[] into, int at, int @Nullable [] pages) {
    at = put(into, at, pages == null ? UNLISTED : pages.length);
    for (int i = 0; pages != null && i < pages.length; i++) {
      at = put(into, at, pages[i] - (i == 0 ? 0 : pages[i - 1]));
    }
    return at;
  }

  static List<Revision> unpack(byte[] record) {
    List<Revision> revisions = new ArrayList<>();
    visit(record, Integer.MAX_VALUE, (revision, _) -> revisions.add(revision));
    return revisions;
  }

  static Revision oldest(byte[] record) {
    List<Revision> revisions = new ArrayList<>(1);
    visit(record, 1, (revision, _) -> revisions.add(revision));
    return revisions.getFirst();
  }

  /** Oldest first. A record that does not start with a zero is one {@link Revision}. */
  static void visit(byte[] record, int limit, Visitor visitor) {
    if (record.length > 0 && record[0] != 0) {
      visitor.visit(Records.parse(Revision.parser(), record), null);
      return;
    }
    CodedInputStream input = CodedInputStream.newInstance(record);
    Revision last = Revision.getDefaultInstance();
    try {
      input.skipRawBytes(Math.min(START, record.length));
      for (int left = limit; left > 0 && !input.isAtEnd(); left--) {
        last =
            Revision.newBuilder()
                .setVersion(last.getVersion() + input.readSInt64())
                .setTimeMillis(last.getTimeMillis() + input.readSInt64())
                .setPageCount((int) (last.getPageCount() + input.readSInt64()))
                .setPagesInUse((int) (last.getPagesInUse() + input.readSInt64()))
                .setHistoryBytes(last.getHistoryBytes() + input.readSInt64())
                .build();
        visitor.visit(last, readPages(input));
      }
    } catch (IOException e) {
      throw new IllegalStateException("stored revisions do not parse", e);
    }
  }

  private static int @Nullable [] readPages(CodedInputStream input) throws IOException {
    int count = input.readSInt32();
    if (count == UNLISTED) {
      return null;
    }
    int[] pages = new int[count];
    for (int i = 0; i < count; i++) {
      pages[i] = (i == 0 ? 0 : pages[i - 1]) + input.readSInt32();
    }
    return pages;
  }
}
