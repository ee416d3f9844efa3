package dev.flotilla.runtime;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Weigher;

/** Caches for protocol code. */
public final class Caches {
  private Caches() {}

  /**
   * The cache evicts on its callers' threads, and not on a pool, so that a simulation can be
   * replayed.
   */
  public static Caffeine<Object, Object> bounded(int entries) {
    return Caffeine.newBuilder().maximumSize(entries).executor(Runnable::run);
  }

  /** Like {@link #bounded}, for entries of unlike sizes. */
  public static <K, V> Caffeine<K, V> weighed(long weight, Weigher<K, V> weigher) {
    return Caffeine.newBuilder().maximumWeight(weight).weigher(weigher).executor(Runnable::run);
  }
}
