package dev.flotilla.object.cache;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.flotilla.object.cache.PageIndex.MISSING;

import dev.flotilla.object.cache.PageSlab.Gap;
import dev.flotilla.pages.Page;
import java.lang.foreign.MemorySegment;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A part of the {@link PageCache}, with the same contract. New pages fill one slab after another,
 * round and round. When a slab's turn comes again, its pages that have been used lately move to its
 * front and the others are dropped. So a page that is read often outlasts those of a scan.
 */
final class PageRing {
  static final int MAX_SLAB_PAGES = 32;

  /** A record's place is its slab's number, and then its line within that. */
  private static final int LINE_BITS = 12;

  private final PageIndex index = new PageIndex();
  private final IntFunction<MemorySegment> memoryOfSlab;
  private final PageDensity density;

  /** Each is made when it is first needed. */
  private final PageSlab[] slabs;

  /** How many of them it may use now. */
  private int usable;

  private int filling;

  PageRing(
      int usableSlabs, int maxSlabs, PageDensity density, IntFunction<MemorySegment> memoryOfSlab) {
    checkArgument(maxSlabs <= PageIndex.MAX_PLACES >> LINE_BITS, "the page cache is too large");
    this.density = density;
    this.memoryOfSlab = memoryOfSlab;
    this.slabs = new PageSlab[maxSlabs];
    this.usable = usableSlabs;
  }

  /** The pages in any further slabs are dropped. */
  synchronized void resize(int usableSlabs) {
    for (int number = usableSlabs; number < usable; number++) {
      sweep(number, /* keepsUsed= */ false);
    }
    usable = usableSlabs;
    filling = filling < usable ? filling : 0;
  }

  /** Whether it has room that no page has used. */
  synchronized boolean hasRoom() {
    return isEmpty(usable - 1);
  }

  private boolean isEmpty(int slab) {
    return slabs[slab] == null || slabs[slab].end() == 0;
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

  synchronized boolean has(long owner, int number) {
    return find(owner, number, Long.MAX_VALUE) != MISSING;
  }

  /** This method may remove another page in its place, if that has the same hash. */
  synchronized void remove(long owner, int number) {
    int slot = index.find(PageIndex.hash(owner, number));
    if (slot != MISSING) {
      uncount(slot);
      index.remove(slot);
    }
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
      filling = (filling + 1) % usable;
      sweep(filling, /* keepsUsed= */ true);
    }
    if (slabs[filling] == null) {
      slabs[filling] = new PageSlab(memoryOfSlab.apply(filling));
    }
    int place = placeOf(filling, slabs[filling].append(owner, number, recordBytes));
    int slot = index.find(hash);
    if (slot == MISSING) {
      index.add(hash, place);
    } else {
      uncount(slot);
      index.move(slot, place);
    }
    density.onAdded(recordBytes);
    return place;
  }

  private void sweep(int number, boolean keepsUsed) {
    if (isEmpty(number)) {
      return;
    }
    PageSlab slab = slabs[number];
    int end = slab.end();
    slab.rewind();
    for (int at = 0, next; at < end; at = next) {
      next = at + slab.recordBytes(at);
      int slot = index.find(PageIndex.hash(slab.owner(at), slab.number(at)));
      if (slot == MISSING || index.place(slot) != placeOf(number, at)) {
        continue;
      }
      if (keepsUsed && index.spendUse(slot)) {
        index.move(slot, placeOf(number, slab.keep(at)));
      } else {
        uncount(slot);
        index.remove(slot);
      }
    }
  }

  private void uncount(int slot) {
    int place = index.place(slot);
    density.onRemoved(slabOf(place).recordBytes(offsetOf(place)));
  }

  private static int placeOf(int slab, int offset) {
    return (slab << LINE_BITS) | (offset / PageSlab.LINE_BYTES);
  }

  private PageSlab slabOf(int place) {
    return slabs[place >>> LINE_BITS];
  }

  private static int offsetOf(int place) {
    return (place & ((1 << LINE_BITS) - 1)) * PageSlab.LINE_BYTES;
  }
}
