package dev.flotilla.sql.alter;

import static dev.flotilla.sql.Requests.execute;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sql.SessionFixture;
import dev.flotilla.wire.hrana.StreamResult;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random changes of a random table. The oracle is a copy of its rows into a new table, which SQLite
 * converts and checks by itself. {@code -Dalter.seeds} runs more.
 */
class AlterColumnPropertyTest extends SessionFixture {
  private static final List<String> TYPES =
      List.of("", "text", "integer", "real", "blob", "varchar(9)", "DECIMAL(5, 2)", "any");
  private static final List<String> STRICT_TYPES = List.of("text", "int", "real", "any", "any");
  private static final List<String> VALUES =
      List.of(
          """
          NULL|7|8|-3|0|10|7.0|2.5|0.1 + 0.2|1e18|1e999|9007199254740993|9223372036854775807|'7'|'9'\
          |'10'|'007'|'7.0'|'2.5'|'2.50'|' 7'|'1e3'|'1.0e+18'|'1.0e+19'|'9223372036854775808'|'-0'\
          |'0x10'|'7 up'|''|'a'|'A'|'b '|x'37'|x''\
          """
              .split("\\|"));
  private static final List<String> DEFAULTS =
      List.of("", "", " DEFAULT 5", " DEFAULT '007'", " DEFAULT 1.50", " DEFAULT 'x'");
  private static final List<String> CONSTRAINTS =
      List.of("", "", "", "", " NOT NULL", " COLLATE NOCASE", " CHECK (%s != 7)");
  private static final List<String> COLUMNS = List.of("k", "a", "b");
  private static final List<String> INDEXES =
      List.of(
          "INDEX %s_1 ON %<s (a, b)",
          "UNIQUE INDEX %s_2 ON %<s (a, n)",
          "UNIQUE INDEX %s_3 ON %<s (k)",
          "INDEX %s_4 ON %<s (quote(a) || b)",
          "INDEX %s_5 ON %<s (n) WHERE a > 5",
          "INDEX %s_6 ON %<s (made, shown)");

  private Random random;
  private Client client;
  private String options;
  private String[] definitions;
  private List<String> indexes;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("alter.seeds", 150));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void tableHoldsWhatACopyWouldOrIsUnchanged(long seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    client = connect();
    createTable();
    for (int step = 0; step < 6; step++) {
      boolean inTransaction = random.nextBoolean();
      client.run(inTransaction ? "BEGIN" : "SELECT 1");
      alter(random.nextInt(COLUMNS.size()));
      client.run(inTransaction ? "COMMIT" : "SELECT 1");
      assertThat(connect().query("PRAGMA integrity_check")).isEqualTo("ok");
      insertRow();
    }
    // Any update stores the whole row again, but keeps only some of its indexes.
    String rows = rows("t");
    client.run("DROP TRIGGER forbidden", "UPDATE t SET spare = 1");
    assertThat(rows("t")).isEqualTo(rows);
    assertThat(connect().query("PRAGMA integrity_check")).isEqualTo("ok");
  }

  private void createTable() {
    options = pick(List.of("", "", "WITHOUT ROWID", "STRICT"));
    definitions = COLUMNS.stream().map(this::definition).toArray(String[]::new);
    definitions[2] = "b " + type() + (options.equals("STRICT") ? "" : pick(DEFAULTS));
    client.run("PRAGMA auto_vacuum = " + random.nextInt(2));
    client.run(create("t").replace(", " + definitions[2], ""));
    for (int row = random.nextInt(4); row > 0; row--) {
      insertRow();
    }
    // The rows so far store no value for it.
    client.run("ALTER TABLE t ADD COLUMN " + definitions[2]);
    indexes =
        INDEXES.stream()
            .filter(_ -> random.nextBoolean())
            .filter(index -> client.send(execute("CREATE " + index.formatted("t"))).hasOk())
            .toList();
    client.run(
        "CREATE TRIGGER forbidden BEFORE UPDATE ON t BEGIN SELECT RAISE(FAIL, 'fired'); END");
  }

  private String create(String table) {
    return """
    CREATE TABLE %s (n int UNIQUE, spare int, %s, made text AS (quote(a) || (a = 'A')) STORED,
      shown text AS (quote(k)), %s, %s, PRIMARY KEY (%s)) %s\
    """
        .formatted(
            table,
            definitions[0],
            definitions[1],
            definitions[2],
            hasRowid() ? "n" : "k COLLATE BINARY, n",
            options);
  }

  private boolean hasRowid() {
    return !options.equals("WITHOUT ROWID");
  }

  private String type() {
    return pick(options.equals("STRICT") ? STRICT_TYPES : TYPES);
  }

  private String definition(String column) {
    return column + " " + type() + pick(DEFAULTS) + pick(CONSTRAINTS).formatted(column);
  }

  private void insertRow() {
    int n = random.nextInt(1000);
    // It may break a constraint.
    client.send(
        execute(
            "INSERT INTO t (%s n, k, a) VALUES (%s %d, %s, %s)"
                .formatted(
                    hasRowid() ? "rowid," : "",
                    hasRowid() ? n * 3 + "," : "",
                    n,
                    pick(VALUES),
                    pick(VALUES))));
  }

  private void alter(int index) {
    String column = COLUMNS.get(index);
    String old = definitions[index];
    definitions[index] = definition(column);
    String before = rows("t");
    boolean fits = copy();
    String expected = fits ? rows("copy") : before;
    boolean possible = fits && convertsBack(column);
    client.run("DROP TABLE copy");
    String schema = client.query("SELECT * FROM sqlite_schema");

    String sql = "ALTER TABLE t ALTER COLUMN " + column + " TO " + definitions[index];
    StreamResult result = client.send(execute(sql));

    String story = "%s on %s with %s: %s".formatted(sql, old, before, result.getError());
    assertThat(result.hasOk()).as(story).isEqualTo(possible);
    assertThat(rows("t")).as(story).isEqualTo(possible ? expected : before);
    if (!possible) {
      assertThat(result.getError().getCode()).as(story).isEqualTo("SQLITE_CONSTRAINT");
      assertThat(client.query("SELECT * FROM sqlite_schema")).isEqualTo(schema);
      definitions[index] = old;
    }
  }

  private boolean copy() {
    client.run(create("copy"));
    indexes.forEach(index -> client.run("CREATE " + index.formatted("copy")));
    String columns = (hasRowid() ? "rowid, " : "") + "n, k, a, b";
    return client
        .send(execute("INSERT INTO copy (%s) SELECT %<s FROM t".formatted(columns)))
        .hasOk();
  }

  private boolean convertsBack(String column) {
    return client
        .query(
            """
            SELECT count(*) FROM (SELECT +t.%s AS was, +copy.%<s AS now FROM t JOIN copy USING (n))
            WHERE NOT CASE typeof(was) WHEN 'text' THEN CAST(now AS TEXT) = was COLLATE BINARY
              WHEN 'integer' THEN CAST(now AS INTEGER) = was AND +CAST(now AS NUMERIC) = was
              WHEN 'real' THEN CAST(now AS REAL) = was ELSE now IS was END
            """
                .formatted(column))
        .equals("0");
  }

  private String rows(String table) {
    return client.query(
        "SELECT %s, quote(k), quote(a), quote(b), made, shown FROM %s ORDER BY +n"
            .formatted(hasRowid() ? "rowid" : "n", table));
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
