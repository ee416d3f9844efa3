package dev.flotilla.node;

import dev.flotilla.runtime.FleetLevel;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.wire.status.NodeStatus;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The one SQLite that this process runs: that of the fleet's level when it first runs SQL. A node
 * with an empty folder does not know the level any sooner. Thread-safe.
 */
final class SqliteChoice implements Supplier<Sqlite> {
  private record Chosen(int level, Sqlite library) {}

  private final @Nullable String configured;
  private final FleetLevel level;
  private volatile @Nullable Chosen chosen;

  /** An operator's own library, if one is {@code configured}, serves at every level. */
  SqliteChoice(@Nullable String configured, FleetLevel level) {
    this.configured = configured;
    this.level = level;
  }

  /** Throws now what the first query would otherwise meet. */
  SqliteChoice checked() {
    var _ = Sqlite.load(nameAt(level.get()));
    return this;
  }

  @Override
  public Sqlite get() {
    Chosen known = chosen;
    return (known == null ? choose() : known).library();
  }

  void describe(NodeStatus.Builder status) {
    Chosen known = chosen;
    int now = level.get();
    if (known != null && known.level() != now && !nameAt(known.level()).equals(nameAt(now))) {
      status.addWarnings(
          "it runs SQLite %s, and takes that of level %s when it is restarted"
              .formatted(known.library().version(), now));
    }
  }

  private synchronized Chosen choose() {
    Chosen known = chosen;
    if (known == null) {
      int now = level.get();
      known = new Chosen(now, Sqlite.load(nameAt(now)));
      chosen = known;
    }
    return known;
  }

  private String nameAt(int anyLevel) {
    return configured == null ? Sqlite.libraryAt(anyLevel) : configured;
  }
}
