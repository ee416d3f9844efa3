package dev.flotilla.storage.rocks;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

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

  private RecordTypes() {}

  /** Reports such a record as corruption. It changes no file. */
  static void check(Path folder) throws IOException, RocksDBException {
    try (DirectoryStream<Path> logs = Files.newDirectoryStream(folder, "{*.log,MANIFEST-*}")) {
      for (Path log : logs) {
        if (hasRecycledRecord(log)) {
          String reason = log.getFileName() + " has a record of an impossible type";
          throw new RocksDBException(
              reason, new Status(Status.Code.Corruption, Status.SubCode.None, reason));
        }
      }
    }
  }

  private static boolean hasRecycledRecord(Path log) throws IOException {
    ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES).order(LITTLE_ENDIAN);
    try (FileChannel file = FileChannel.open(log)) {
      for (long start = 0; file.read(block.clear(), start) > 0; start += BLOCK_BYTES) {
        for (int at = 0;
            at + HEADER_BYTES <= block.position();
            at += HEADER_BYTES + block.getChar(at + LENGTH_OFFSET)) {
          if (isRecycled(Byte.toUnsignedInt(block.get(at + TYPE_OFFSET)))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private static boolean isRecycled(int type) {
    return (type >= 5 && type <= 8) || type == 11 || type == 131;
  }
}
