package dev.flotilla.object;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.flotilla.pages.Page;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The newest versions of recently used pages, for all of a node's objects. Thread-safe.
 *
 * <p>Pages come and go too quickly for the heap, where the collector would copy each one several
 * times with the node stopped. So they live in native memory, in small sets that a page's name
 * picks, and no object is made to keep one.
 */
final class PageCache {
  private static final int WAYS = 8;

  private final Arena arena = Arena.ofAuto();
  private final PageSet[] sets;
  private final AtomicLong owners = new AtomicLong();

  PageCache(long bytes) {
    this.sets = new PageSet[(int) Math.max(1, bytes / Page.BYTES / WAYS)];
    for (int i = 0; i < sets.length; i++) {
      sets[i] = new PageSet();
    }
  }

  /** Each waking of an object is a new owner, so it never meets pages that were not committed. */
  long newOwner() {
    return owners.incrementAndGet();
  }

  @Nullable Page get(long owner, int number) {
    return setOf(owner, number).get(owner, number);
  }

  /** Copies the page out, unless it is missing or newer than {@code version}. */
  boolean copy(long owner, int number, long version, MemorySegment into) {
    return setOf(owner, number).copy(owner, number, version, into);
  }

  void put(long owner, int number, Page page) {
    setOf(owner, number).put(owner, number, page);
  }

  private PageSet setOf(long owner, int number) {
    long start = (owner * 0x9e3779b97f4a7c15L) >>> Integer.SIZE;
    return sets[(int) ((start + number) % sets.length)];
  }

  /** Evicts by the clock rule, so a page that is read twice outlasts those of a scan. */
  private final class PageSet {
    private final long[] owners = new long[WAYS];
    private final int[] numbers = new int[WAYS];
    private final long[] versions = new long[WAYS];
    private final int[] chainCosts = new int[WAYS];
    private final boolean[] inherited = new boolean[WAYS];
    private MemorySegment pages = MemorySegment.NULL;
    private int usedWays;
    private int hand;

    synchronized @Nullable Page get(long owner, int number) {
      int way = find(owner, number);
      if (way < 0) {
        return null;
      }
      usedWays |= 1 << way;
      byte[] bytes = slot(way).toArray(JAVA_BYTE);
      return new Page(versions[way], bytes, chainCosts[way], inherited[way]);
    }

    synchronized boolean copy(long owner, int number, long version, MemorySegment into) {
      int way = find(owner, number);
      if (way < 0 || versions[way] > version) {
        return false;
      }
      usedWays |= 1 << way;
      into.copyFrom(slot(way));
      return true;
    }

    synchronized void put(long owner, int number, Page page) {
      if (pages.byteSize() == 0) {
        pages = arena.allocate((long) WAYS * Page.BYTES);
      }
      int found = find(owner, number);
      int way = found >= 0 ? found : evict();
      owners[way] = owner;
      numbers[way] = number;
      versions[way] = page.version();
      chainCosts[way] = page.chainCost();
      inherited[way] = page.inherited();
      slot(way).copyFrom(MemorySegment.ofArray(page.bytes()));
    }

    private int find(long owner, int number) {
      for (int way = 0; way < WAYS; way++) {
        if (owners[way] == owner && numbers[way] == number) {
          return way;
        }
      }
      return -1;
    }

    private int evict() {
      while (true) {
        hand = (hand + 1) % WAYS;
        if ((usedWays & 1 << hand) == 0) {
          return hand;
        }
        usedWays &= ~(1 << hand);
      }
    }

    private MemorySegment slot(int way) {
      return pages.asSlice((long) way * Page.BYTES, Page.BYTES);
    }
  }
}
