package dev.flotilla.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends the same patterns over text and blobs to a session with random indexes, and to the JDBC
 * driver's stock SQLite with none. {@code -Dsql.seeds=N} runs more seeds.
 */
class PatternDifferentialTest extends SessionFixture {
  private static final int STEPS = 400;
  private static final String SCHEMA =
      """
      CREATE %1$s TABLE t (id INTEGER, g, h, v %2$s, %3$s;
      CREATE %1$s TABLE log (n);
      CREATE %1$s VIEW renamed AS SELECT id, v AS w FROM t;
      CREATE %1$s VIEW whole AS SELECT * FROM t;
      CREATE %1$s VIEW filtered AS SELECT * FROM t WHERE v LIKE 'a%%';
      CREATE %1$s VIEW joined AS
        SELECT y.id, x.g, y.v FROM t x LEFT JOIN t y ON y.id = x.id + 1 AND y.v GLOB 'a*';
      CREATE %1$s VIEW matching AS SELECT id FROM t WHERE v LIKE 'a%%' OR v GLOB 'b*';
      CREATE %1$s TRIGGER counts AFTER INSERT ON t BEGIN
        INSERT INTO log SELECT count(*) FROM t WHERE v GLOB 'a*';
        INSERT INTO log SELECT count(*) FROM t WHERE v LIKE 'b%%';
      END;
      """;
  private static final String[] INDEXES = {
    "(v)",
    "(v DESC)",
    "(v COLLATE NOCASE)",
    "(v COLLATE BINARY, g)",
    "(g, v)",
    "(g DESC, v COLLATE NOCASE DESC)",
    "(g, h DESC, v)",
    "(h COLLATE NOCASE, v)",
    "(id % 50, v)",
    "(v) WHERE g = 1 -- some",
    "(substr(v, 1, 2) DESC)",
    "(id) WHERE v LIKE 'a%'",
    "(v GLOB 'a*')"
  };

  private final List<Object> arguments = new ArrayList<>();
  private Random random;
  private String joinColumn;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("sql.seeds", 60));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void patternsAgreeWithStockSqlite(long seed) throws SQLException {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    String schema =
        SCHEMA.formatted(
            pick("", "", "", "TEMP"),
            pick("", "TEXT", "BLOB", "TEXT COLLATE NOCASE"),
            pick("PRIMARY KEY (id))", "UNIQUE (v, id))", "PRIMARY KEY (v, id)) WITHOUT ROWID"));
    // Stock SQLite and libSQL lose rows when they carry a GLOB's range over a NOCASE join.
    joinColumn = schema.contains("NOCASE") ? "h" : "v";
    Client client = connect(schema);
    for (int index = random.nextInt(4); index > 0; index--) {
      client.run("CREATE INDEX i%s ON t %s".formatted(index, pick(INDEXES)));
    }
    boolean mayHeedCase =
        client
            .query(
                "SELECT count(*) FROM (SELECT * FROM sqlite_schema UNION SELECT * FROM"
                    + " sqlite_temp_schema) WHERE type = 'index' AND instr(sql, 'LIKE')")
            .equals("0");
    if (!schema.contains("TEMP")) {
      client = connect();
    }
    try (Connection stock = DriverManager.getConnection("jdbc:sqlite::memory:");
        Statement setup = stock.createStatement()) {
      setup.executeUpdate(schema.replaceFirst(", (PRIMARY KEY|UNIQUE) .*;", ");"));
      for (int step = 0; step < STEPS; step++) {
        arguments.clear();
        boolean setsCase = mayHeedCase && random.nextInt(200) == 0;
        compare(
            client,
            stock,
            setsCase ? "PRAGMA case_sensitive_like = " + pick("ON", "OFF") : statement(step));
      }
    }
    client.run("VACUUM");
    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
  }

  private void compare(Client client, Connection stock, String sql) throws SQLException {
    List<Long> expected = new ArrayList<>();
    try (PreparedStatement twin = stock.prepareStatement(sql)) {
      for (int index = 0; index < arguments.size(); index++) {
        twin.setObject(index + 1, arguments.get(index));
      }
      if (twin.execute()) {
        for (ResultSet rows = twin.getResultSet(); rows.next(); ) {
          expected.add(rows.getLong(1));
        }
      }
    }
    assertThat(client.execute(sql, arguments.toArray()).getRowsList())
        .as("%s with %s", sql, arguments)
        .map(row -> row.getValues(0).getInteger())
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  private String statement(int id) {
    return switch (random.nextInt(24)) {
      case 0, 1, 2, 3, 4, 5 ->
          "INSERT INTO t VALUES (%s, %s, %s, %s)".formatted(id, group(), group(), value());
      case 6 -> "DELETE FROM t WHERE typeof(v) = 'blob'";
      case 7 -> "DELETE FROM t WHERE id % 5 = 0 AND " + condition("v") + " RETURNING id";
      case 8 -> "UPDATE t SET v = %s WHERE id %% 7 = 0 AND %s".formatted(value(), condition("v"));
      case 9 -> pick("SELECT id FROM matching", "SELECT sum(n) FROM log", "SELECT changes()");
      case 10 -> "SELECT id FROM renamed WHERE " + condition("w");
      case 11 -> "SELECT id FROM t WHERE " + condition("substr(v, 1, 2)");
      case 12 -> "SELECT id FROM t WHERE %s OR %s".formatted(condition("v"), condition("v"));
      case 13 ->
          "SELECT count(*) FROM t a %s JOIN t b USING (%s) WHERE %s"
              .formatted(pick("", "LEFT"), pick(joinColumn, "g"), condition("b.v"));
      case 14 ->
          "SELECT id FROM t WHERE g IS %s AND h IS %s AND %s"
              .formatted(group(), group(), condition("v"));
      case 15, 16 ->
          "SELECT id FROM t WHERE %s AND %s"
              .formatted(
                  pick(
                      "g = 1",
                      "g IS NULL",
                      "g IN (1, 'x')",
                      "h = 'x' COLLATE NOCASE",
                      "id % 50 IN (1, 2, 3, 47, 48, 49)"),
                  condition("v"));
      case 17, 18, 19, 20 -> outerJoin();
      default ->
          "SELECT id FROM t WHERE %s %s"
              .formatted(condition("v"), pick("", "ORDER BY v DESC", "ORDER BY v NULLS LAST"));
    };
  }

  /** The parts are made in the order of their text, which is that of their arguments. */
  private String outerJoin() {
    String with =
        "WITH common AS %s (SELECT * FROM t WHERE %s)"
            .formatted(pick("", "MATERIALIZED", "NOT MATERIALIZED"), condition("v"));
    String first =
        "%s a %s JOIN %s b ON %s".formatted(side(), joinKind(), side(), joinCondition("b", "a"));
    String second =
        random.nextBoolean()
            ? ""
            : "%s JOIN %s c ON c.id = b.id + 1 AND %s"
                .formatted(joinKind(), side(), joinCondition("c", "b"));
    String where = random.nextBoolean() ? "" : "WHERE " + condition(pick("a.v", "b.v"));
    return "%s SELECT count(*) * 1000000 + count(b.id) FROM %s %s %s"
        .formatted(with, first, second, where);
  }

  private String side() {
    return switch (random.nextInt(10)) {
      case 0, 1 -> pick("whole", "filtered", "joined", "common", "(SELECT * FROM t)");
      case 2, 3 -> "(SELECT %s * FROM t WHERE %s)".formatted(pick("", "DISTINCT"), condition("v"));
      case 4 ->
          "(SELECT * FROM t WHERE %s UNION ALL SELECT * FROM t WHERE %s)"
              .formatted(condition("v"), condition("v"));
      case 5 ->
          "(SELECT y.* FROM t x %s JOIN t y ON y.id = x.id + 1 AND %s)"
              .formatted(joinKind(), condition(pick("x.v", "y.v")));
      default -> "t";
    };
  }

  private String joinKind() {
    return pick("", "LEFT", "LEFT", "RIGHT", "FULL");
  }

  private String joinCondition(String table, String other) {
    return pick("", "%s.g = %s.g AND ".formatted(table, other))
        + condition(pick(table, table, other) + ".v");
  }

  private String condition(String column) {
    String operator = pick("LIKE", "LIKE", "GLOB", "GLOB", "NOT LIKE", "NOT GLOB");
    String pattern = pick("a%", "a%", "b%", "A%", "ab%", "a_", "a%b", "%b", "é%", "ab", "a!%%");
    boolean isGlob = operator.endsWith("GLOB");
    String operand = operand(isGlob ? pattern.replace('%', '*').replace('_', '?') : pattern);
    return String.join(" ", column, operator, operand, isGlob ? "" : pick("", "", "ESCAPE '!'"));
  }

  private String value() {
    return random.nextInt(20) == 0
        ? "7"
        : operand(pick("a", "A", "b", "é", "1") + pick("", "b", "B", "%"));
  }

  /** As text or as a blob, and as a literal or as an argument. */
  private String operand(String text) {
    boolean isBlob = random.nextInt(8) == 0;
    if (random.nextBoolean()) {
      return (isBlob ? "CAST('%s' AS BLOB)" : "'%s'").formatted(text);
    }
    arguments.add(isBlob ? text.getBytes(UTF_8) : text);
    return "?";
  }

  private String group() {
    return pick("1", "1", "NULL", "'x'", "'X'", "x'00'");
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
