package dev.flotilla.session;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import dev.flotilla.pages.Header;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The connections of databases that have gone to sleep, for those that wake. Most of a waking is
 * opening a connection, parsing the schema and preparing statements, and an account's databases
 * often have the very same schema. Thread-safe.
 */
final class SpareConnections {
  private static final int MAX_CONNECTIONS = 256;

  /** Databases of one kind can use each other's connections. No two accounts ever share one. */
  record Kind(long account, ByteString settings, HashCode schema) {
    /**
     * Empty if the database's connections cannot be shared. It must have no snapshot open.
     *
     * @param earlier its kind at some earlier time, which spares reading an unchanged schema
     */
    static Optional<Kind> of(Backing backing, @Nullable Kind earlier) {
      if (backing.account() == 0) {
        return Optional.empty();
      }
      backing.beginRead();
      try {
        if (backing.pageCount() == 0) {
          return Optional.empty();
        }
        ByteString settings = Header.settings(backing.header());
        return earlier != null && earlier.settings.equals(settings)
            ? Optional.of(earlier)
            : Schema.hashIfPlain(backing)
                .map(schema -> new Kind(backing.account(), settings, schema));
      } catch (RuntimeException unreadable) {
        return Optional.empty(); // The statement that needs the page will say so.
      } finally {
        backing.endRead();
      }
    }
  }

  record Spare(Sandbox sandbox, Runner runner) {
    void close() {
      runner.close();
      sandbox.trim();
    }
  }

  /** Oldest first. */
  private final LinkedListMultimap<Kind, Spare> spares = LinkedListMultimap.create();

  synchronized boolean isEmpty() {
    return spares.isEmpty();
  }

  synchronized @Nullable Spare take(Kind kind) {
    List<Spare> fitting = spares.get(kind);
    return fitting.isEmpty() ? null : fitting.removeLast();
  }

  void give(Kind kind, Spare spare) {
    Spare evicted;
    synchronized (this) {
      spares.put(kind, spare);
      evicted = spares.size() > MAX_CONNECTIONS ? spares.values().removeFirst() : null;
    }
    if (evicted != null) {
      evicted.close();
    }
  }

  synchronized void clear() {
    spares.values().forEach(Spare::close);
    spares.clear();
  }
}
