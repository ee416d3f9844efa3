package dev.flotilla.object;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.flotilla.object.PageIndex.MISSING;

import dev.flotilla.object.PageSlab.Gap;
import dev.flotilla.pages.Page;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * A part of the {@link PageCache}, with the same contract. New pages fill one slab after another,
 * round and round. When a slab's turn comes again, its pages that have been used lately move to its
 * front and the others are dropped. So a page that is read often outlasts those of a scan.
 */
final class PageRing {
  private static final int MAX_SLAB_PAGES = 32;
  private static final int LEAST_SLABS = 8;

  /** A record's place is its slab's number, and then its line within that. */
  private static final int LINE_BITS = 12;

  private final PageIndex index = new PageIndex();
  private final int slabBytes;

  /** Each is made when it is first needed. */
  private final PageSlab[] slabs;

  private int filling;

  PageRing(int fullPages) {
    int slabPages = Math.clamp(fullPages / LEAST_SLABS, 1, MAX_SLAB_PAGES);
    this.slabBytes = slabPages * PageSlab.MAX_RECORD_BYTES;
    this.slabs = new PageSlab[fullPages / slabPages];
    checkArgument(slabs.length <= PageIndex.MAX_PLACES >> LINE_BITS, "the page cache is too large");
  }

  synchronized boolean copy(
      long owner, int number, long version, int used, MemorySegment into, long offset) {
    int place = find(owner, number, version);
    if (place == MISSING) {
      return false;
    }
    slabOf(place).copy(offsetOf(place), into, offset);
    for (int each = number; each < number + used; each++) {
      index.use(PageIndex.hash(owner, each));
    }
    return true;
  }

  synchronized @Nullable Page get(long owner, int number, long version, byte[] into) {
    int place = find(owner, number, version);
    return place == MISSING ? null : slabOf(place).page(offsetOf(place), into);
  }

  synchronized void put(long owner, int number, Page page) {
    Gap gap = Gap.of(page.bytes());
    int hash = PageIndex.hash(owner, number);
    int slot = index.find(hash);
    int place = slot == MISSING ? MISSING : index.place(slot);
    if (place == MISSING
        || !holds(place, owner, number)
        || slabOf(place).recordBytes(offsetOf(place)) < gap.recordBytes()) {
      place = append(hash, owner, number, gap.recordBytes());
    }
    slabOf(place).write(offsetOf(place), page, gap);
  }

  private int find(long owner, int number, long version) {
    int slot = index.find(PageIndex.hash(owner, number));
    if (slot == MISSING) {
      return MISSING;
    }
    int place = index.place(slot);
    return holds(place, owner, number) && slabOf(place).version(offsetOf(place)) <= version
        ? place
        : MISSING;
  }

  private boolean holds(int place, long owner, int number) {
    PageSlab slab = slabOf(place);
    return slab.owner(offsetOf(place)) == owner && slab.number(offsetOf(place)) == number;
  }

  /** A record that the index no longer leads to stays until its slab is swept. */
  private int append(int hash, long owner, int number, int recordBytes) {
    while (slabs[filling] != null && !slabs[filling].hasRoomFor(recordBytes)) {
      filling = (filling + 1) % slabs.length;
      if (slabs[filling] != null) {
        sweep(slabs[filling]);
      }
    }
    if (slabs[filling] == null) {
      slabs[filling] = new PageSlab(slabBytes);
    }
    int place = placeOf(slabs[filling].append(owner, number, recordBytes));
    int slot = index.find(hash);
    if (slot == MISSING) {
      index.add(hash, place);
    } else {
      index.move(slot, place);
    }
    return place;
  }

  private void sweep(PageSlab slab) {
    int end = slab.end();
    slab.rewind();
    for (int at = 0, next; at < end; at = next) {
      next = at + slab.recordBytes(at);
      int slot = index.find(PageIndex.hash(slab.owner(at), slab.number(at)));
      if (slot == MISSING || index.place(slot) != placeOf(at)) {
        continue;
      }
      if (index.spendUse(slot)) {
        index.move(slot, placeOf(slab.keep(at)));
      } else {
        index.remove(slot);
      }
    }
  }

  /** For an offset in the slab that is being filled. */
  private int placeOf(int offset) {
    return (filling << LINE_BITS) | (offset / PageSlab.LINE_BYTES);
  }

  private PageSlab slabOf(int place) {
    return slabs[place >>> LINE_BITS];
  }

  private static int offsetOf(int place) {
    return (place & ((1 << LINE_BITS) - 1)) * PageSlab.LINE_BYTES;
  }
}
