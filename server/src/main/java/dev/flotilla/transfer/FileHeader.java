package dev.flotilla.transfer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Ints;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sql.connection.Backing;
import dev.flotilla.sqlite.file.DiskFile;
import dev.flotilla.sqlite.metadata.WriterVersion;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The first 100 bytes of a SQLite file. */
public final class FileHeader {
  private static final byte[] MAGIC = "SQLite format 3\0".getBytes(US_ASCII);
  private static final int BYTES = 100;
  private static final int PAGE_SIZE = 16;
  private static final int FORMAT_VERSIONS = 18;
  private static final int CHANGE_COUNTER = 24;
  private static final int PAGE_COUNT = 28;
  private static final int PAGE_COUNT_VALID_FOR = 92;
  private static final int WRITER_VERSION = 96;
  private static final byte ROLLBACK_FORMAT = 1;
  private static final byte WAL_FORMAT = 2;
  private static final byte UNKNOWN_FORMAT = 3;
  private static final byte MVCC_FORMAT = (byte) 255;

  private FileHeader() {}

  static boolean isSqlite(DiskFile file) throws IOException {
    return Arrays.equals(file.read(0, MAGIC.length), MAGIC);
  }

  /** SQLite would call such a file malformed, and not say why. */
  static void refuseIfCutShort(DiskFile file) throws IOException {
    long size = file.size();
    long expected = BYTES;
    if (size >= BYTES) {
      ByteBuffer header = ByteBuffer.wrap(file.read(0, BYTES));
      // The largest size, 65,536, is stored as 1.
      long pageBytes = header.getChar(PAGE_SIZE) == 1 ? 1 << 16 : header.getChar(PAGE_SIZE);
      boolean counted = header.getInt(CHANGE_COUNTER) == header.getInt(PAGE_COUNT_VALID_FOR);
      expected = pageBytes * (counted ? Integer.toUnsignedLong(header.getInt(PAGE_COUNT)) : 1);
    }
    if (size < expected) {
      throw Code.BAD_REQUEST.because(
          "the SQLite file is cut short: it ends at byte %s of %s".formatted(size, expected));
    }
  }

  /**
   * The file's last commits may be in a log beside it, and nothing in the file tells whether they
   * are.
   */
  static void refuseIfMvcc(DiskFile file) throws IOException {
    if (Arrays.equals(file.read(FORMAT_VERSIONS, 2), new byte[] {MVCC_FORMAT, MVCC_FORMAT})) {
      throw Code.BAD_REQUEST.because(
          "the file is in Turso's MVCC mode, which keeps commits in a log beside it; import a dump"
              + " of it instead");
    }
  }

  public static void enterWalMode(byte[] firstPage) {
    Arrays.fill(firstPage, FORMAT_VERSIONS, FORMAT_VERSIONS + 2, WAL_FORMAT);
  }

  /** SQLite reads a file whose write version it does not know, and refuses to change it. */
  public static void forbidWrites(byte[] firstPage) {
    firstPage[FORMAT_VERSIONS] = UNKNOWN_FORMAT;
  }

  /**
   * A file with no log beside it differs in nothing else between the two modes. That of a replica
   * takes writes again.
   */
  static void leaveWalMode(DiskFile file) throws IOException {
    byte[] found = file.read(FORMAT_VERSIONS, 2);
    if (Arrays.equals(found, new byte[] {WAL_FORMAT, WAL_FORMAT})
        || (found.length > 0 && found[0] == UNKNOWN_FORMAT)) {
      byte[] versions = {ROLLBACK_FORMAT, ROLLBACK_FORMAT};
      file.write(MemorySegment.ofArray(versions), FORMAT_VERSIONS);
    }
  }

  /**
   * No host runs a database on an older SQLite than this field names. What counts is the one that
   * has checked the file here, and not whichever wrote it elsewhere.
   */
  static void setWriter(DiskFile file, WriterVersion writer) throws IOException {
    file.write(MemorySegment.ofArray(Ints.toByteArray(writer.value())), WRITER_VERSION);
  }

  static WriterVersion writer(DiskFile file) throws IOException {
    return new WriterVersion(Ints.fromByteArray(file.read(WRITER_VERSION, Integer.BYTES)));
  }

  /** A database with nothing in it: the header, then the schema's empty leaf. */
  public static byte[] emptyDatabase() {
    byte[] payloadFractions = {64, 32, 32};
    byte tableLeaf = 13;
    return ByteBuffer.allocate(Backing.PAGE_BYTES)
        .put(MAGIC)
        .putChar((char) Backing.PAGE_BYTES)
        .put(new byte[] {ROLLBACK_FORMAT, ROLLBACK_FORMAT, /* reserved bytes */ 0})
        .put(payloadFractions)
        .putInt(PAGE_COUNT, 1)
        .put(BYTES, tableLeaf)
        .putChar(BYTES + 5, /* start of the cells */ (char) Backing.PAGE_BYTES)
        .array();
  }
}
