package dev.flotilla.bench.site;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The databases that a site's fill has made, in a SQLite file. A fill that was stopped goes on from
 * it, and each run takes from it databases that no earlier run has written to.
 */
final class Inventory implements AutoCloseable {
  /** {@code awayAt} is the other site that the database lives at, or empty. */
  record Item(int number, String id, String token, String awayAt) {}

  private final Connection connection;

  Inventory(Path file) throws SQLException {
    connection = DriverManager.getConnection("jdbc:sqlite:" + file);
    try (Statement statement = connection.createStatement()) {
      statement.execute("PRAGMA journal_mode = WAL");
      statement.execute(
          """
          CREATE TABLE IF NOT EXISTS databases (
            number INTEGER PRIMARY KEY, id TEXT NOT NULL, token TEXT NOT NULL, taken INTEGER,
            away_at TEXT NOT NULL)\
          """);
    }
  }

  BitSet numbers() throws SQLException {
    BitSet numbers = new BitSet();
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT number FROM databases")) {
      while (rows.next()) {
        numbers.set(rows.getInt(1));
      }
    }
    return numbers;
  }

  void add(List<Item> items) throws SQLException {
    connection.setAutoCommit(false);
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO databases VALUES (?, ?, ?, NULL, ?)")) {
      for (Item item : items) {
        insert.setInt(1, item.number());
        insert.setString(2, item.id());
        insert.setString(3, item.token());
        insert.setString(4, item.awayAt());
        insert.addBatch();
      }
      insert.executeBatch();
    }
    connection.setAutoCommit(true);
  }

  /** The oldest that have never been taken, of those that live away or of the rest. */
  List<Item> take(int count, boolean away) throws SQLException {
    List<Item> items = new ArrayList<>();
    connection.setAutoCommit(false);
    try (PreparedStatement take =
        connection.prepareStatement(
            """
            UPDATE databases SET taken = 1 WHERE number IN (
              SELECT number FROM databases WHERE taken IS NULL AND (away_at != '') = ?
              ORDER BY number LIMIT ?)
            RETURNING number, id, token, away_at\
            """)) {
      take.setBoolean(1, away);
      take.setInt(2, count);
      try (ResultSet rows = take.executeQuery()) {
        while (rows.next()) {
          items.add(
              new Item(rows.getInt(1), rows.getString(2), rows.getString(3), rows.getString(4)));
        }
      }
    }
    checkArgument(
        items.size() == count,
        "the run needs %s unused databases and the inventory has %s; run `bench fill` for more",
        count,
        items.size());
    connection.setAutoCommit(true);
    return items;
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
