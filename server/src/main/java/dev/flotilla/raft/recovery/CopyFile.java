package dev.flotilla.raft.recovery;

import dev.flotilla.wire.raft.CopyPart;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.function.Consumer;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** A copy that was set aside: its parts, each after its length, in gzip for the checksum. */
public final class CopyFile {
  private static final int BUFFER_BYTES = 64 << 10;

  private CopyFile() {}

  /** Closing the result completes the file. */
  static OutputStream writer(OutputStream file) throws IOException {
    return new GZIPOutputStream(file, BUFFER_BYTES) {
      {
        def.setLevel(Deflater.BEST_SPEED);
      }
    };
  }

  /** Trust no part unless it returns: damage may show only at the end. */
  public static void read(InputStream file, Consumer<CopyPart> sink) throws IOException {
    try (InputStream parts = new BufferedInputStream(new GZIPInputStream(file, BUFFER_BYTES))) {
      for (CopyPart part; (part = CopyPart.parseDelimitedFrom(parts)) != null; ) {
        sink.accept(part);
      }
    }
  }
}
