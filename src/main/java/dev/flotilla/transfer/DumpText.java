package dev.flotilla.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sqlite.DiskFile;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A dump as text: its encoding, its line ends and its line numbers. */
final class DumpText {
  private static final int CHUNK_BYTES = 256 << 10;
  private static final Pattern SPACE_AND_COMMENTS =
      Pattern.compile("(?:[\\s;\\x{feff}]++|--[^\\n]*+|/\\*.*?\\*/)*+", Pattern.DOTALL);

  private final DiskFile file;

  DumpText(DiskFile file) {
    this.file = file;
  }

  /**
   * Refuses what is not UTF-8, and undoes a conversion of the whole file's line ends, so that
   * values of several lines arrive as they were. Where a lone LF shows that there was no such
   * conversion, a CR is part of a value, or else is space to SQLite.
   */
  void normalize() throws IOException {
    CharsetDecoder decoder = UTF_8.newDecoder();
    CharBuffer decoded = CharBuffer.allocate(CHUNK_BYTES);
    boolean hasReturn = false;
    boolean hasLoneFeed = false;
    byte previous = 0;
    for (long offset = 0, size = file.size(); offset < size; ) {
      ByteBuffer chunk = ByteBuffer.wrap(file.read(offset, CHUNK_BYTES));
      boolean malformed =
          decoder.decode(chunk, decoded.clear(), offset + chunk.limit() == size).isError();
      for (int index = 0; index < chunk.position(); index++) {
        byte next = chunk.get(index);
        if (next == 0) {
          throw notText(offset + index);
        }
        hasReturn |= next == '\r';
        hasLoneFeed |= next == '\n' && previous != '\r';
        previous = next;
      }
      offset += chunk.position();
      if (malformed) {
        throw notText(offset);
      }
    }
    if (hasReturn && !hasLoneFeed) {
      rewriteLineEnds();
    }
  }

  private Failure notText(long offset) throws IOException {
    return Code.BAD_REQUEST.because(
        "the upload is neither a SQLite file nor SQL in UTF-8: see line %d, byte %d of the file; unpack it, decrypt it or save it as UTF-8"
            .formatted(lineAt(offset), offset));
  }

  private void rewriteLineEnds() throws IOException {
    long written = 0;
    byte previous = 0;
    for (long offset = 0, size = file.size(); offset < size; offset += CHUNK_BYTES) {
      byte[] chunk = file.read(offset, CHUNK_BYTES);
      int kept = 0;
      for (byte next : chunk) {
        if (next != '\n' || previous != '\r') {
          chunk[kept++] = next == '\r' ? (byte) '\n' : next;
        }
        previous = next;
      }
      file.write(MemorySegment.ofArray(chunk).asSlice(0, kept), written);
      written += kept;
    }
    file.truncate(written);
  }

  /** The line on which the first statement after an offset starts. */
  long lineOfStatement(long offset) throws IOException {
    Matcher gap = SPACE_AND_COMMENTS.matcher(new String(file.read(offset, CHUNK_BYTES), UTF_8));
    return lineAt(offset + (gap.lookingAt() ? gap.group().getBytes(UTF_8).length : 0));
  }

  long lineAt(long end) throws IOException {
    long line = 1;
    for (long offset = 0; offset < end; offset += CHUNK_BYTES) {
      for (byte next : file.read(offset, (int) Math.min(CHUNK_BYTES, end - offset))) {
        line += next == '\n' ? 1 : 0;
      }
    }
    return line;
  }
}
