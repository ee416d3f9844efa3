package dev.flotilla.object.cache;

import dev.flotilla.pages.Page;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The newest stored versions of recently used pages, for all of a node's objects. Thread-safe.
 *
 * <p>Pages come and go too quickly for the heap, where the collector would copy each one several
 * times with the node stopped. So they live in native memory, in {@link PageRing}s that each have a
 * lock. Neighbouring pages go to the same ring, so a small database lies in one place.
 *
 * <p>The rings' first slabs lie side by side as a <em>tier</em>, and so do their second ones. The
 * cache grows and shrinks by whole tiers as it borrows memory.
 */
public final class PageCache {
  /** The first this many pages of an owner are in one ring, and so are each further as many. */
  public static final int NEIGHBOURS = 16;

  private static final int MAX_RINGS = 64;
  private static final int LEAST_RING_PAGES = 256;
  private static final int LEAST_TIERS = 8;

  /** With what it borrows, it is at most this many times its own size. */
  private static final int MAX_GROWTH = 3;

  private final AtomicLong names = new AtomicLong();
  private final AtomicLong loads = new AtomicLong();
  private final PageDensity density = new PageDensity();
  private final PageRing[] rings;
  private final int capacity;
  private final long tierBytes;
  private final int ownTiers;
  private final PageMemory memory;
  private int tiers;

  public PageCache(long bytes) {
    this.capacity = Math.clamp(bytes / PageSlab.MAX_RECORD_BYTES, NEIGHBOURS, Integer.MAX_VALUE);
    int count = Math.clamp(capacity / LEAST_RING_PAGES, 1, MAX_RINGS);
    int slabPages = Math.clamp(capacity / count / LEAST_TIERS, 1, PageRing.MAX_SLAB_PAGES);
    int slabBytes = slabPages * PageSlab.MAX_RECORD_BYTES;
    this.tierBytes = (long) count * slabBytes;
    this.ownTiers = capacity / count / slabPages;
    this.tiers = ownTiers;
    this.memory = new PageMemory(tierBytes * ownTiers * MAX_GROWTH);
    this.rings =
        IntStream.range(0, count).mapToObj(it -> newRing(it, slabBytes)).toArray(PageRing[]::new);
  }

  private PageRing newRing(long number, int slabBytes) {
    return new PageRing(
        ownTiers,
        ownTiers * MAX_GROWTH,
        density,
        tier -> memory.slice(tier * tierBytes + number * slabBytes, slabBytes));
  }

  /** Sets how much more than its own memory it may hold, or less, and gives back the rest. */
  public synchronized void borrow(long bytes) {
    int wanted = Math.clamp(ownTiers + Math.floorDiv(bytes, tierBytes), 1, ownTiers * MAX_GROWTH);
    if (wanted != tiers) {
      tiers = wanted;
      Stream.of(rings).forEach(ring -> ring.resize(wanted));
      memory.releaseAfter(wanted * tierBytes);
    }
  }

  /** Whether this page's neighbours would push no others out. */
  public boolean hasRoomNear(long owner, int number) {
    return ringOf(owner, number).hasRoom();
  }

  /** How many full pages it can hold in its own memory. */
  public int capacity() {
    return capacity;
  }

  /** The room that one of its present pages takes, on average. */
  public long bytesPerPage() {
    return density.meanBytes();
  }

  /** A number that it has never given before. An owner that takes a new one has no pages. */
  public long newName() {
    return names.incrementAndGet();
  }

  /**
   * Copies the page out, unless it is missing or newer than {@code version}.
   *
   * @param used how many pages, from this one on, then count as used; all must be neighbours
   */
  public boolean copy(
      long owner, int number, long version, int used, MemorySegment into, long offset) {
    return ringOf(owner, number).copy(owner, number, version, used, into, offset);
  }

  /**
   * The same with no use, and with what the next commit needs to know of it. Its bytes are {@code
   * into}.
   */
  public @Nullable Page get(long owner, int number, long version, byte[] into) {
    return ringOf(owner, number).get(owner, number, version, into);
  }

  public void put(long owner, int number, Page page) {
    ringOf(owner, number).put(owner, number, page);
  }

  public boolean has(long owner, int number) {
    return ringOf(owner, number).has(owner, number);
  }

  public void remove(long owner, int number) {
    ringOf(owner, number).remove(owner, number);
  }

  public void onLoaded() {
    loads.incrementAndGet();
  }

  /** How often the store has been read for a page that was missing. */
  public long loads() {
    return loads.get();
  }

  private PageRing ringOf(long owner, int number) {
    long hash = ((owner * 0x9e3779b97f4a7c15L) >>> Integer.SIZE) + (number - 1) / NEIGHBOURS;
    return rings[Math.floorMod(hash, rings.length)];
  }
}
