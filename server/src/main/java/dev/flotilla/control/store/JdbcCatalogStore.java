package dev.flotilla.control.store;

import dev.flotilla.control.store.CatalogStore.Head;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.feed.Horizon;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The central store in PostgreSQL or in a SQLite file. It has one connection and its own thread, so
 * a store that hangs holds up nothing else on the node. It connects, and makes its tables, on first
 * use and after any failure.
 */
public final class JdbcCatalogStore implements CatalogStore, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(JdbcCatalogStore.class);

  /** PostgreSQL's driver logs a URL that it cannot read, password and all. */
  private static final java.util.logging.Logger DRIVER_LOG =
      java.util.logging.Logger.getLogger("org.postgresql");

  private static final int SQLITE_BUSY = 5;

  static {
    DRIVER_LOG.setLevel(java.util.logging.Level.OFF);
  }

  private interface Query<T> {
    T run(CatalogTables tables) throws SQLException, IOException;
  }

  private interface Update {
    void run(CatalogTables tables) throws SQLException, IOException;
  }

  private final String url;
  private final String fleet;
  private final Dialect dialect;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("catalog").daemon().factory());

  /** Belongs to {@link #thread}. */
  private @Nullable CatalogTables tables;

  /** What those tables are in, if the store is embedded. */
  private @Nullable StoreFile file;

  /** {@code fleet} is the id in the fleet file. */
  public JdbcCatalogStore(String url, String fleet) {
    this.fleet = fleet;
    this.url = url;
    this.dialect = Dialect.of(url);
  }

  /** Throws unless a driver can read the URL. The message leaves it out, for its password. */
  public static void checkUrl(String url) {
    Dialect _ = Dialect.of(url);
    try {
      DriverManager.getDriver(url);
    } catch (SQLException e) {
      throw new IllegalArgumentException(
          "the catalog's URL must be like jdbc:postgresql://HOST:PORT/DATABASE?user=NAME, with"
              + " special characters percent-encoded");
    }
  }

  @Override
  public CompletableFuture<Head> head() {
    return query(CatalogTables::head);
  }

  @Override
  public CompletableFuture<Void> claim(long epoch) {
    return update(tables -> {
      try {
        tables.claim(epoch);
      } catch (SQLException e) {
        if (file == null || e.getErrorCode() != SQLITE_BUSY) {
          throw e;
        }
        LOG.warn("Another process keeps the central store locked, so a copy takes its place");
        file.replaceWithCopy();
        connected().claim(epoch);
      }
    });
  }

  @Override
  public CompletableFuture<Void> append(long epoch, long after, List<Entry> entries) {
    return update(tables -> tables.append(epoch, after, entries));
  }

  @Override
  public CompletableFuture<List<Entry>> read(long after) {
    return query(tables -> tables.read(after));
  }

  @Override
  public CompletableFuture<Void> trim(long epoch, Horizon horizon, List<Long> sequences) {
    return update(tables -> tables.trim(epoch, horizon, sequences));
  }

  @Override
  public CompletableFuture<Void> clear(long epoch, Horizon horizon) {
    return update(tables -> tables.clear(epoch, horizon));
  }

  @Override
  public void close() {
    thread.execute(this::disconnect);
    thread.close();
  }

  private CompletableFuture<Void> update(Update update) {
    return query(
            tables -> {
              update.run(tables);
              return true;
            })
        .thenAccept(_ -> {});
  }

  private <T> CompletableFuture<T> query(Query<T> query) {
    return CompletableFuture.supplyAsync(() -> run(query), thread);
  }

  private <T> T run(Query<T> query) {
    try {
      T result = query.run(connected());
      if (isReplaced()) {
        throw new IOException("a copy has taken the place of its file");
      }
      return result;
    } catch (SQLException | IOException e) {
      disconnect();
      // A driver's message can quote the URL, which may hold a password.
      String cause = String.valueOf(e.getMessage()).replace(url, "its URL");
      throw Code.OUTCOME_UNKNOWN.because("the central store failed: " + cause);
    } catch (RuntimeException e) {
      disconnect();
      throw e;
    }
  }

  private CatalogTables connected() throws SQLException, IOException {
    if (isReplaced()) {
      disconnect();
    }
    if (tables == null) {
      Connection connection = DriverManager.getConnection(url, dialect.settings());
      tables = new CatalogTables(connection, dialect, fleet);
      file = dialect == Dialect.SQLITE ? new StoreFile(connection) : null;
      tables.create();
    }
    return tables;
  }

  private boolean isReplaced() throws IOException {
    return file != null && file.isReplaced();
  }

  private void disconnect() {
    try {
      if (tables != null) {
        tables.close();
      }
    } catch (SQLException e) {
      LOG.debug("The connection to the central store did not close cleanly", e);
    }
    tables = null;
    file = null;
  }
}
