package dev.flotilla.bench.measure;

import com.google.common.base.CharMatcher;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Option;

/** Counts the central store's operations in PostgreSQL itself, by statement, commits included. */
public final class StoreMeter {
  private static final int LABEL_LENGTH = 72;

  /** PostgreSQL 15 counts a prepared COMMIT only once, so each BEGIN stands for its end as well. */
  private static final String CALLS =
      """
      SELECT CASE query WHEN 'BEGIN' THEN 'BEGIN, and its end' ELSE query END,
        CASE query WHEN 'BEGIN' THEN 2 * calls ELSE calls END, rows
      FROM pg_stat_statements JOIN pg_database ON dbid = pg_database.oid
      WHERE datname = current_database() AND query NOT IN ('COMMIT', 'ROLLBACK')
        AND query NOT LIKE '%pg_stat_statements%'
      """;

  @Option(
      names = "--catalog",
      required = true,
      paramLabel = "JDBC-URL",
      description =
          "The cluster's PostgreSQL database. Its server must preload pg_stat_statements.")
  String url = "";

  /** The operations in a span of time. */
  public record Window(double seconds, long operations, Map<String, Long> statements) {}

  /** The counts at one moment. The rows are those that were read or written. */
  public record Reading(long nanos, Map<String, Long> calls, long rows) {
    public long operations() {
      return calls.values().stream().mapToLong(Long::longValue).sum();
    }
  }

  public StoreMeter() {}

  public StoreMeter(String url) {
    this.url = url;
  }

  public Reading read() throws SQLException {
    Map<String, Long> calls = new TreeMap<>();
    long touched = 0;
    // The driver would otherwise name itself with a statement, which would be counted.
    String quiet = (url.contains("?") ? "&" : "?") + "assumeMinServerVersion=13";
    try (Connection connection = DriverManager.getConnection(url + quiet);
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE EXTENSION IF NOT EXISTS pg_stat_statements");
      try (ResultSet rows = statement.executeQuery(CALLS)) {
        while (rows.next()) {
          calls.merge(label(rows.getString(1)), rows.getLong(2), Long::sum);
          touched += rows.getLong(3);
        }
      }
    }
    return new Reading(System.nanoTime(), calls, touched);
  }

  public Window since(Reading start) throws SQLException {
    Reading end = read();
    Map<String, Long> statements = new TreeMap<>(end.calls());
    statements.replaceAll((label, calls) -> calls - start.calls().getOrDefault(label, 0L));
    statements.values().removeIf(calls -> calls == 0);
    return new Window(
        (end.nanos() - start.nanos()) / 1e9,
        statements.values().stream().mapToLong(Long::longValue).sum(),
        statements);
  }

  private static String label(String sql) {
    String line = CharMatcher.whitespace().trimAndCollapseFrom(sql, ' ');
    return line.substring(0, Math.min(line.length(), LABEL_LENGTH));
  }
}
