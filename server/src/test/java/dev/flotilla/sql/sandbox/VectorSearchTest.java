package dev.flotilla.sql.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.Limits;
import dev.flotilla.sql.Requests;
import dev.flotilla.sql.SessionFixture;
import dev.flotilla.sql.pipeline.Session.Progress;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** The end-to-end tests compare the functions and their errors with libSQL's own. */
class VectorSearchTest extends SessionFixture {
  private static final String SCHEMA =
      """
      CREATE TABLE t (id INTEGER PRIMARY KEY, tag, e F32_BLOB(2));
      CREATE INDEX i ON t (libsql_vector_idx(e));
      INSERT INTO t VALUES (1, 'a', vector('[1,0]')), (2, 'b', '[9,9]'), (3, 'c', vector('[0,1]')),
        (4, 'd', NULL), (5, 'e', vector('[0,0]'));
      """;
  private static final String ROWS = "SELECT group_concat(id || tag, '') FROM t";
  private static final String WRONG_LENGTH =
      "SQLITE_ERROR: vector index(insert): dimensions are different: 3 != 2";

  private static String nearest(Client client, String index, String vector) {
    return client.query("SELECT group_concat(id, ' ') FROM vector_top_k(?, ?, 9)", index, vector);
  }

  private static String fill(int rows) {
    return NUMBERS.formatted(rows)
        + "INSERT INTO t (tag, e) SELECT i, vector('[' || i || ',1]') FROM n;";
  }

  @Test
  void nearestComeFirstAndRowsWithNoDistanceLast() {
    Client client = connect(SCHEMA + "CREATE INDEX l2 ON t (libsql_vector_idx(e, 'metric=l2'))");
    assertThat(nearest(client, "i", "[0.1,1]")).isEqualTo("3 2 1 5");
    assertThat(nearest(client, "main.L2", "[0.1,1]")).isEqualTo("3 5 1 2");
    assertThat(nearest(client, "i", "[1,1]")).as("ties go by key").isEqualTo("2 1 3 5");
    assertThat(client.query("SELECT count(*) FROM vector_top_k('i', '[1,1]', 0)")).isEqualTo("0");
    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
  }

  @Test
  void searchSeesItsOwnTransactionAndNoOther() {
    Client writer = connect(SCHEMA);
    writer.run("BEGIN", "DELETE FROM t WHERE id = 3");
    assertThat(nearest(writer, "i", "[0,1]")).isEqualTo("2 1 5");
    assertThat(nearest(connect(), "i", "[0,1]")).isEqualTo("3 2 1 5");
    writer.run("ROLLBACK");
    writer.run("DELETE FROM t WHERE id IN (SELECT id FROM vector_top_k('i', '[1,0]', 2))");
    assertThat(writer.query(ROWS)).isEqualTo("3c4d5e");
  }

  @Test
  void argumentsMayComeFromAnotherTable() {
    Client client = connect(SCHEMA);
    String each =
        "SELECT group_concat(v.id, '') FROM vector_top_k('i', t.e, 1) v, t WHERE t.id <= 3";
    assertThat(client.query(each)).isEqualTo("123");
  }

  @Test
  void indexFollowsRenamesVacuumAndQuotedNames() {
    Client client =
        connect(
            """
            CREATE TABLE "a ""b" ("k y" TEXT PRIMARY KEY, rowid, [e'] float32 ( 2 )) WITHOUT ROWID;
            INSERT INTO "a ""b" VALUES ('x', 1, '[1,0]'), ('y', 1, '[0,1]'), ('z', 0, 'no vector');
            CREATE INDEX IF NOT EXISTS main."on" ON "a ""b" ((LIBSQL_VECTOR_IDX([e'] /* ) */)) DESC)
              WHERE "a ""b".rowid = 1 OR 0 -- the end
            """);
    assertThat(nearest(client, "on", "[0,1]")).isEqualTo("y x");
    client.run("ALTER TABLE \"a \"\"b\" RENAME TO t", "ALTER TABLE t RENAME [e'] TO e");
    client.run("VACUUM", "REINDEX");
    assertThat(nearest(client, "on", "[1,0]")).isEqualTo("x y");
    assertThat(client.error("INSERT INTO t VALUES ('w', 1, '[1,2,3]')")).isEqualTo(WRONG_LENGTH);
    client.run("DROP INDEX \"on\"", "INSERT INTO t VALUES ('w', 1, '[1,2,3]')");
  }

  /** Different vectors may have the same sketch. libSQL accepts it, and then fails each insert. */
  @Test
  void uniqueIndexIsRefused() {
    assertThat(connect(SCHEMA).error("CREATE UNIQUE INDEX u ON t (libsql_vector_idx(e))"))
        .isEqualTo("SQLITE_ERROR: vector index: it cannot be UNIQUE");
  }

  @Test
  void temporaryTableMayHaveAnIndex() {
    Client client = connect(SCHEMA.replace("CREATE TABLE", "CREATE TEMP TABLE"));
    assertThat(nearest(client, "temp.i", "[0,1]")).isEqualTo("3 2 1 5");
    assertThat(client.error("UPDATE t SET e = '[1,2,3]'")).isEqualTo(WRONG_LENGTH);
  }

  @Test
  void definitionThatIsReplayedTakesTheShapeOfItsNewColumn() {
    Client client = connect(SCHEMA);
    String definition = client.query("SELECT sql FROM sqlite_schema WHERE name = 'i'");
    client.run("DROP TABLE t", "CREATE TABLE t (e F32_BLOB(3))", definition);
    client.run("INSERT INTO t VALUES ('[1,2,3]')");
    assertThat(client.error("INSERT INTO t VALUES ('[1,2]')")).endsWith("2 != 3");
    assertThat(client.query("SELECT sql FROM sqlite_schema WHERE name = 'i'"))
        .isEqualTo(definition.replace("(2)", "(3)"));
  }

  @Test
  void writeOfABadVectorChangesNothingAndItsTransactionGoesOn() {
    Client client = connect(SCHEMA + "CREATE UNIQUE INDEX by_tag ON t (tag)");
    client.run("BEGIN", "DELETE FROM t WHERE id = 5");
    for (String write :
        List.of(
            "INSERT INTO t VALUES (8, 'x', '[1,2]'), (9, 'y', '[1,2,3]')",
            "UPDATE t SET tag = tag || 'x', e = iif(id = 3, '[1,2,3]', e)",
            "INSERT INTO t VALUES (1, 'x', '[1,2]') ON CONFLICT DO UPDATE SET e = '[1,2,3]'")) {
      assertThat(client.error(write)).as(write).isEqualTo(WRONG_LENGTH);
      assertThat(client.query(ROWS)).as(write).isEqualTo("1a2b3c4d");
    }
    client.run("COMMIT");
    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
  }

  @Test
  void replaceThatFailsInAnIndexKeepsTheRowThatItWouldHaveReplaced() {
    Client client =
        connect(
            SCHEMA
                + """
                CREATE UNIQUE INDEX by_tag ON t (tag);
                CREATE TABLE j (k, doc); INSERT INTO j VALUES (1, '{}');
                CREATE INDEX by_field ON j (doc ->> 'a'); CREATE UNIQUE INDEX by_k ON j (k);
                """);
    for (String write :
        List.of(
            "REPLACE INTO t VALUES (1, 'x', '[1,2,3]')",
            "REPLACE INTO t (tag, e) VALUES ('a', '[1,2,3]')",
            "UPDATE OR REPLACE t SET tag = 'a', e = '[1,2,3]' WHERE id = 2",
            "REPLACE INTO j VALUES (1, 'not JSON')")) {
      client.run("BEGIN");
      assertThat(client.error(write)).as(write).containsAnyOf(WRONG_LENGTH, "malformed JSON");
      assertThat(client.error("COMMIT")).as(write).startsWith("TRANSACTION_LOST");
      client.run("ROLLBACK");
    }
    assertThat(client.query(ROWS)).isEqualTo("1a2b3c4d5e");
    assertThat(client.query("SELECT count(*) FROM j")).isEqualTo("1");
  }

  @Test
  void searchThatFailsHalfwayThroughAWriteLeavesNoneOfIt() {
    Client client =
        connect(SCHEMA + "CREATE TABLE q (v, best); INSERT INTO q (v) VALUES ('[1,0]'), ('[1]')");
    client.run("BEGIN");
    assertThat(client.error("UPDATE q SET best = (SELECT id FROM vector_top_k('i', v, 1))"))
        .endsWith("dimensions are different: 1 != 2");
    assertThat(client.error("COMMIT")).startsWith("TRANSACTION_LOST");
    client.run("ROLLBACK");
    assertThat(client.query("SELECT count(best) FROM q")).isEqualTo("0");
  }

  @Test
  void queryThatFailsLeavesItsTransactionOpen() {
    Client client = connect(SCHEMA);
    client.run("BEGIN", "DELETE FROM t WHERE id = 5");
    assertThat(client.error("SELECT * FROM vector_top_k('none', '[1,0]', 1)"))
        .isEqualTo("SQLITE_ERROR: vector index(search): failed to parse vector index parameters");
    client.run("COMMIT");
    assertThat(client.query(ROWS)).isEqualTo("1a2b3c4d");
  }

  @Test
  void searchIsBilledForOneScanEvenInAJoinWithAFilter() {
    Client client = connect(SCHEMA + fill(995) + "CREATE INDEX by_tag ON t (tag)");
    String join = "SELECT t.id FROM t JOIN vector_top_k('i', '[1,0]', 10) v ON t.id = v.id";
    for (String setup : List.of("SELECT 1", "ANALYZE")) {
      client.run(setup);
      for (String filter : List.of("", " WHERE tag IN (1, 2, 995)", " ORDER BY t.id")) {
        assertThat(client.execute(join + filter).getRowsRead()).as(filter).isBetween(1000L, 1030L);
      }
    }
    assertThat(client.execute("SELECT * FROM t WHERE id = 1").getRowsRead()).isOne();
  }

  @Test
  void searchReadsAFractionOfThePagesOfAScanAndFindsTheSameRows() {
    Client client =
        connect(
            """
            CREATE TABLE t (id INTEGER PRIMARY KEY, e F32_BLOB(768));
            CREATE INDEX i ON t (libsql_vector_idx(e)) WHERE id > 5 OR id = 2;
            CREATE INDEX always ON t (libsql_vector_idx(e)) WHERE 2 > 1;
            """);
    Random random = new Random(1);
    Supplier<String> vector = () -> Arrays.toString(random.doubles(768, -1, 1).toArray());
    for (int row = 0; row < 1000; row++) {
      client.execute("INSERT INTO t (e) VALUES (vector(?))", vector.get());
    }
    String query = vector.get();
    String scan = "SELECT id FROM t ORDER BY vector_distance_cos(e, ?) LIMIT 3";
    AtomicInteger pagesRead = new AtomicInteger();
    database.beforeRead = pagesRead::incrementAndGet;
    String found = connect().query("SELECT id FROM vector_top_k('i', ?, 3)", query);
    assertThat(pagesRead.get()).isBetween(1, 400);
    assertThat(found).isEqualTo(client.query(scan, query));
    assertThat(client.query("SELECT id FROM vector_top_k('always', ?, 3)", query)).isEqualTo(found);
  }

  /** The rowids have every width and sign, and most vectors have copies or are nearly alike. */
  @Test
  void searchOfThePagesAgreesWithAScanAndWithTheSearchOfAWriter() {
    Client client =
        connect(
            """
            CREATE TABLE t (id INTEGER PRIMARY KEY, e F32_BLOB(3));
            CREATE INDEX cos ON t (libsql_vector_idx(e));
            CREATE INDEX l2 ON t (libsql_vector_idx(e, 'metric=l2') DESC);
            INSERT OR IGNORE INTO t SELECT (value - 6000) << (value % 51),
              CASE value % 100 WHEN 1 THEN NULL WHEN 2 THEN '[0,0,0]' WHEN 3 THEN '[1e20,1,1]'
              ELSE json_array(900 + value % 7, value % 11, value % 13) END
              FROM generate_series(1, 12000);
            REPLACE INTO t VALUES (0, '[1,2,3]'), (1, '[1,2,3]'), (9223372036854775807, '[1,2,3]');
            """);
    Client writer = connect();
    writer.run("BEGIN IMMEDIATE");
    for (String metric : List.of("cos", "l2")) {
      for (String vector : List.of("[903,5,5]", "[1,2,3]", "[-1,0,0]")) {
        for (int count : List.of(1, 30, 4096)) {
          String search =
              "SELECT group_concat(id) FROM vector_top_k('%s', ?, %s)".formatted(metric, count);
          String scan =
              """
              SELECT group_concat(id) FROM (SELECT id FROM t WHERE e NOTNULL
                ORDER BY vector_distance_%s(e, ?) NULLS LAST, id LIMIT %s)
              """
                  .formatted(metric, count);
          assertThat(client.query(search, vector))
              .as("%s of %s", search, vector)
              .isEqualTo(client.query(scan, vector))
              .isEqualTo(writer.query(search, vector));
        }
      }
    }
  }

  @Test
  void searchStopsAtTheDeadline() {
    Client client = connect(SCHEMA + fill(20_000));
    String search = "SELECT id FROM vector_top_k('i', '[0,1]', 1)";
    client.run(search);
    nanosPerClockReading = REQUEST_NANOS / 30;
    assertThat(client.error(search)).startsWith("SQLITE_INTERRUPT: interrupted: out of time");
    nanosPerClockReading = 0;
    assertThat(client.query(search)).isEqualTo("3");
  }

  @Test
  void searchKeepsToTheStreamsMemory() {
    int mib = 1 << 20;
    limits =
        new Limits(
            mib,
            mib,
            mib,
            mib,
            999,
            99,
            30_000,
            10_000,
            300_000,
            64 * mib,
            64 * mib,
            /* queryMemoryBytes= */ 5 * mib,
            Limits.DEFAULT.historyBytes(),
            Limits.DEFAULT.deletedDatabases());
    Client client = connect(SCHEMA + fill(100_000));
    assertThat(
            client.error(
                "SELECT count(*) FROM vector_top_k('i', '[0,1]', 1e9) a, vector_top_k('i', '[0,1]',"
                    + " 1e9) b, vector_top_k('i', '[0,1]', 1e9) c"))
        .startsWith("SQLITE_NOMEM");
    assertThat(client.query("SELECT id FROM vector_top_k('i', '[0,1]', 1)")).isEqualTo("3");
  }

  @Test
  void searchesAndLargeVectorsLeaveTheLoop() {
    Client client =
        connect(SCHEMA + "CREATE VIEW v AS SELECT * FROM vector_top_k('i', '[0,1]', 1)");
    assertThat(briefly(client, "SELECT vector_distance_cos(e, e) FROM t WHERE id = 1"))
        .isEqualTo(Progress.FINISHED);
    for (String sql :
        List.of(
            "SELECT * FROM v",
            "SELECT 1 FROM vector_top_k('i', '[0,1]', 1) NATURAL JOIN t",
            "SELECT length(vector_extract(CAST(zeroblob(1000) || x'03' AS BLOB)))")) {
      assertThat(briefly(client, sql)).as(sql).isEqualTo(Progress.NEEDS_WORKER);
      client.run(sql);
    }
  }

  private static Progress briefly(Client client, String sql) {
    client.session.reset();
    client.start(Requests.execute(sql));
    Progress progress = client.session.advance(/* brief= */ true);
    client.session.reset();
    return progress;
  }

  @Test
  void searchIsRefusedOnlyThroughAnIndexThatMayBeStale() {
    connect(
        SCHEMA
            + """
            CREATE INDEX some ON t (libsql_vector_idx(e)) WHERE tag < 'c';
            CREATE VIEW "flotilla: indexes to rebuild by hand" ("flotilla: index") AS VALUES ('some')
            """);
    Client client = connect();
    client.run("BEGIN", "CREATE TABLE found (id)");

    assertThat(client.error("INSERT INTO found SELECT id FROM vector_top_k('some', '[0,1]', 9)"))
        .startsWith("SQLITE_ERROR: vector index(search): this statement would use the index some");
    assertThat(nearest(client, "i", "[0,1]")).isEqualTo("3 2 1 5");
    client.run("COMMIT", "REINDEX some");
    assertThat(nearest(client, "some", "[0,1]")).isEqualTo("2 1");
  }
}
