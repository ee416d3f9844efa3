package dev.flotilla.object.port;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import dev.flotilla.sql.resource.StatementCounts;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.usage.InsightList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The statements that this host has run, by database, whether as a leader or as a copy. They
 * outlast a database's sleep and its leader's term. Past the budget, the databases that have been
 * idle for longest lose theirs. Thread-safe.
 */
public final class Insights {
  // What they take of the heap, with their places in the maps and their spare capacity.
  private static final long DATABASE_BYTES = 448;
  private static final long STATEMENT_BYTES = 96;
  private static final long TEXT_BYTES = 112;

  /** One database's. Guarded by itself. */
  final class OfDatabase extends StatementCounts {
    private final String id;
    private Set<String> copies = Set.of();
    private boolean used;
    private boolean dropped;

    private OfDatabase(String id) {
      this.id = id;
    }

    @Override
    protected String retain(String text) {
      bytes.addAndGet(STATEMENT_BYTES);
      return requireNonNull(addUsers(text, 1)).text;
    }

    @Override
    protected void release(String text) {
      bytes.addAndGet(-STATEMENT_BYTES);
      var _ = addUsers(text, -1);
    }

    private synchronized boolean tryAdd(StatementCounts runs) {
      if (!dropped) {
        used = true;
        takeFrom(runs);
      }
      return !dropped;
    }

    private synchronized void addCopy(String host) {
      if (!copies.contains(host)) {
        copies = ImmutableSet.<String>builder().addAll(copies).add(host).build();
      }
    }

    private synchronized InsightList describe() {
      return InsightList.newBuilder().addAllStatements(list()).addAllCopies(copies).build();
    }

    private synchronized boolean takeUsed() {
      boolean wasUsed = used;
      used = false;
      return wasUsed;
    }

    private synchronized void drop() {
      dropped = true;
      clear();
      bytes.addAndGet(-DATABASE_BYTES);
    }
  }

  /** An app's databases run the same statements, so each text is kept once. */
  private record SharedText(String text, int users) {}

  /** An eviction passes over no more databases in use than this, since a query waits for it. */
  private static final int MAX_SPARED = 32;

  private final long budgetBytes;
  private final AtomicLong bytes = new AtomicLong();
  private final Map<String, SharedText> texts = new ConcurrentHashMap<>();

  /** By id, with the next to be evicted first. Guarded by this. */
  private final SequencedMap<String, OfDatabase> databases = new LinkedHashMap<>();

  public Insights(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  /**
   * Takes a pipeline's counts, and clears them. {@code last} is what the last call for this
   * database gave, which spares a look-up.
   */
  OfDatabase add(@Nullable OfDatabase last, Database database, StatementCounts runs) {
    OfDatabase known = last;
    while (known == null || !known.tryAdd(runs)) {
      known = of(database.getRoute().getId());
    }
    if (bytes.get() > budgetBytes) {
      evict();
    }
    return known;
  }

  /** Another host has served reads of a database, and so has a part of its counts. */
  public void onCopy(String id, String host) {
    of(id).addCopy(host);
  }

  public synchronized InsightList describe(String id) {
    OfDatabase known = databases.get(id);
    return known == null ? InsightList.getDefaultInstance() : known.describe();
  }

  public synchronized void forget(String id) {
    OfDatabase known = databases.remove(id);
    if (known != null) {
      known.drop();
    }
  }

  public long bytes() {
    return bytes.get();
  }

  private synchronized OfDatabase of(String id) {
    return databases.computeIfAbsent(
        id,
        _ -> {
          bytes.addAndGet(DATABASE_BYTES);
          return new OfDatabase(id);
        });
  }

  private synchronized void evict() {
    for (int spared = 0; bytes.get() > budgetBytes && !databases.isEmpty(); ) {
      OfDatabase next = databases.firstEntry().getValue();
      if (next.takeUsed() && spared++ < MAX_SPARED) {
        databases.putLast(next.id, next);
      } else {
        forget(next.id);
      }
    }
  }

  private @Nullable SharedText addUsers(String text, int more) {
    return texts.compute(
        text,
        (_, known) -> {
          int users = (known == null ? 0 : known.users) + more;
          if (known == null || users == 0) {
            bytes.addAndGet(more * (TEXT_BYTES + 2L * text.length()));
          }
          return users == 0 ? null : new SharedText(known == null ? text : known.text, users);
        });
  }
}
