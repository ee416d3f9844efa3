package dev.flotilla.object;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.flotilla.pages.Page;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The newest versions of recently used pages, for all of a node's objects. Thread-safe. */
final class PageCache {
  private record Key(long owner, int number) {}

  private final Cache<Key, Page> pages;
  private final AtomicLong owners = new AtomicLong();

  PageCache(long bytes) {
    this.pages =
        Caffeine.newBuilder().maximumSize(bytes / Page.BYTES).executor(Runnable::run).build();
  }

  /** Each waking of an object is a new owner, so it never meets pages that were not committed. */
  long newOwner() {
    return owners.incrementAndGet();
  }

  @Nullable Page get(long owner, int number) {
    return pages.getIfPresent(new Key(owner, number));
  }

  void put(long owner, int number, Page page) {
    pages.put(new Key(owner, number), page);
  }
}
