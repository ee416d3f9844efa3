package dev.flotilla.node;

import dev.flotilla.runtime.FleetLevel;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.storage.FileChecks;
import dev.flotilla.wire.status.NodeStatus;
import java.io.IOException;
import java.nio.file.Path;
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
  private final Path earlier;
  private final boolean hasEarlier;
  private volatile @Nullable Chosen chosen;

  /** An operator's own library, if one is {@code configured}, serves at every level. */
  SqliteChoice(@Nullable String configured, FleetLevel level) throws IOException {
    this.configured = configured == null ? System.getenv(Sqlite.LIBRARY_VARIABLE) : configured;
    this.level = level;
    this.earlier =
        Sqlite.ownLibrary()
            .resolveSibling("libsqlite3-level" + level.release().oldestLevel() + ".so");
    this.hasEarlier = FileChecks.exists(earlier);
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

  /** The name of the library that {@link #get} gives. */
  String name() {
    return nameAt(choose().level());
  }

  /** False while news of a higher level would give another SQLite. */
  boolean isCertain() {
    return nameAt(level.get()).equals(nameAt(level.release().newestLevel()));
  }

  void describe(NodeStatus.Builder status) {
    Chosen known = chosen;
    int now = level.get();
    if (known != null && !nameAt(known.level()).equals(nameAt(now))) {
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

  /** A release that changes SQLite also brings that of the release before, named by its level. */
  private String nameAt(int anyLevel) {
    if (configured != null) {
      return configured;
    }
    return (hasEarlier && anyLevel == level.release().oldestLevel() ? earlier : Sqlite.ownLibrary())
        .toString();
  }
}
