package dev.flotilla.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import dev.flotilla.fleet.Limits;
import dev.flotilla.limits.FairPool;
import dev.flotilla.runtime.Failure;
import dev.flotilla.sql.NeedsLongReals;
import dev.flotilla.sqlite.Sqlite;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports and dumps, with the JDBC driver's own SQLite as the maker and the judge of each file. */
class ConversionTest {
  private static final int KIB = 1 << 10;
  private static final Limits SMALL =
      new Limits(
          KIB,
          KIB,
          20 * KIB,
          KIB,
          100,
          100,
          30_000,
          1,
          1,
          KIB,
          4096 * KIB,
          65_536 * KIB,
          Limits.DEFAULT.historyBytes(),
          Limits.DEFAULT.deletedDatabases());

  private static final String AWKWARD =
      """
      CREATE TABLE child (parent REFERENCES parent, twice AS (parent * 2));
      CREATE TABLE parent (id INTEGER PRIMARY KEY AUTOINCREMENT, "a ""b"";" -- a comment
      );
      CREATE TABLE keyed (k TEXT PRIMARY KEY, v) WITHOUT ROWID;
      CREATE TABLE dbstat (a);
      CREATE TABLE note (body, rowid);
      CREATE VIRTUAL TABLE search USING fts5 (body, content = note, content_rowid = oid);
      CREATE VIRTUAL TABLE box USING rtree (id, x0, x1);
      CREATE TRIGGER indexed AFTER INSERT ON note BEGIN
        INSERT INTO search (rowid, body) VALUES (new.oid, new.body);
      END;
      CREATE VIEW everyone AS SELECT id FROM parent;
      CREATE INDEX by_v ON keyed (v);
      INSERT INTO parent VALUES (1, 9223372036854775807), (2, -9223372036854775808), (3, 1e999),
        (4, -1e999), (5, 7.0), (6, x'00ff'), (7, ''), (8, x''), (9, NULL), (10, 'it''s é🚢;'),
        (11, 'a' || char(13, 10) || 'b' || char(10)), (12, '\\n' || char(10)),
        (13, 'a' || char(0) || 'b'), (14, hex(randomblob(500000))), (15, 1e20), (99, 'gone');
      DELETE FROM parent WHERE id = 99;
      INSERT INTO child VALUES (1);
      INSERT INTO keyed VALUES ('k', 0.1);
      INSERT INTO note (oid, body) VALUES (-5, 'first'), (1, 'small boats'), (2, 'x'), (70, 'last');
      INSERT INTO box VALUES (1, 0.5, 2);
      ANALYZE; PRAGMA user_version = -12;
      """;

  private static final List<String> CONTENTS =
      List.of(
          "SELECT name, sql FROM sqlite_schema WHERE name != 'sqlite_stat4' ORDER BY name",
          "SELECT * FROM parent",
          "SELECT rowid, * FROM child",
          "SELECT * FROM keyed",
          "SELECT oid, * FROM note",
          "SELECT rowid, body FROM search('last OR boats')",
          "SELECT * FROM box WHERE x0 < 1",
          "SELECT * FROM sqlite_sequence",
          "SELECT * FROM sqlite_stat1 ORDER BY 1, 2",
          "PRAGMA user_version",
          "PRAGMA integrity_check");

  @TempDir Path dir;

  private final Conversions convert = new Conversions(this::scratch);
  private Limits limits = Limits.DEFAULT;
  private long nanosPerClockReading;
  private long nowNanos;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "PRAGMA page_size = 4096",
        "PRAGMA page_size = 512",
        "PRAGMA page_size = 65536; PRAGMA journal_mode = WAL",
        "PRAGMA journal_mode = WAL",
        "PRAGMA encoding = 'UTF-16le'; PRAGMA auto_vacuum = FULL; PRAGMA page_size = 1024"
      })
  void fileAndItsDumpKeepEverything(String settings) throws Exception {
    byte[] original = create(settings + ";" + AWKWARD);
    List<String> expected = read(original, CONTENTS);

    byte[] imported = load(original);
    assertThat(read(imported, CONTENTS)).isEqualTo(expected);
    assertThat(read(imported, List.of("PRAGMA page_size", "PRAGMA journal_mode")))
        .containsExactly("Integer 4096", "String delete");

    String dump = new String(convert.dump(imported), UTF_8);
    assertThat(read(load(dump), CONTENTS)).isEqualTo(expected);
    assertThat(read(load("\ufeff" + dump.replace("\n", "\r\n")), CONTENTS)).isEqualTo(expected);
    assertThat(read(create(dump), CONTENTS)).isEqualTo(expected);
  }

  @Test
  void everyRealAndEveryByteSurvivesADump() throws Exception {
    Path file = dir.resolve("reals.db");
    Random random = new Random(1);
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + file)) {
      connection.createStatement().executeUpdate("CREATE TABLE t (real, text)");
      connection.setAutoCommit(false);
      PreparedStatement insert =
          connection.prepareStatement("INSERT INTO t VALUES (?, CAST(? AS TEXT))");
      double[] edges = {
        Double.MAX_VALUE, Double.MIN_VALUE, Double.MIN_NORMAL, -0.0, 0.1, 1e22, 1e23
      };
      for (int row = 0; row < 50_000; row++) {
        double any =
            row % 2 == 0 ? Double.longBitsToDouble(random.nextLong()) : random.nextDouble();
        insert.setDouble(1, row < edges.length ? edges[row] : any);
        insert.setBytes(2, new byte[] {(byte) row, (byte) (row >> 8)});
        insert.execute();
      }
      connection.commit();
    }
    byte[] original = Files.readAllBytes(file);
    List<String> query = List.of("SELECT real, typeof(text), hex(text) FROM t");
    List<String> lost = new ArrayList<>(read(original, query));
    lost.removeAll(new HashSet<>(read(load(convert.dump(original)), query)));
    assertThat(lost).isEmpty();
  }

  @Test
  void dumpsOfOtherToolsLoad() throws Exception {
    String d1 =
        """
        PRAGMA defer_foreign_keys=TRUE;
        CREATE TABLE c (p REFERENCES p);
        INSERT INTO "c" VALUES(1);
        CREATE TABLE p (id INTEGER PRIMARY KEY AUTOINCREMENT, a);
        INSERT INTO "p" VALUES(1,replace('x\\ny','\\n',char(10)));
        DELETE FROM sqlite_sequence;
        INSERT INTO "sqlite_sequence" VALUES('p',1)\
        """;
    String recentShell =
        """
        /* WARNING: Script requires that SQLITE_DBCONFIG_DEFENSIVE be disabled */
        PRAGMA foreign_keys=OFF;
        BEGIN TRANSACTION;
        CREATE TABLE p (id, a);
        INSERT INTO p VALUES(1,unistr('x\\u000ay'));
        ANALYZE sqlite_schema;
        INSERT INTO sqlite_stat4 VALUES('p','i','1','0','0',X'00');
        COMMIT;
        """;
    String byHand =
        """
        -- Settings that a file cannot keep.
        PRAGMA page_size = 512; PRAGMA journal_mode = WAL; PRAGMA hard_heap_limit = 1;
        CREATE TABLE p (id PRIMARY KEY, a, up REFERENCES p ON DELETE CASCADE);
        INSERT INTO p VALUES (1, 'x
        y', NULL), (2, '', NULL), (3, '', 2);
        PRAGMA foreign_keys = ON;
        DELETE FROM p WHERE id = 2;
        VACUUM;
        """;
    for (String dump : List.of(d1, recentShell, byHand)) {
      for (String lineEnd : List.of("\n", "\r\n", "\r")) {
        assertThat(
                read(
                    convert.load(dump.replace("\n", lineEnd).getBytes(UTF_8), QuotedLineEnds.LF),
                    List.of("SELECT a FROM p")))
            .containsExactly("String x\ny");
      }
    }
    assertThat(read(load("CREATE TABLE p AS\nSELECT 'x\r\ny' AS a"), List.of("SELECT a FROM p")))
        .containsExactly("String x\r\ny");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\n", "\r\n"})
  void aReturnThatEndsNoLineIsKept(String lineEnd) throws Exception {
    String dump = "-- it's" + "\nCREATE TABLE p (a);\nINSERT INTO p VALUES ('c\rd');\n";
    String saved = lineEnd.isEmpty() ? dump.substring(8) : dump;
    assertThat(read(load(saved.replace("\n", lineEnd)), List.of("SELECT a FROM p")))
        .containsExactly("String c\rd");
  }

  @Test
  void lineEndsAreUndoneAcrossChunks() throws Exception {
    for (String pad : List.of("", " ")) {
      String dump = pad + "CREATE TABLE p AS\nSELECT '" + "\n".repeat(300_000) + "' AS a;";
      assertThat(
              read(
                  convert.load(dump.replace("\n", "\r\n").getBytes(UTF_8), QuotedLineEnds.LF),
                  List.of("SELECT length(a) FROM p")))
          .containsExactly("Integer 300000");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/* todo", "/* todo *", "-- todo", "/* a\n -- b", "WHERE x != '\n--'"})
  void aDefinitionThatEndsInACommentSwallowsNothing(String ending) throws Exception {
    Path file = dir.resolve("comment.db");
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + file)) {
      connection.createStatement().execute("CREATE TABLE t (x)");
      connection.createStatement().execute("CREATE INDEX i ON t (x) " + ending);
      connection.createStatement().execute("CREATE VIEW v AS SELECT 1 /* one */ + 1");
    }
    byte[] copy = load(convert.dump(Files.readAllBytes(file)));
    assertThat(read(copy, List.of("SELECT name FROM sqlite_schema")))
        .containsExactly("String t", "String i", "String v");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s CREATE TABLE sqlite_sequence(name,seq); %s",
        "CREATE TABLE IF NOT EXISTS \"sqlite_sequence\" (name, seq); %2$s %1$s",
        "%s DROP TABLE IF EXISTS sqlite_sequence; CREATE TABLE sqlite_sequence (a, b); %s",
        "PRAGMA writable_schema=ON; %s CREATE TABLE \"sqlite_sequence\"(name,seq); %s",
        "%s CREATE VIRTUAL TABLE f USING fts5 (a); CREATE TABLE 'f_data'(id, block); %s",
        "DELETE FROM sqlite_sequence; %2$s %1$s",
        "%s CREATE TABLE sqlite_stat1(tbl,idx,stat); INSERT INTO sqlite_stat1 VALUES (1, 2, 3); %s",
        "%s CREATE TABLE sqlite_stat4(tbl,idx,neq,nlt,ndlt,sample); %s"
      })
  void aCounterSurvivesHoweverSqlitesOwnTablesAreListed(String form) throws Exception {
    String table =
        "CREATE TABLE p (id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO p VALUES (1);";
    byte[] file = load(form.formatted(table, "INSERT INTO sqlite_sequence VALUES ('p', 9);"));
    assertThat(read(file, List.of("INSERT INTO p DEFAULT VALUES RETURNING id")))
        .containsExactly("Integer 10");
  }

  @Test
  void statementsAreFoundAcrossWindows() throws Exception {
    limits = SMALL;
    StringBuilder dump = new StringBuilder("CREATE TABLE t (a);\n");
    long total = 0;
    Random random = new Random(2);
    for (int row = 0; row < 200; row++) {
      int bytes = random.nextInt(19 * KIB);
      dump.append("INSERT INTO t VALUES (X'").append("3b".repeat(bytes)).append("'); -- ;\n");
      total += bytes;
    }
    assertThat(read(load(dump.toString()), List.of("SELECT sum(length(a)) FROM t")))
        .containsExactly("Integer " + total);
    refuses(dump + "SELECT '" + "x".repeat(100 * KIB) + "';", "line 202", "limit of 41984 bytes");
  }

  @Test
  void brokenDumpsSayWhere() {
    String start = "BEGIN;\nCREATE TABLE t (a UNIQUE);\n-- rows\nINSERT INTO t VALUES (1);\n";
    refuses(start + "\n/* c */\nINSERT INTO t VALUES (1);\nCOMMIT;", "line 7", "UNIQUE constraint");
    refuses(start + "INSERT INTO t VALUES ('cut", "line 5", "unrecognized token");
    refuses(start, "cut short", "line 4", "no COMMIT");
    refuses(start + "ROLLBACK; -- due to errors", "line 5", "rolls back");
    refuses("", "empty");
    refuses("id,name\n1,a\n", "line 1", "syntax error");
    refuses(start.getBytes(UTF_16), "UTF-8", "line 1");
    refuses("CREATE TABLE t (café);".getBytes(ISO_8859_1), "definition of t is not UTF-8");
    refuses("CREATE TABLE t (a);\n/* todo\nINSERT INTO t VALUES (1);", "line 2", "never closed");
    refuses("CREATE TABLE t (a);\nCREATE INDEX i ON u (a);\nSELECT 1;", "line 2", "no such table");
  }

  @Test
  void noPartOfAnOwnDumpPassesForTheWhole() throws Exception {
    byte[] dump =
        convert.dump(
            create(
                """
                CREATE TABLE t (a /*
                COMMIT;
                */, "
                COMMIT;
                " DEFAULT '
                COMMIT;
                ' -- \r it's
                );
                INSERT INTO t (a) VALUES ('é');
                """));
    DumpEnd end = new DumpEnd();
    for (int length = 0; length < dump.length; end.write(dump[length++])) {
      assertThat(end.isReached()).as("the end at byte %s", length).isFalse();
      if (length < dump.length - ";\n".length()) {
        refuses(Arrays.copyOf(dump, length), "");
      }
    }
    assertThat(end.isReached()).isTrue();
  }

  @Test
  void dumpCannotReachOutOrRunAway() {
    Path other = dir.resolve("other.db");
    refuses("ATTACH '" + other + "' AS other;", "ATTACH");
    refuses("ATTACH 'file:" + other + "?vfs=unix' AS other;", "ATTACH");
    refuses("CREATE TABLE t (a); VACUUM INTO '" + other + "';", "VACUUM INTO");
    refuses("SELECT load_extension('" + other + "');", "not authorized");
    assertThat(other).doesNotExist();
    refuses(
        """
        CREATE TABLE a (x); CREATE TABLE b (x); PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET rootpage = 2;
        """,
        "the database that the dump makes");

    limits = SMALL;
    String endless = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT ";
    refuses("CREATE TABLE t AS " + endless + "zeroblob(9000) FROM n", "size limit");
    nanosPerClockReading = 1_000_000_000;
    refuses(endless + "max(i) FROM n", "out of time", "30 s");
  }

  @Test
  void brokenFilesSayWhere() throws Exception {
    byte[] file =
        create(
            """
            CREATE TABLE t (a);
            WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 100)
            INSERT INTO t SELECT zeroblob(1000) FROM n;
            """);
    refuses(Arrays.copyOf(file, 20_000), "cut short", "20000 of " + file.length);
    refuses(Arrays.copyOf(file, 50), "cut short");
    byte[] damaged = file.clone();
    Arrays.fill(damaged, 4 * 4096, 5 * 4096, (byte) 7);
    refuses(damaged, "corrupt", "age 5");
    refuses(ByteBuffer.wrap(file.clone()).putChar(16, (char) 3).array(), "not a database");
    refuses(
        create(
            """
            PRAGMA writable_schema = ON;
            INSERT INTO sqlite_schema VALUES ('table', 'v', 'v', 0, 'CREATE VIRTUAL TABLE v USING vec0 (a)');
            """),
        "vec0");
    limits = SMALL;
    refuses(create("CREATE TABLE big AS SELECT zeroblob(30000)"), "row of big", "20480 bytes");
  }

  @Test
  void randomDamageIsRefusedOrHarmless() throws Exception {
    byte[] file = create("PRAGMA page_size = 512;" + AWKWARD.replace("500000", "500"));
    Random random = new Random(3);
    int refused = 0;
    for (int round = 0; round < 1000; round++) {
      byte[] damaged = file.clone();
      for (int flip = 0; flip < 4; flip++) {
        damaged[random.nextInt(flip == 0 && round % 4 == 0 ? 100 : file.length)] =
            (byte) random.nextInt();
      }
      byte[] accepted;
      try {
        accepted = load(damaged);
      } catch (Failure failure) {
        assertThat(failure.code().httpStatus()).isIn(400, 413);
        refused++;
        continue;
      }
      assertThat(Arrays.equals(load(accepted), accepted)).as("round %d", round).isTrue();
    }
    assertThat(refused).isBetween(100, 999);
  }

  @Test
  void emptyDatabaseMakesTheRoundTrip() throws Exception {
    byte[] empty = load(FileHeader.emptyDatabase());
    assertThat(read(empty, List.of("PRAGMA integrity_check"))).containsExactly("String ok");
    assertThat(load(convert.dump(empty))).isEmpty();
  }

  private void refuses(String dump, String... words) {
    refuses(dump.getBytes(UTF_8), words);
  }

  private void refuses(byte[] upload, String... words) {
    assertThatThrownBy(() -> load(upload))
        .isInstanceOf(Failure.class)
        .hasMessageContainingAll(words);
  }

  @Test
  @NeedsLongReals
  void fileOfOlderSqliteHasItsIndexesRebuilt() throws Exception {
    byte[] imported = load(Resources.toByteArray(Resources.getResource("stored/sqlite-3.40.db")));

    assertThat(read(imported, List.of("PRAGMA integrity_check"))).containsExactly("String ok");
  }

  @Test
  @NeedsLongReals
  void whatTheIntegrityCheckMissesIsRebuiltToo() throws Exception {
    byte[] imported =
        load(Resources.toByteArray(Resources.getResource("stored/sqlite-3.40-more.db")));

    List<String> queries =
        List.of(
            "SELECT name FROM item INDEXED BY dear WHERE round(price, 2) > 2.67",
            "SELECT label FROM stock INDEXED BY by_label WHERE label > '3'",
            "SELECT rowid FROM own('3000000000000003')");
    assertThat(read(imported, queries))
        .containsExactly("String pad", "String 3.3000000000000003 EUR", "Integer 1");
    assertThat(read(load(convert.dump(imported)), queries)).isEqualTo(read(imported, queries));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "WITHOUT ROWID", "STRICT"})
  void rowsThatNoLongerFitTheirTableComeBackAsTheyAre(String options) throws Exception {
    byte[] file =
        create(
            """
            CREATE TABLE t (k TEXT PRIMARY KEY, v TEXT UNIQUE, n INT, w TEXT, c INT) %1$s;
            CREATE INDEX i ON t (n);
            INSERT INTO t VALUES ('01', '00501', 7, NULL, 0), ('1', '501', NULL, 'x', 1);
            PRAGMA writable_schema = ON;
            UPDATE sqlite_schema SET sql = 'CREATE TABLE t (k INT PRIMARY KEY, v INT UNIQUE,
              n TEXT NOT NULL ON CONFLICT IGNORE, w TEXT CHECK (w NOT NULL) NOT NULL,
              c INT CHECK (c > 0)) %1$s' WHERE name = 't';
            """
                .formatted(options));
    List<String> queries =
        List.of(
            "SELECT * FROM t ORDER BY c",
            "SELECT sql FROM sqlite_schema",
            "PRAGMA integrity_check");
    List<String> expected = read(file, queries);

    assertThat(read(load(file), queries)).isEqualTo(expected);
    assertThat(read(load(convert.dump(file)), queries)).isEqualTo(expected);
    assertThat(read(create(new String(convert.dump(file), UTF_8)), queries)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE VIRTUAL TABLE f USING fts4 (a, content=c)",
        "CREATE VIRTUAL TABLE f USING fts4 (content=c); DROP TABLE c",
        "CREATE VIRTUAL TABLE f USING fts5 (a, content = c); DROP TABLE c"
      })
  void fullTextIndexMayDifferFromTheTableOfItsText(String script) throws Exception {
    byte[] file = create("CREATE TABLE c (a); INSERT INTO c VALUES ('word');" + script);
    List<String> query = List.of("SELECT sql FROM sqlite_schema ORDER BY name");

    assertThat(read(load(file), query)).isEqualTo(read(file, query));
    assertThat(read(load(convert.dump(file)), query)).hasSameSizeAs(read(file, query));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void indexThatLacksRowsIsRefusedUnlessAFleetHeldIt(boolean hasDuplicates) throws Exception {
    byte[] file =
        create(
            """
            CREATE TABLE t (a PRIMARY KEY, b) WITHOUT ROWID;
            CREATE UNIQUE INDEX i ON t (b) WHERE a = 1;
            INSERT INTO t VALUES (1, 1), (2, %d);
            PRAGMA writable_schema = ON;
            UPDATE sqlite_schema SET sql = 'CREATE UNIQUE INDEX i ON t (b)' WHERE name = 'i';
            """
                .formatted(hasDuplicates ? 1 : 2));
    refuses(ByteBuffer.wrap(file).putInt(96, 3_045_001).array(), "corrupt", "index i");

    byte[] restored = load(ByteBuffer.wrap(file).putInt(96, 3_054_001).array());

    assertThat(read(restored, List.of("SELECT a FROM t INDEXED BY sqlite_autoindex_t_1")))
        .hasSize(2);
    assertThat(read(restored, List.of("PRAGMA integrity_check"))).containsExactly("String ok");
    assertThat(read(restored, List.of("SELECT name FROM sqlite_schema WHERE type = 'trigger'")))
        .hasSize(hasDuplicates ? 2 : 0);
    if (hasDuplicates) {
      assertThatThrownBy(() -> convert.dump(file)).hasMessageContaining("unique index i;");
    }
    assertThat(new String(convert.dump(hasDuplicates ? restored : file), UTF_8))
        .contains("VALUES(2,");
  }

  @Test
  void aDumpThatAUniqueColumnWouldKeepFromLoadingIsRefused() {
    assertThatThrownBy(() -> convert.dump(stored("sqlite-3.40-constraint.db")))
        .hasMessageContainingAll("two rows of item", "export it as a file");
  }

  @Test
  void scriptKeepsTheRowsOfTablesThatOnlyLookLikeAVirtualTables() throws Exception {
    String script =
        """
        CREATE TABLE page_content (body); INSERT INTO page_content VALUES ('one');
        CREATE VIRTUAL TABLE page USING fts5 (body, content = page_content);
        INSERT INTO page_content VALUES ('two');
        CREATE VIRTUAL TABLE post USING fts3 (body); CREATE TABLE post_stat (id, views);
        INSERT INTO post VALUES ('three'); INSERT INTO post_stat VALUES (1, 5);
        CREATE VIRTUAL TABLE box USING rtree (id, x0, x1); INSERT INTO box VALUES (1, 0, 1), (2, 1, 2);
        CREATE TABLE notes (a); ALTER TABLE notes RENAME TO memos; DELETE FROM box WHERE id = 2;
        VACUUM; INSERT INTO box VALUES (3, 0, 1);
        """;
    List<String> queries =
        List.of("SELECT * FROM page_content", "SELECT * FROM post", "SELECT id FROM box");
    assertThat(read(load(script), queries))
        .containsExactly("String one", "String two", "String three", "Integer 1", "Integer 3");
    refuses(
        """
        CREATE VIRTUAL TABLE f USING fts4 (body); INSERT INTO f VALUES ('one');
        INSERT INTO f_stat VALUES (1, x'00');
        """,
        "virtual table f");
  }

  @Test
  void storingColumnsAnewHarmsNothingElse() throws Exception {
    byte[] file =
        create(
            """
            CREATE TABLE t (nanos INT, name, low AS (lower(name)) STORED UNIQUE);
            CREATE INDEX by_time ON t (nanos);
            CREATE TABLE u (name, low AS (upper(name)) STORED UNIQUE);
            INSERT INTO t VALUES (1799303293123456789, 'A'); INSERT INTO u VALUES ('a');
            PRAGMA writable_schema = ON;
            UPDATE sqlite_schema SET sql = replace(replace(sql, 'INT', 'REAL'), 'upper', 'slug');
            """);
    // Only a fleet's file may need a function that we lack.
    ByteBuffer.wrap(file).putInt(96, 3_040_501);

    assertThat(read(load(file), List.of("PRAGMA integrity_check(t)", "SELECT low FROM u")))
        .containsExactly("String ok", "String A");
  }

  @ParameterizedTest
  @ValueSource(ints = {3_040_001, 3_054_001})
  void whatCannotBeReadOrComputedComesBack(int writer) throws Exception {
    byte[] file = oddWithKnownFunctions();
    ByteBuffer.wrap(file).putInt(96, writer);
    List<String> queries =
        List.of(
            "SELECT sql FROM sqlite_schema ORDER BY name",
            "SELECT rowid FROM short('prepared')",
            "SELECT a, free FROM typed",
            "SELECT a FROM keyed",
            "SELECT a FROM typed INDEXED BY by_b WHERE b > 0",
            "SELECT * FROM kept",
            "SELECT doc, size FROM docs");
    assertThat(read(load(file), queries)).isEqualTo(read(file, queries));

    // The rows whose new values are taken are the tenant's to mend.
    String dump = new String(convert.dump(file), UTF_8).replaceAll("INSERT INTO .merged.*", "");
    byte[] loaded = load(dump);
    assertThat(read(loaded, queries)).isEqualTo(read(file, queries));
    List<String> shifted = List.of("SELECT * FROM shifted");
    assertThat(read(loaded, shifted)).isEqualTo(read(file, shifted));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "a INT"})
  void virtualColumnThatFailsHidesNoMisfit(String column) throws Exception {
    byte[] file =
        create(
            """
            CREATE TABLE t (doc, zip TEXT); CREATE TABLE u (zip TEXT); CREATE INDEX i ON t (zip);
            INSERT INTO t VALUES ('', NULL), ('{"a":1}', '007'); INSERT INTO u VALUES ('007');
            ALTER TABLE t ADD COLUMN %s AS (doc ->> 'a');
            CREATE INDEX sound ON t (a) WHERE doc != '';
            PRAGMA writable_schema = ON;
            UPDATE sqlite_schema SET sql = replace(sql, 'zip TEXT', 'zip INT');
            """
                .formatted(column));
    List<String> queries =
        List.of(
            "SELECT sql FROM sqlite_schema ORDER BY name",
            "SELECT doc, zip FROM t",
            "SELECT a FROM t INDEXED BY sound WHERE doc != '' AND a = 1",
            "SELECT * FROM u");

    assertThat(read(load(convert.dump(file)), queries)).isEqualTo(read(file, queries));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "text AS (doc ->> 'a')",
        "length AS (doc ->> 'a')",
        "end AS (doc ->> 'a')",
        "x AS (doc ->> 'a')",
        "patched AS (json_patch(doc, '{}'))",
        "big AS (zeroblob(length(doc) * 1000000000))"
      })
  void dumpComesBackWhateverItsFailingColumnIsCalled(String column) throws Exception {
    byte[] file =
        create(
            """
            CREATE TABLE t (doc,
              size TEXT AS (CASE WHEN doc != x'00' THEN CAST(length("doc") AS TEXT) END) STORED);
            INSERT INTO t VALUES ('{"a":1}'), ('');
            ALTER TABLE t ADD COLUMN %s;
            """
                .formatted(column));
    List<String> queries = List.of("SELECT sql FROM sqlite_schema", "SELECT doc, size FROM t");

    assertThat(read(load(convert.dump(file)), queries)).isEqualTo(read(file, queries));
  }

  @Test
  void repackedFileKeepsItsFormatAndItsRowids() throws Exception {
    byte[] legacy = load(stored("legacy-format.db"));

    assertThat(
            read(
                legacy,
                List.of(
                    "SELECT rowid, tag FROM notes ORDER BY day DESC",
                    "PRAGMA integrity_check",
                    "PRAGMA page_size")))
        .containsExactly(
            "Integer 3|String none", "Integer 2|String none", "String ok", "Integer 4096");
    byte[] present =
        create(
            "PRAGMA page_size = 1024; CREATE TABLE t (a); CREATE INDEX i ON t (a DESC); INSERT INTO"
                + " t (rowid, a) VALUES (7, 1);");
    assertThat(ByteBuffer.wrap(load(present)).getInt(44)).isEqualTo(4);
    assertThat(read(load(present), List.of("SELECT rowid FROM t"))).containsExactly("Integer 7");
  }

  @Test
  @NeedsLongReals
  void uploadLeavesNoIndexStale() throws Exception {
    byte[] misfit = load(stored("sqlite-3.40-misfit.db"));
    List<String> byLabel = List.of("SELECT id FROM t WHERE label = (1.0 / 3) || ''");
    assertThat(read(misfit, byLabel)).containsExactly("Integer 1");
    assertThat(read(load(convert.dump(misfit)), byLabel)).containsExactly("Integer 1");

    List<String> searches =
        List.of("SELECT rowid FROM some('3000000000000003')", "PRAGMA integrity_check(some)");
    assertThat(read(load(stored("sqlite-3.40-search.db")), searches))
        .containsExactly("Integer 1", "String ok");

    byte[] unique = stored("sqlite-3.40-unique.db");
    refuses(unique, "UNIQUE", "by_cents");
    byte[] aFleets = load(ByteBuffer.wrap(unique).putInt(96, 3_054_001).array());
    List<String> byCents = List.of("SELECT count(*) FROM item WHERE round(price, 2) = 2.67");
    assertThat(read(aFleets, byCents)).containsExactly("Integer 2");
    assertThat(read(load(convert.dump(aFleets)), byCents)).containsExactly("Integer 2");
  }

  @Test
  @NeedsLongReals
  void noUploadIsRefusedForAFullTextIndexOfTheApps() throws Exception {
    List<String> searches =
        List.of(
            "SELECT count(*) FROM plain('8')",
            "SELECT rowid FROM threes('7999')",
            "SELECT rowid FROM late('8')");
    byte[] words = stored("sqlite-3.40-words.db");
    for (byte[] upload : List.of(words, convert.dump(words))) {
      assertThat(read(load(upload), searches))
          .containsExactly("Integer 0", "Integer 1", "Integer 1");
    }

    nanosPerClockReading = 1_000_000;
    List<String> unchanged =
        List.of(
            "SELECT rowid FROM first('8')",
            "PRAGMA integrity_check(item)",
            "SELECT 'first' IN \"flotilla: indexes to rebuild\"");
    assertThat(read(load(stored("sqlite-3.40-endless.db")), unchanged))
        .containsExactly("Integer 1", "String ok", "Integer 1");
  }

  @Test
  void uploadChangesNoStoredValueInATableWithNoComputedIndex() throws Exception {
    List<String> values = List.of("SELECT label FROM free", "SELECT code FROM named");

    assertThat(read(load(stored("sqlite-3.40-unindexed.db")), values))
        .containsExactly("String 3.3", "String 3.3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "s AS (json_array(j)) STORED",
        "s TEXT AS (JSON_SET('[]', '$[#]', \"J\")) STORED UNIQUE",
        "v AS (json_array(j)), s AS (v || '') STORED",
        "v AS (coalesce(j, 0)), s AS (json_array(v)) STORED"
      })
  void aStoredValueThatEmbedsWrittenJsonIsImportedAsItIs(String columns) throws Exception {
    for (String index : List.of("(s)", "(n) WHERE n > 0")) {
      byte[] file =
          create(
              """
              CREATE TABLE t (n, j, %s); CREATE INDEX i ON t %s;
              INSERT INTO t VALUES (1, json('[1]')); INSERT INTO t VALUES (2, '[2]');
              """
                  .formatted(columns, index));
      List<String> queries = List.of("SELECT s FROM t ORDER BY n", "PRAGMA integrity_check");

      for (byte[] upload : List.of(file, convert.dump(file))) {
        assertThat(read(load(upload), queries))
            .containsExactly("String [[1]]", "String [\"[2]\"]", "String ok");
      }
    }
  }

  @Test
  void theStoredValuesOfAUtf16DatabaseComeBackFromADump() throws Exception {
    byte[] file =
        create(
            """
            PRAGMA encoding = 'UTF-16le';
            CREATE TABLE t (name TEXT, bytes AS (hex(name)) STORED UNIQUE, loud AS (upper(name)) STORED);
            INSERT INTO t VALUES ('ab');
            """);
    List<String> queries =
        List.of(
            "SELECT * FROM t",
            "SELECT sql FROM sqlite_schema WHERE type = 'table'",
            "PRAGMA integrity_check");

    assertThat(read(load(convert.dump(file)), queries)).isEqualTo(read(file, queries));
  }

  @Test
  void olderStoredValuesComeBackFromADump() throws Exception {
    byte[] file = stored("sqlite-3.40-drifting.db");
    List<String> contents =
        List.of(
            "SELECT rowid, * FROM checked",
            "SELECT rowid, * FROM child",
            "SELECT * FROM missed, followed, beside",
            "SELECT sql FROM sqlite_schema WHERE type = 'table' ORDER BY name",
            "PRAGMA integrity_check");

    for (byte[] upload : List.of(file, convert.dump(file), convert.dump(load(file)))) {
      byte[] loaded = load(upload);
      assertThat(read(loaded, contents)).isEqualTo(read(file, contents));
    }
  }

  @Test
  void anOlderStoredValueWithAnIndexComesBackFromADump() throws Exception {
    Path file = Files.write(dir.resolve("indexed.db"), load(stored("sqlite-3.40-unindexed.db")));
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + file)) {
      connection.createStatement().executeUpdate("CREATE INDEX by_label ON free (label)");
    }

    assertThat(
            read(
                load(convert.dump(Files.readAllBytes(file))),
                List.of(
                    "SELECT label FROM free",
                    "SELECT type FROM sqlite_schema WHERE tbl_name = 'free' ORDER BY 1")))
        .containsExactly("String 3.3", "String index", "String table");
  }

  @Test
  void aDumpsIndexesAreNoLongerListedAsStale() throws Exception {
    byte[] file =
        load(
            """
            CREATE TABLE t (x);
            CREATE INDEX i ON t (abs(x));
            CREATE VIEW "flotilla: indexes to rebuild by hand" ("flotilla: index") AS VALUES ('i');
            """);

    assertThat(read(file, List.of("SELECT name FROM sqlite_schema")))
        .containsExactly("String t", "String i");
  }

  @Test
  void storedJsonOfStoredJsonIsDumpedAsPlainSql() throws Exception {
    byte[] file =
        load(
            """
            CREATE TABLE t (x, a AS (json_array(x)) STORED, s AS (json_array(a)) STORED);
            INSERT INTO t VALUES (1);
            """);

    assertThat(new String(convert.dump(file), UTF_8)).doesNotContain("writable_schema");
    assertThat(read(load(convert.dump(file)), List.of("SELECT s FROM t")))
        .containsExactly("String [[1]]");
  }

  @Test
  void theWorkOfAnUploadGrowsNoFasterThanItsTablesWithStoredColumns() throws Exception {
    assertWorkIsLinear(
        """
        CREATE TABLE t%1$d (x REFERENCES t0, s AS (x + 1) STORED CHECK (s));
        INSERT INTO t%1$d VALUES (1);
        """,
        "");
  }

  @Test
  void norThanItsIndexedTablesWithOlderStoredValues() throws Exception {
    assertWorkIsLinear(
        """
        CREATE TABLE t%1$d (x, s AS (x + 1) STORED);
        CREATE INDEX i%1$d ON t%1$d (s);
        INSERT INTO t%1$d VALUES (1);
        """,
        "PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, '+ 1', '+ 2')");
  }

  /** The clock is read once for each so much work of SQLite's. */
  private void assertWorkIsLinear(String table, String last) throws Exception {
    nanosPerClockReading = 1;
    List<Long> work = new ArrayList<>();
    for (int count : List.of(100, 400)) {
      String tables = IntStream.range(0, count).mapToObj(table::formatted).collect(joining());
      byte[] file = create("BEGIN;" + tables + "END;" + last);
      long before = nowNanos;
      load(file);
      work.add(nowNanos - before);
    }

    assertThat(work.getLast()).as("work of an upload").isLessThan(6 * work.getFirst());
  }

  @Test
  void anOlderUniqueStoredColumnComesBackFromADump() throws Exception {
    byte[] file = load(oddWithKnownFunctions());
    List<String> rows = List.of("SELECT * FROM merged", "SELECT * FROM merged_too");

    assertThat(read(load(convert.dump(file)), rows)).isEqualTo(read(file, rows));
  }

  /** As it is stored, it is refused for the functions that compress its table {@code papers}. */
  private static byte[] oddWithKnownFunctions() throws Exception {
    String file = new String(stored("sqlite-3.40-odd.db"), ISO_8859_1);
    return file.replace("=zip, uncompress=unzip", "=hex, uncompress=unhex").getBytes(ISO_8859_1);
  }

  private static byte[] stored(String name) throws Exception {
    return Resources.toByteArray(Resources.getResource("stored/" + name));
  }

  @Test
  void virtualColumnThatFailsHidesNoTornIndex() throws Exception {
    String script =
        """
        CREATE TABLE t (doc, b, c); INSERT INTO t VALUES ('', 1, 0), ('{}', 2, 0);
        ALTER TABLE t ADD COLUMN a INT AS (doc ->> 'a');
        CREATE TABLE u (b, c); INSERT INTO u VALUES (1, 0);
        CREATE INDEX i ON %s (c);
        PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = replace(sql, '(c)', '(b)');
        """;
    byte[] beside = create(script.formatted("u"));
    refuses(ByteBuffer.wrap(beside).putInt(96, 3_045_001).array(), "corrupt", "index i");

    byte[] within = ByteBuffer.wrap(create(script.formatted("t"))).putInt(96, 3_045_001).array();
    assertThat(read(load(within), List.of("SELECT b FROM t INDEXED BY i WHERE b > 0"))).hasSize(2);
  }

  @Test
  void bareInfinityIsAReal() throws Exception {
    String dump =
        """
        CREATE TABLE t (a, "Infinity");
        INSERT INTO "t" VALUES(Infinity,'é Infinity;');
        INSERT INTO "t" ("a",Infinity) VALUES(-Infinity,Inf);
        """;
    assertThat(read(load(dump), List.of("SELECT * FROM t")))
        .containsExactly("Double Infinity|String é Infinity;", "Double -Infinity|Double Infinity");
    refuses(dump + "INSERT INTO t VALUES (Infinity, NaN);", "line 4", "NaN");
    refuses(dump + "INSERT INTO t SELECT Infinity, 1;", "line 4", "Infinity");
  }

  @Test
  void widestTableIsDumpedWithItsRowids() throws Exception {
    String columns =
        IntStream.range(0, limits.columns()).mapToObj(at -> "c" + at).collect(joining(","));
    byte[] file =
        load("CREATE TABLE t (" + columns + "); INSERT INTO t (rowid, c1) VALUES (7, 8);");

    assertThat(read(load(convert.dump(file)), List.of("SELECT rowid, c1 FROM t")))
        .containsExactly("Integer 7|Integer 8");
  }

  @Test
  void fileOfMostlyFreePagesLeavesThemBehindAndKeepsItsRowids() throws Exception {
    byte[] file =
        create(
            "CREATE TABLE t (a); INSERT INTO t VALUES (randomblob(500000)), (1);"
                + " DELETE FROM t WHERE rowid = 1;");

    byte[] imported = load(file);

    assertThat(imported).hasSizeLessThan(file.length / 10);
    assertThat(read(imported, List.of("SELECT 'row ' || rowid FROM t")))
        .containsExactly("String row 2");
  }

  private TransferSpace scratch() {
    return new TransferSpace(
        Sqlite.load(), limits, () -> nowNanos += nanosPerClockReading, dir, new FairPool(1L << 30));
  }

  private byte[] load(String dump) throws IOException {
    return load(dump.getBytes(UTF_8));
  }

  private byte[] load(byte[] upload) throws IOException {
    return convert.load(upload);
  }

  private byte[] create(String script) throws IOException, SQLException {
    Path file = Files.createTempFile(dir, "made", ".db");
    try (Connection connection =
            DriverManager.getConnection("jdbc:sqlite:" + file + "?limit_sql_length=9999999");
        Statement statement = connection.createStatement()) {
      statement.executeUpdate(script);
    }
    return Files.readAllBytes(file);
  }

  /** The rows of each query, with the type of each value. */
  private List<String> read(byte[] database, List<String> queries)
      throws IOException, SQLException {
    Path file = Files.write(Files.createTempFile(dir, "read", ".db"), database);
    List<String> rows = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + file)) {
      for (String query : queries) {
        ResultSet results = connection.createStatement().executeQuery(query);
        while (results.next()) {
          List<String> row = new ArrayList<>();
          for (int column = 1; column <= results.getMetaData().getColumnCount(); column++) {
            row.add(describe(results.getObject(column)));
          }
          rows.add(String.join("|", row));
        }
      }
    }
    return rows;
  }

  private static String describe(Object value) {
    return switch (value) {
      case null -> "NULL";
      case byte[] blob -> "blob " + HexFormat.of().formatHex(blob);
      case String text when text.length() > 1000 -> "text with the hash " + text.hashCode();
      default -> value.getClass().getSimpleName() + " " + value;
    };
  }

  @Test
  void aStringThatNamesAnIndexedColumnMakesNoDuplicates() throws IOException {
    byte[] file =
        convert.load(
            """
            CREATE TABLE t (a, n CHECK (n > 0));
            CREATE UNIQUE INDEX i ON t ('a');
            PRAGMA ignore_check_constraints = ON;
            INSERT INTO t VALUES (1, 0), (2, 1);
            """
                .getBytes(UTF_8));

    assertThat(new String(convert.dump(file), UTF_8)).contains("CREATE UNIQUE INDEX i");
  }
}
