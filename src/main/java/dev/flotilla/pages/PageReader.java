package dev.flotilla.pages;

import com.google.common.primitives.Longs;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.pages.Ancestry;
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
    Chain chain = chain(number, version);
    if (chain == null) {
      throw new DamagedPageException(layer, number, "has no image");
    }
    return assemble(number, chain.newestKey(), chain.records());
  }

  /** False if the page is made of records of later layers than {@code ancestor} alone. */
  boolean restsOn(long ancestor, int number, long version) {
    Chain chain = chain(number, version);
    return chain == null || PageKeys.layerOfRecord(chain.imageKey()) <= ancestor;
  }

  private @Nullable Chain chain(int number, long version) {
    List<byte[]> chain = new ArrayList<>();
    byte[] newestKey = null;
    try (View.Scan scan = store.scanPrefix(Space.STATE, keys.records(family(), number))) {
      boolean more = scan.seek(keys.record(family(), number, layer, version));
      while (more) {
        byte[] key = scan.key();
        byte[] target = nextVisible(key, number);
        if (target.length == 0) {
          break;
        } else if (Arrays.compareUnsigned(key, target) < 0) {
          more = scan.seek(target);
          continue;
        }
        newestKey = newestKey == null ? key : newestKey;
        chain.add(scan.value());
        if (PageCodec.isImage(chain.getLast())) {
          return new Chain(newestKey, key, chain);
        }
        more = scan.next();
      }
    }
    return null;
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
      chainCost += PageCodec.isImage(record) ? 0 : Page.costOf(record);
    }
    if (!PageCodec.describes(chain.getFirst(), number, bytes)) {
      throw new DamagedPageException(layer, number, "fails its checksum");
    }
    boolean inherited = PageKeys.layerOfRecord(newestKey) != layer;
    return new Page(PageKeys.versionOfRecord(newestKey), bytes, chainCost, inherited);
  }
}
