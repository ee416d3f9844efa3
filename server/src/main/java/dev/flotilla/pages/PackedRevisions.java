package dev.flotilla.pages;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.pages.Revision;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive revisions in a few bytes each: a zero, and then for each revision, oldest first, how
 * its fields differ from the one before, as zigzag varints.
 */
final class PackedRevisions {
  /** Five fields of ten bytes at most. */
  static final int MAX_REVISION_BYTES = 50;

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

  /** Oldest first. A record that does not start with a zero is one {@link Revision}. */
  static List<Revision> unpack(byte[] record) {
    return unpack(record, Integer.MAX_VALUE);
  }

  static Revision oldest(byte[] record) {
    return unpack(record, 1).getFirst();
  }

  private static List<Revision> unpack(byte[] record, int limit) {
    if (record.length > 0 && record[0] != 0) {
      return List.of(Records.parse(Revision.parser(), record));
    }
    List<Revision> revisions = new ArrayList<>();
    CodedInputStream input = CodedInputStream.newInstance(record);
    Revision last = Revision.getDefaultInstance();
    try {
      input.skipRawBytes(Math.min(START, record.length));
      while (revisions.size() < limit && !input.isAtEnd()) {
        last =
            Revision.newBuilder()
                .setVersion(last.getVersion() + input.readSInt64())
                .setTimeMillis(last.getTimeMillis() + input.readSInt64())
                .setPageCount((int) (last.getPageCount() + input.readSInt64()))
                .setPagesInUse((int) (last.getPagesInUse() + input.readSInt64()))
                .setHistoryBytes(last.getHistoryBytes() + input.readSInt64())
                .build();
        revisions.add(last);
      }
    } catch (IOException e) {
      throw new IllegalStateException("stored revisions do not parse", e);
    }
    return revisions;
  }
}
