package dev.flotilla.faults;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** The file through which one node's copy of {@code faults.c} is told what to break. */
record Switches(Path file) {
  /** In the order of the library's struct. Zero is off. */
  enum Switch {
    CLOCK_OFFSET_SECONDS,
    SYNC_DELAY_MILLIS,
    SYNC_FAILS,
    DISK_FULL,
    FREE_MEBIBYTES
  }

  static Switches allOff(Path file) throws IOException {
    return new Switches(Files.write(file, new byte[Switch.values().length * Long.BYTES]));
  }

  void set(Switch which, long value) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.nativeOrder());
    try (FileChannel channel = FileChannel.open(file, WRITE)) {
      channel.write(bytes.putLong(0, value), (long) which.ordinal() * Long.BYTES);
    }
  }
}
