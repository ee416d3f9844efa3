package dev.flotilla.control.store;

import static java.util.Collections.nCopies;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import dev.flotilla.catalog.CatalogPositions;
import dev.flotilla.control.store.CatalogStore.Head;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Release;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.feed.Horizon;
import dev.flotilla.wire.feed.Position;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The SQL behind {@link CatalogStore}, on one connection. Its calls block. The first statement of
 * each transaction that changes rows has the {@link Dialect#guard}.
 */
final class CatalogTables {
  /** A table of its own, so that looking at another fleet's store changes none of its tables. */
  private static final String CREATE_FLEET =
      "CREATE TABLE IF NOT EXISTS flotilla_fleet (id INTEGER PRIMARY KEY, fleet TEXT NOT NULL)";

  private static final String CREATE_HEAD =
      """
      CREATE TABLE IF NOT EXISTS flotilla_head (
        id INTEGER PRIMARY KEY, format INTEGER NOT NULL, epoch BIGINT NOT NULL,
        trimmed BIGINT NOT NULL, expired BIGINT NOT NULL)
      """;

  private static final String CREATE_FEED =
      """
      CREATE TABLE IF NOT EXISTS flotilla_feed (
        sequence %s PRIMARY KEY, checksum INTEGER NOT NULL, entry BYTEA NOT NULL)
      """;

  private static final String HEAD =
      """
      SELECT fleet, format, epoch, trimmed, expired, sequence, checksum, entry
      FROM (SELECT (SELECT fleet FROM flotilla_fleet) AS fleet) AS owner
      LEFT JOIN flotilla_head ON id = 1
      LEFT JOIN flotilla_feed ON sequence = (SELECT max(sequence) FROM flotilla_feed)
      """;

  private static final String READ =
      """
      SELECT sequence, checksum, entry FROM (
        SELECT *, sum(length(entry)) OVER (ORDER BY sequence) AS bytes
        FROM (SELECT * FROM flotilla_feed WHERE sequence > ? ORDER BY sequence LIMIT ?) AS page
      ) AS sized WHERE bytes <= ? ORDER BY sequence
      """;

  private final Connection connection;
  private final Dialect dialect;
  private final String fleet;

  CatalogTables(Connection connection, Dialect dialect, String fleet) {
    this.fleet = fleet;
    this.connection = connection;
    this.dialect = dialect;
  }

  void create() throws SQLException {
    update(CREATE_FLEET, List.of());
    update(CREATE_HEAD, List.of());
    update(CREATE_FEED.formatted(dialect.keyType()), List.of());
  }

  Head head() throws SQLException {
    try (PreparedStatement statement = prepare(HEAD);
        ResultSet row = execute(statement, List.of()).getResultSet()) {
      row.next();
      String owner = row.getString("fleet");
      if (owner != null && !owner.equals(fleet)) {
        throw Code.UNAVAILABLE.because(
            "the central store holds another fleet's catalog: it belongs to fleet %s, and this is fleet %s, which needs a catalog_url of its own"
                .formatted(owner, fleet));
      }
      if (row.getInt("format") > Release.THIS.newestLevel()) {
        throw new SQLException("its tables were made by a later release");
      }
      Position last =
          row.getLong("sequence") == 0 ? CatalogPositions.START : CatalogPositions.of(entry(row));
      Horizon.Builder horizon =
          Horizon.newBuilder()
              .setTrimmed(row.getLong("trimmed"))
              .setExpired(row.getLong("expired"));
      return new Head(row.getLong("epoch"), last, horizon.build(), owner != null);
    }
  }

  /** The format is the level of the catalog. Format 1 had no {@code flotilla_fleet}. */
  void claim(long epoch) throws SQLException {
    update(
        "INSERT INTO flotilla_fleet SELECT 1, ? WHERE %s ON CONFLICT (id) DO NOTHING"
            .formatted(dialect.guard()),
        List.of(fleet));
    updateOrRefuse(
        """
        INSERT INTO flotilla_head SELECT 1, ?, ?, 0, 0 FROM flotilla_fleet WHERE fleet = ? AND %s
        ON CONFLICT (id) DO UPDATE SET epoch = excluded.epoch, format = CASE
          WHEN flotilla_head.format < excluded.format THEN excluded.format ELSE flotilla_head.format END
        WHERE flotilla_head.epoch < excluded.epoch
        """
            .formatted(dialect.guard()),
        List.of(Release.FIRST_LEVEL, epoch, fleet));
  }

  /** A failure may leave a transaction open, so the caller must then close the connection. */
  void append(long epoch, long after, List<Entry> entries) throws SQLException {
    int level = entries.stream().mapToInt(Entry::getLevel).max().orElse(0);
    if (level == 0) {
      insert(epoch, after, entries);
    } else {
      connection.setAutoCommit(false);
      insert(epoch, after, entries);
      update("UPDATE flotilla_head SET format = ? WHERE format < ?", List.of(level, level));
      commit();
    }
  }

  /**
   * One statement, so that it takes one round trip and a paused sequencer holds no lock. If a claim
   * races with it, the primary key lets in either these rows or the claimant's first.
   */
  private void insert(long epoch, long after, List<Entry> entries) throws SQLException {
    byte[][] encoded = entries.stream().map(Entry::toByteArray).toArray(byte[][]::new);
    Dialect.Rows rows =
        dialect.rows(
            entries.stream().mapToLong(Entry::getSequence).toArray(),
            Stream.of(encoded).mapToLong(CatalogTables::checksum).toArray(),
            encoded);
    List<Object> values = new ArrayList<>(rows.values());
    values.addAll(List.of(epoch, fleet, after));
    updateOrRefuse(
        """
        INSERT INTO flotilla_feed SELECT * FROM %s AS batch
        WHERE (SELECT epoch FROM flotilla_head) = ? AND (SELECT fleet FROM flotilla_fleet) = ?
          AND (SELECT coalesce(max(sequence), 0) FROM flotilla_feed) = ? AND %s
        """
            .formatted(rows.sql(), dialect.guard()),
        values);
  }

  List<Entry> read(long after) throws SQLException {
    try (PreparedStatement statement = prepare(READ)) {
      execute(statement, List.of(after, CatalogStore.MAX_ROWS, CatalogStore.MAX_BYTES));
      try (ResultSet rows = statement.getResultSet()) {
        List<Entry> entries = new ArrayList<>();
        while (rows.next()) {
          entries.add(entry(rows));
        }
        return entries;
      }
    }
  }

  /** A failure leaves the transaction open, so the caller must then close the connection. */
  void trim(long epoch, Horizon horizon, List<Long> sequences) throws SQLException {
    beginByMovingHorizon(epoch, horizon);
    for (List<Long> some : Lists.partition(sequences, CatalogStore.MAX_ROWS)) {
      String places = String.join(",", nCopies(some.size(), "?"));
      update("DELETE FROM flotilla_feed WHERE sequence IN (" + places + ")", some);
    }
    commit();
  }

  /** Dropping the table takes no time for each row, as a delete would. */
  void clear(long epoch, Horizon horizon) throws SQLException {
    beginByMovingHorizon(epoch, horizon);
    update("DROP TABLE flotilla_feed", List.of());
    update(CREATE_FEED.formatted(dialect.keyType()), List.of());
    commit();
  }

  void close() throws SQLException {
    connection.close();
  }

  private void beginByMovingHorizon(long epoch, Horizon horizon) throws SQLException {
    connection.setAutoCommit(false);
    updateOrRefuse(
        """
        UPDATE flotilla_head SET trimmed = ?, expired = ?
        WHERE epoch = ? AND (SELECT fleet FROM flotilla_fleet) = ? AND %s
        """
            .formatted(dialect.guard()),
        List.of(horizon.getTrimmed(), horizon.getExpired(), epoch, fleet));
  }

  /** JDBC commits the open transaction when auto-commit comes back on. */
  private void commit() throws SQLException {
    connection.setAutoCommit(true);
  }

  private void updateOrRefuse(String sql, List<?> values) throws SQLException {
    if (update(sql, values) == 0) {
      throw Code.NOT_LEADER.because("the central store has a new writer, or has gone back in time");
    }
  }

  private int update(String sql, List<?> values) throws SQLException {
    try (PreparedStatement statement = prepare(sql)) {
      return execute(statement, values).getUpdateCount();
    }
  }

  private PreparedStatement prepare(String sql) throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    statement.setQueryTimeout(dialect.cancelSeconds());
    return statement;
  }

  private static PreparedStatement execute(PreparedStatement statement, List<?> values)
      throws SQLException {
    for (int i = 0; i < values.size(); i++) {
      statement.setObject(i + 1, values.get(i));
    }
    statement.execute();
    return statement;
  }

  private static Entry entry(ResultSet row) throws SQLException {
    byte[] bytes = row.getBytes("entry");
    if (checksum(bytes) != row.getInt("checksum")) {
      throw new SQLException("entry " + row.getLong("sequence") + " fails its checksum");
    }
    return Records.parse(Entry.parser(), bytes);
  }

  private static int checksum(byte[] bytes) {
    return Hashing.crc32c().hashBytes(bytes).asInt();
  }
}
