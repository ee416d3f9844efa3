package dev.flotilla.object;

import dev.flotilla.pages.Page;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The pages of an object's commits that the store does not hold yet. Thread-safe: the engine adds
 * them, and the loop lets go of them at once, or an idle object would keep its last commit for the
 * collector to copy.
 */
final class UnstoredPages {
  private record Commit(long version, Map<Integer, Page> pages) {}

  /** Oldest first. */
  private final Deque<Commit> commits = new ArrayDeque<>(2);

  private volatile long storedVersion;

  UnstoredPages(long storedVersion) {
    this.storedVersion = storedVersion;
  }

  long storedVersion() {
    return storedVersion;
  }

  synchronized void add(long version, Map<Integer, Page> pages) {
    commits.addLast(new Commit(version, pages));
  }

  /** The store now holds every commit up to {@code version}. */
  synchronized void markStored(long version) {
    storedVersion = version;
    while (!commits.isEmpty() && commits.getFirst().version() <= version) {
      commits.removeFirst();
    }
  }

  /** The page as it was at {@code version}, or null if the store has that. */
  synchronized @Nullable Page find(int number, long version) {
    for (Commit commit : commits.reversed()) {
      Page page = commit.version() <= version ? commit.pages().get(number) : null;
      if (page != null) {
        return page;
      }
    }
    return null;
  }
}
