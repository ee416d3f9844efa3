package dev.flotilla.object.cache;

/**
 * How often one database misses the cache, in loads of the whole cache. A race between workers only
 * changes what is read ahead.
 */
public final class MissPace {
  private static final long NEVER = Integer.MIN_VALUE;

  private long last = NEVER;
  private long beforeLast = NEVER;

  /**
   * Notes a miss. True if, at the pace of its last three, the database would ask for each of its
   * pages before the cache has turned over. It has then just become busy, and gains by reading
   * ahead.
   */
  public boolean onMiss(PageCache cache, int pageCount) {
    long now = cache.loads();
    long gap = Math.ceilDiv(now - beforeLast, 2);
    beforeLast = last;
    last = now;
    return gap <= cache.capacity() / pageCount;
  }
}
