package dev.flotilla.storage;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Keeps RocksDB from a kind of damage on which it never finishes opening. Its logs and manifests
 * are blocks of records, each with this header:
 *
 * <pre>
 * | checksum: 4 | length: 2 | type: 1 |
 * </pre>
 *
 * If a flipped bit or a torn tail gives a record one of the types of a recycled log, the reader
 * neither checks it nor moves past it. We recycle no log, so such a type is always damage.
 */
final class RecordTypes {
  private static final int BLOCK_BYTES = 32 << 10;
  private static final int LENGTH_OFFSET = 4;
  private static final int TYPE_OFFSET = 6;
  private static final int HEADER_BYTES = 7;
  private static final byte WHOLE_RECORD = 1;

  private RecordTypes() {}

  /** Gives each such record an ordinary type, and so leaves the verdict to its checksum. */
  static void defuse(Path folder) throws IOException {
    try (DirectoryStream<Path> logs = Files.newDirectoryStream(folder, "{*.log,MANIFEST-*}")) {
      for (Path log : logs) {
        try (FileChannel file = FileChannel.open(log, READ, WRITE)) {
          defuse(file);
        }
      }
    }
  }

  private static void defuse(FileChannel file) throws IOException {
    ByteBuffer block = ByteBuffer.allocateDirect(BLOCK_BYTES).order(LITTLE_ENDIAN);
    for (long start = 0; file.read(block.clear(), start) > 0; start += BLOCK_BYTES) {
      for (int at = 0;
          at + HEADER_BYTES <= block.position();
          at += HEADER_BYTES + block.getChar(at + LENGTH_OFFSET)) {
        if (isRecycled(Byte.toUnsignedInt(block.get(at + TYPE_OFFSET)))) {
          file.write(ByteBuffer.wrap(new byte[] {WHOLE_RECORD}), start + at + TYPE_OFFSET);
        }
      }
    }
  }

  private static boolean isRecycled(int type) {
    return (type >= 5 && type <= 8) || type == 11 || type == 131;
  }
}
