package dev.flotilla.pages;

import com.github.benmanes.caffeine.cache.Cache;
import com.google.common.primitives.Bytes;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.runtime.Caches;
import dev.flotilla.sqlite.file.VfsFile;
import dev.flotilla.wire.pages.Revision;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot whose pages are fetched as SQLite asks for them, so that a dump needs no disk. The
 * pages that are written stay in memory. One thread at a time.
 */
public final class RemoteFile implements VfsFile {
  private static final int KEPT_PAGES = 2_048;
  private static final int LEAST_RUN = 4;

  /** A source blocks until it has the pages. */
  public interface Source {
    byte[] read(int first, int count);
  }

  private final Source source;
  private final int pageCount;
  private final Cache<Integer, byte[]> kept = Caches.bounded(KEPT_PAGES).build();
  private final Map<Integer, byte[]> written = new HashMap<>();
  private long size;

  /** The last pages that were fetched, and the number of the first. */
  private byte[] run = new byte[0];

  private int runFirst;

  /** A check may take a failed read for a finding and go on, so all later reads fail too. */
  private @Nullable RuntimeException failure;

  public RemoteFile(int pageCount, Source source) {
    this.source = source;
    this.pageCount = pageCount;
    this.size = (long) pageCount * Page.BYTES;
  }

  /** A revision that this node stores. */
  public static RemoteFile of(PageReader reader, Revision revision) {
    return new RemoteFile(
        revision.getPageCount(),
        (first, count) ->
            Bytes.concat(
                Arrays.stream(reader.stream(first, count, revision.getVersion()))
                    .map(Page::bytes)
                    .toArray(byte[][]::new)));
  }

  @Override
  public int read(MemorySegment into, long offset) {
    int bytes = Math.clamp(size - offset, 0, (int) into.byteSize());
    // SQLite reads and writes a page, or a part of one.
    if (bytes > 0) {
      MemorySegment page = MemorySegment.ofArray(page(numberAt(offset)));
      into.copyFrom(page.asSlice(offset % Page.BYTES, bytes));
    }
    return bytes;
  }

  @Override
  public void write(MemorySegment from, long offset) {
    byte[] page = page(numberAt(offset)).clone();
    MemorySegment.ofArray(page).asSlice(offset % Page.BYTES).copyFrom(from);
    written.put(numberAt(offset), page);
    size = Math.max(size, offset + from.byteSize());
  }

  @Override
  public void truncate(long bytes) {
    size = Math.min(size, bytes);
  }

  @Override
  public long size() {
    return size;
  }

  @Override
  public void close() {}

  /** Whether no page need be fetched twice, in whatever order they are read. */
  public boolean fitsInMemory() {
    return pageCount <= KEPT_PAGES;
  }

  /** The pages that have been changed, by their numbers. */
  public Map<Integer, byte[]> written() {
    return written;
  }

  public byte[] page(int number) {
    if (failure != null) {
      throw failure;
    }
    if (number > pageCount || written.containsKey(number)) {
      return written.getOrDefault(number, new byte[Page.BYTES]);
    }
    return kept.get(number, this::fromRun);
  }

  /** Runs grow while the pages are asked for in about their order. */
  private byte[] fromRun(int number) {
    int pages = run.length / Page.BYTES;
    if (number < runFirst || number >= runFirst + pages) {
      boolean follows = number >= runFirst && number < runFirst + 2 * pages;
      int count = follows ? Math.min(2 * pages, CopyCalls.MAX_PAGES) : LEAST_RUN;
      try {
        run = source.read(number, Math.min(count, pageCount - number + 1));
      } catch (RuntimeException e) {
        failure = e;
        throw e;
      }
      runFirst = number;
    }
    int at = (number - runFirst) * Page.BYTES;
    return Arrays.copyOfRange(run, at, at + Page.BYTES);
  }

  private static int numberAt(long offset) {
    return (int) (offset / Page.BYTES) + 1;
  }
}
