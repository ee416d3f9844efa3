package dev.flotilla.pages;

import com.google.common.primitives.Longs;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.pages.Ancestry;
import dev.flotilla.wire.pages.Revision;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one database's pages at any version from its floor up. Thread-safe. */
public final class PageReader {
  /** The records that make up a page, from the newest back to an image. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Chain(byte[] newestKey, byte[] imageKey, List<byte[]> records) {}

  private final View store;
  private final PageKeys keys;
  private final long layer;

  /** The ancestors' layers, oldest first, and the last version that is seen of each. */
  private final long[] ancestors;

  private final long[] cutOffs;

  PageReader(View store, PageKeys keys, long layer, Ancestry ancestry) {
    this.store = store;
    this.keys = keys;
    this.layer = layer;
    this.ancestors = Longs.toArray(ancestry.getLayersList().reversed());
    this.cutOffs = Longs.toArray(ancestry.getVersionsList().reversed());
  }

  public long layer() {
    return layer;
  }

  public long family() {
    return ancestors.length == 0 ? layer : ancestors[0];
  }

  /**
   * The page as it was at {@code version}, when the file must have held it.
   *
   * @throws DamagedPageException if a record is missing or the result fails its checksum
   */
  public Page read(int number, long version) {
    return read(number, 1, version)[0];
  }

  /** A run of pages, for about the cost of one and then of copying. See {@link #read}. */
  public Page[] read(int first, int count, long version) {
    return read(first, count, version, /* cached= */ true);
  }

  /** Like {@link #read}, for pages that will not be read again soon. */
  public Page[] stream(int first, int count, long version) {
    return read(first, count, version, /* cached= */ false);
  }

  private Page[] read(int first, int count, long version, boolean cached) {
    Page[] pages = new Page[count];
    try (Cursor cursor = new Cursor(first, count, cached)) {
      for (int i = 0; i < count; i++) {
        Chain chain = cursor.chain(first + i, version);
        if (chain == null) {
          throw new DamagedPageException(layer, first + i, "has no image");
        }
        pages[i] = assemble(first + i, chain.newestKey(), chain.records());
      }
    }
    return pages;
  }

  /** Every page of a small database, page 1 first, in one pass over the store. */
  public Page[] readAll(Revision revision) {
    int count = revision.getPageCount();
    return count == 0 ? new Page[0] : read(1, count, revision.getVersion());
  }

  /** False if the page is made of records of later layers than {@code ancestor} alone. */
  boolean restsOn(long ancestor, int number, long version) {
    try (Cursor cursor = new Cursor(number, 1, /* cached= */ true)) {
      Chain chain = cursor.chain(number, version);
      return chain == null || PageKeys.layerOfRecord(chain.imageKey()) <= ancestor;
    }
  }

  /** One pass over the records of a run of pages. */
  private final class Cursor implements AutoCloseable {
    private final View.Scan scan;

    /** Where the scan is. Null before the start and after the end. */
    private byte @Nullable [] key;

    Cursor(int first, int count, boolean cached) {
      byte[] from = keys.records(family(), first);
      byte[] until = keys.records(family(), first + count);
      this.scan =
          cached ? store.scan(Space.STATE, from, until) : store.stream(Space.STATE, from, until);
    }

    /** Call it for each page in turn, until one has none. */
    @Nullable Chain chain(int number, long version) {
      byte[] newest = keys.record(family(), number, layer, version);
      // The next page often follows the last one's image, and a step costs far less than a seek.
      if (key == null || (move(scan.next()) && Arrays.compareUnsigned(key, newest) < 0)) {
        move(scan.seek(newest));
      }
      List<byte[]> records = new ArrayList<>();
      byte[] newestKey = null;
      while (key != null && PageKeys.pageOf(key) == number) {
        byte[] target = nextVisible(key, number);
        if (target.length == 0) {
          break;
        } else if (Arrays.compareUnsigned(key, target) < 0) {
          move(scan.seek(target));
          continue;
        }
        newestKey = newestKey == null ? key : newestKey;
        records.add(scan.value());
        if (PageCodec.isImage(records.getLast())) {
          return new Chain(newestKey, key, records);
        }
        move(scan.next());
      }
      return null;
    }

    private boolean move(boolean found) {
      key = found ? scan.key() : null;
      return found;
    }

    @Override
    public void close() {
      scan.close();
    }
  }

  /**
   * Where the visible records start, of the first layer of ours that is not before {@code key}.
   * Empty if there is none. The scan and the ancestry take turns to skip ahead, so other branches,
   * and ancestors that never wrote the page, cost little.
   */
  private byte[] nextVisible(byte[] key, int number) {
    long found = PageKeys.layerOfRecord(key);
    if (found == layer) {
      return key;
    }
    int match = Arrays.binarySearch(ancestors, found);
    int next = match >= 0 ? match : -match - 2;
    return next < 0 ? new byte[0] : keys.record(family(), number, ancestors[next], cutOffs[next]);
  }

  private Page assemble(int number, byte[] newestKey, List<byte[]> chain) {
    byte[] bytes = new byte[Page.BYTES];
    int chainCost = 0;
    for (byte[] record : chain.reversed()) {
      if (!PageCodec.apply(record, bytes)) {
        throw new DamagedPageException(layer, number, "has a malformed record");
      }
      chainCost += PageCodec.isImage(record) ? 0 : Page.costOf(record.length);
    }
    if (!PageCodec.describes(chain.getFirst(), number, bytes)) {
      throw new DamagedPageException(layer, number, "fails its checksum");
    }
    boolean inherited = PageKeys.layerOfRecord(newestKey) != layer;
    return new Page(PageKeys.versionOfRecord(newestKey), bytes, chainCost, inherited);
  }
}
