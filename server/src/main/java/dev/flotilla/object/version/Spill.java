package dev.flotilla.object.version;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.flotilla.pages.Page;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sql.resource.ScratchFile;
import dev.flotilla.sql.resource.StagedPages;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a commit that is too large for memory has on disk until it is stored: its pages, and all of
 * its log entries but the last. Once it is built, any thread but the loop may use it.
 */
public final class Spill {
  /** Where a log entry lies. */
  public record Extent(long offset, int length) {}

  public final List<Extent> parts = new ArrayList<>();

  private final ScratchFile entries;
  private final long version;
  private @Nullable ScratchFile pages;
  private long entryBytes;
  private volatile boolean stored;

  Spill(ScratchFile entries, long version) {
    this.entries = entries;
    this.version = version;
  }

  void addPart(ByteString command) {
    entries.write(MemorySegment.ofArray(command.toByteArray()), entryBytes);
    parts.add(new Extent(entryBytes, command.size()));
    entryBytes += command.size();
  }

  public long entryBytes() {
    return entryBytes;
  }

  void keepPages(StagedPages written) {
    pages = written.takeFile();
  }

  /** Null once it has been closed. */
  public @Nullable ByteString readPart(Extent part) {
    byte[] command = entries.read(part.offset, part.length);
    return command == null ? null : unsafeWrap(command);
  }

  /** Null if the commit has been stored meanwhile. */
  @Nullable Page readPage(int number, int chainCost) {
    byte[] bytes = StagedPages.read(requireNonNull(pages), number);
    if (bytes == null && !stored) {
      throw Code.UNAVAILABLE.because("the commit that was being read has been dropped");
    }
    return bytes == null ? null : new Page(version, bytes, chainCost, false);
  }

  /** For the loop. */
  void markStored() {
    stored = true;
  }

  public void close() {
    entries.close();
    if (pages != null) {
      pages.close();
    }
  }
}
