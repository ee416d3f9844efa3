package dev.flotilla.object;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.flotilla.pages.Page;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The newest stored versions of recently used pages, for all of a node's objects. Thread-safe.
 *
 * <p>Pages come and go too quickly for the heap, where the collector would copy each one several
 * times with the node stopped. So they live in native memory, in small sets that a page's name
 * picks. A set evicts by the clock rule, so a page that is read twice outlasts those of a scan.
 */
final class PageCache {
  private static final int WAYS = 8;

  /** Few enough to stay in the processor's cache. */
  private static final int LOCKS = 64;

  /** Memory is taken this many slots at a time, as they are first filled. */
  private static final int SLAB_SLOTS = 64;

  // Each slot has three words. The third has the page's number above these.
  private static final int WORDS = 3;
  private static final int VERSION = 1;
  private static final int FACTS = 2;
  private static final int CHAIN_COST = (1 << 13) - 1;
  private static final long INHERITED = 1 << 13;
  private static final long USED = 1 << 14;
  private static final long AT_HAND = 1 << 15;

  // A page's first run of zeros, in lines of the processor's cache: its start, and its end.
  private static final int GAP_START = 16;
  private static final int GAP_END = 24;
  private static final int LINE_BYTES = 64;

  private static final byte[] ZEROS = new byte[Page.BYTES];

  private final Arena arena = Arena.ofAuto();
  private final Object[] locks = Stream.generate(Object::new).limit(LOCKS).toArray();
  private final AtomicLong names = new AtomicLong();
  private final int sets;
  private final long[] slots;
  private final MemorySegment[] slabs;

  PageCache(long bytes) {
    this.sets = (int) Math.max(1, bytes / Page.BYTES / WAYS);
    this.slots = new long[sets * WAYS * WORDS];
    this.slabs = new MemorySegment[Math.ceilDiv(sets * WAYS, SLAB_SLOTS)];
  }

  /** How many pages it can hold. */
  int capacity() {
    return sets * WAYS;
  }

  /** A number that it has never given before. An owner that takes a new one has no pages. */
  long newName() {
    return names.incrementAndGet();
  }

  /** Copies the page out, unless it is missing or newer than {@code version}. */
  boolean copy(long owner, int number, long version, MemorySegment memory, long offset) {
    int set = setOf(owner, number);
    synchronized (lockOf(set)) {
      int slot = use(set, owner, number, version);
      if (slot >= 0) {
        copyOut(slot, memory, offset);
      }
      return slot >= 0;
    }
  }

  /** The same, with what the next commit needs to know of it. Its bytes are {@code into}. */
  @Nullable Page get(long owner, int number, long version, byte[] into) {
    int set = setOf(owner, number);
    synchronized (lockOf(set)) {
      int slot = use(set, owner, number, version);
      if (slot < 0) {
        return null;
      }
      copyOut(slot, MemorySegment.ofArray(into), 0);
      long facts = slots[slot * WORDS + FACTS];
      return new Page(
          slots[slot * WORDS + VERSION], into, (int) facts & CHAIN_COST, (facts & INHERITED) != 0);
    }
  }

  void put(long owner, int number, Page page) {
    int set = setOf(owner, number);
    long gap = gapOf(page.bytes());
    synchronized (lockOf(set)) {
      int found = find(set, owner, number);
      int slot = found >= 0 ? found : evict(set);
      int at = slot * WORDS;
      slots[at] = owner;
      slots[at + VERSION] = page.version();
      slots[at + FACTS] =
          (long) number << Integer.SIZE
              | (slots[at + FACTS] & (USED | AT_HAND))
              | (page.inherited() ? INHERITED : 0)
              | gap
              | Math.min(page.chainCost(), CHAIN_COST);
      if (slabOf(slot) == null) {
        slabs[slot / SLAB_SLOTS] = arena.allocate((long) SLAB_SLOTS * Page.BYTES, Page.BYTES);
      }
      MemorySegment.copy(page.bytes(), 0, slabOf(slot), JAVA_BYTE, offsetOf(slot), Page.BYTES);
    }
  }

  /**
   * A b-tree's page fills from both ends, and a small database's are mostly the gap between. Zeros
   * come from the processor's cache, and the page's own bytes from memory.
   */
  private void copyOut(int slot, MemorySegment memory, long offset) {
    int facts = (int) slots[slot * WORDS + FACTS];
    int start = (facts >>> GAP_START & 0xff) * LINE_BYTES;
    int end = (facts >>> GAP_END) * LINE_BYTES;
    MemorySegment slab = slabOf(slot);
    MemorySegment.copy(slab, offsetOf(slot), memory, offset, start);
    MemorySegment.copy(ZEROS, 0, memory, JAVA_BYTE, offset + start, end - start);
    MemorySegment.copy(slab, offsetOf(slot) + end, memory, offset + end, Page.BYTES - end);
  }

  private static long gapOf(byte[] page) {
    for (int start = 0; start < Page.BYTES; start += LINE_BYTES) {
      int zeros = Arrays.mismatch(page, start, Page.BYTES, ZEROS, start, Page.BYTES);
      if (zeros < 0 || zeros >= 2 * LINE_BYTES) {
        int end = zeros < 0 ? Page.BYTES : start + zeros;
        return (long) (start / LINE_BYTES) << GAP_START | (long) (end / LINE_BYTES) << GAP_END;
      }
    }
    return 0;
  }

  private int use(int set, long owner, int number, long version) {
    int slot = find(set, owner, number);
    if (slot < 0 || slots[slot * WORDS + VERSION] > version) {
      return -1;
    }
    slots[slot * WORDS + FACTS] |= USED;
    return slot;
  }

  private int find(int set, long owner, int number) {
    for (int slot = set * WAYS; slot < (set + 1) * WAYS; slot++) {
      if (slots[slot * WORDS] == owner && slots[slot * WORDS + FACTS] >>> Integer.SIZE == number) {
        return slot;
      }
    }
    return -1;
  }

  /** The hand starts before the first way, and rests on the slot that was filled last. */
  private int evict(int set) {
    int way = WAYS - 1;
    for (int each = 0; each < WAYS; each++) {
      way = clear(set * WAYS + each, AT_HAND) ? each : way;
    }
    do {
      way = (way + 1) % WAYS;
    } while (clear(set * WAYS + way, USED));
    slots[(set * WAYS + way) * WORDS + FACTS] |= AT_HAND;
    return set * WAYS + way;
  }

  /** Whether the flag was set. */
  private boolean clear(int slot, long flag) {
    long facts = slots[slot * WORDS + FACTS];
    slots[slot * WORDS + FACTS] = facts & ~flag;
    return (facts & flag) != 0;
  }

  private int setOf(long owner, int number) {
    int start = (int) ((owner * 0x9e3779b97f4a7c15L) >>> Integer.SIZE);
    return Integer.remainderUnsigned(start + number, sets);
  }

  /** The sets of a slab have one lock. */
  private Object lockOf(int set) {
    return locks[set * WAYS / SLAB_SLOTS % LOCKS];
  }

  private MemorySegment slabOf(int slot) {
    return slabs[slot / SLAB_SLOTS];
  }

  private static long offsetOf(int slot) {
    return (long) (slot % SLAB_SLOTS) * Page.BYTES;
  }
}
