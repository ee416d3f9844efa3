package dev.flotilla.sql.alter;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import dev.flotilla.sql.MemoryDatabase;
import dev.flotilla.sql.NeedsLongReals;
import dev.flotilla.sql.Requests;
import dev.flotilla.sql.Run;
import dev.flotilla.sql.SessionFixture;
import dev.flotilla.sql.connection.Backing;
import dev.flotilla.sqlite.Sqlite;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A database that SQLite 3.40 has written; {@code stored/sqlite-3.40.sql} says what is in it. */
class IndexUpgradeTest extends SessionFixture {
  private static final String BY_EXPRESSION =
      "SELECT count(*) FROM prices INDEXED BY by_text WHERE x || '' = (0.1 + 0.2) || ''";
  private static final String DEAR =
      "SELECT name FROM item INDEXED BY dear WHERE round(price, 2) > 2.67";

  @BeforeEach
  void load() throws IOException {
    load("sqlite-3.40.db", 3_040_001);
  }

  private void load(String name, int writer) throws IOException {
    byte[] file = Resources.toByteArray(Resources.getResource("stored/" + name));
    ByteBuffer.wrap(file).putInt(96, Math.min(writer, Sqlite.load().versionNumber()));
    database = new MemoryDatabase();
    database.load(file);
  }

  @Test
  void indexesFindTheirRowsEvenForReaderWhoMayNotWrite() {
    database.overLimit = true;
    database.writesBlocked = true;
    Client reader = connect();
    reader.readOnly = true;

    assertThat(reader.query(BY_EXPRESSION)).isEqualTo("1");
    assertThat(reader.query("SELECT count(*) FROM \"odd ' names\" WHERE label = (0.1 + 0.2) || ''"))
        .isEqualTo("1");
    assertThat(reader.query("PRAGMA integrity_check")).isEqualTo("ok");
    assertThat(reader.error("DELETE FROM prices")).startsWith("SQLITE_READONLY");
  }

  /** Release 0.2.0 has stamped such a database with its own SQLite's version. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @NeedsLongReals
  void whatTheIntegrityCheckMissesIsRebuiltToo(boolean stamped) throws IOException {
    load("sqlite-3.40-more.db", stamped ? Sqlite.load().versionNumber() : 3_040_001);
    Client client = connect();

    assertThat(client.query("SELECT name FROM item INDEXED BY dear WHERE round(price, 2) > 2.67"))
        .isEqualTo("pad");
    for (String table : List.of("own", "old")) {
      assertThat(
              client.query(
                  "SELECT rowid FROM %s WHERE %<s MATCH '30000000000000003 OR 3000000000000003'"
                      .formatted(table)))
          .as(table)
          .isEqualTo("1");
    }
    assertThat(client.query("SELECT count(*) FROM some('other')")).isEqualTo("0");
    assertThat(client.query("SELECT docid FROM bare WHERE bare MATCH 'kept'")).isEqualTo("1");
    assertThat(client.query("SELECT rowid FROM external('prepared')")).isEqualTo("1");
    assertThat(client.query("SELECT c, words FROM referring JOIN referred ON c = code, searched"))
        .isEqualTo("3.3|3.3");
    client.run("UPDATE stock SET count = 4");
    assertThat(client.query("PRAGMA integrity_check(stock)")).isEqualTo("ok");
    client.run("CREATE TABLE later (x)");
    connect().run("SELECT 1");
    assertThat(database.commits).containsExactly(Backing.UPKEEP, 5L, 0L);
  }

  @Test
  void whatCannotBeReadOrComputedIsLeftAlone() throws IOException {
    load("sqlite-3.40-odd.db", 3_040_001);
    Client client = connect();

    assertThat(client.query("SELECT rowid FROM short('prepared')")).isEqualTo("1");
    assertThat(client.query("SELECT a FROM typed INDEXED BY by_b WHERE b = 2")).isEqualTo("2");
    assertThat(client.query("SELECT count(*) FROM docs")).isEqualTo("2");
    client.run("DROP TABLE papers", "DROP INDEX by_b", "DELETE FROM typed WHERE a = 'x'");
    assertThat(client.query("SELECT a, b FROM typed")).isEqualTo("2|2");
  }

  @Test
  void fullTextTableWithoutItsTokenizerIsLeftAlone() throws IOException {
    byte[] file = Resources.toByteArray(Resources.getResource("stored/sqlite-3.40-odd.db"));
    String changed = new String(file, ISO_8859_1).replace("(x, cont = sums)", "(x,tokenize=icu)");
    database = new MemoryDatabase();
    database.load(changed.getBytes(ISO_8859_1));

    assertThat(connect().query("SELECT count(*) FROM sums")).isEqualTo("1");
    assertThat(connect().error("SELECT * FROM short('a')")).contains("tokenizer");
  }

  @Test
  void onlyARowWhoseNewValueIsTakenKeepsItsOldOne() throws IOException {
    load("sqlite-3.40-odd.db", 3_040_001);
    Client client = connect();

    assertThat(client.query("SELECT count(*) FROM shifted WHERE cents = round(x, 2)"))
        .isEqualTo("2");
    for (String table : List.of("merged", "merged_too")) {
      assertThat(client.query("SELECT x, cents FROM " + table + " WHERE cents != round(x, 2)"))
          .isEqualTo("2.675|2.68");
      assertThat(client.query("PRAGMA integrity_check(" + table + ")")).isEqualTo("ok");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3_040_001, 3_054_001})
  void indexBesideAMistypedVirtualColumnMissesNoSoundRow(int writer) throws IOException {
    load("sqlite-3.40-misfit.db", writer);
    Client client = connect();

    assertThat(client.query("SELECT id FROM t INDEXED BY by_label WHERE label = (1.0 / 3) || ''"))
        .isEqualTo("1");
    client.run("DELETE FROM t WHERE id = 1");
    assertThat(client.query("SELECT id FROM t WHERE label > ''")).isEqualTo("2");
    assertThat(client.error("INSERT INTO t VALUES (3, '3', 'x')")).contains("t.price");
  }

  @ParameterizedTest
  @ValueSource(ints = {3_040_001, 3_054_001})
  void uniqueIndexThatNoLongerHoldsStopsWritesUntilItIsMended(int writer) throws IOException {
    load("sqlite-3.40-unique.db", writer);
    Client client = connect();

    assertThat(client.query("SELECT count(*) FROM item WHERE round(price, 2) = 2.67"))
        .isEqualTo("2");
    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
    assertThat(client.error("UPDATE OR IGNORE item SET price = 1")).contains("by_cents", "UNIQUE");
    String remedy = client.error("INSERT INTO item VALUES (2.67)").split("transaction: ", 2)[1];
    client.run("DELETE FROM item WHERE price = 2.675");

    connect(remedy.replace("mend the rows;", ""));
    client.run("INSERT INTO item VALUES (3)");
    assertThat(client.error("INSERT INTO item VALUES (3)")).contains("UNIQUE constraint failed");
    assertThat(client.query("SELECT count(*) FROM sqlite_schema")).isEqualTo("2");
  }

  @Test
  @NeedsLongReals
  void noUpdatePartsAnOlderStoredColumnFromItsIndex() throws IOException {
    load("sqlite-3.40-named.db", 3_040_001);
    Client client = connect();

    assertThat(client.error("UPDATE stock SET count = 4")).contains("stock.code");
    client.run(
        "INSERT INTO stock VALUES (0.1 + 0.2, 0), (1, 0)",
        "UPDATE stock SET count = 1 WHERE count = 0",
        "UPDATE stock SET net = 2 WHERE net = 1");
    assertThat(client.query("PRAGMA integrity_check(stock)")).isEqualTo("ok");

    client.runAfterRemedy("UPDATE stock SET count = 4");
    assertThat(client.query("PRAGMA integrity_check(stock)")).isEqualTo("ok");
  }

  @ParameterizedTest
  @ValueSource(ints = {3_040_001, 3_054_001})
  @NeedsLongReals
  void anOlderStoredColumnCanBeIndexedLater(int writer) throws IOException {
    load("sqlite-3.40-unindexed.db", writer);
    Client client = connect();

    assertThat(client.query("SELECT label FROM free")).isEqualTo("3.3");
    client.run("CREATE INDEX by_label ON free (label)");
    assertThat(client.error("UPDATE free SET count = 4")).contains("an older SQLite");
    client.run("UPDATE named SET count = 4");

    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
  }

  @ParameterizedTest
  @ValueSource(ints = {3_040_001, 3_054_001})
  void noStoredColumnGetsAValueThatBreaksACheck(int writer) throws IOException {
    load("sqlite-3.40-resting.db", writer);
    Client client = connect();

    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
    assertThat(client.query("SELECT count(*) FROM keyed WHERE due = round(price, 2)"))
        .isEqualTo("1");
    assertThat(client.error("UPDATE keyed SET note = 'a'")).contains("an older SQLite");
  }

  @ParameterizedTest
  @ValueSource(ints = {3_040_001, 3_054_001})
  void aStoredColumnThatIsCopiedThroughAViewOrAStarKeepsItsValue(int writer) throws IOException {
    load("sqlite-3.40-resting.db", writer);
    Client client = connect();

    assertThat(client.query("SELECT body FROM search('68')")).isEqualTo("tea 2.68");
    client.run("INSERT INTO search (search, rank) VALUES ('integrity-check', 1)");
    assertThat(client.query("SELECT rounded = b FROM source, mirror")).isEqualTo("1");
    assertThat(client.query("SELECT cents FROM free")).isEqualTo("2.67");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE INDEX later ON named (code)",
        "CREATE UNIQUE INDEX IF NOT EXISTS main.later ON NAMED (lower(\"CODE\"))",
        "CREATE INDEX later ON named (net) WHERE code = '3.3'",
        "BEGIN; ALTER TABLE named ADD COLUMN v AS (code); CREATE INDEX later ON named (v); COMMIT"
      })
  @NeedsLongReals
  void anIndexMadeLaterOnAColumnThatKeptItsOldValueIsProtected(String sql) throws IOException {
    load("sqlite-3.40-unindexed.db", 3_040_001);
    Client client = sql.contains(";") ? connect(sql) : connect();
    if (!sql.contains(";")) {
      client.run(sql);
    }

    assertThat(client.error("UPDATE named SET count = 4")).contains("named.code");
    assertThat(client.query("PRAGMA integrity_check(named)")).isEqualTo("ok");

    client.runAfterRemedy("UPDATE named SET count = 4");
    assertThat(client.query("PRAGMA integrity_check(named)")).isEqualTo("ok");
  }

  @Test
  void noOtherIndexBringsARefusal() throws IOException {
    load("sqlite-3.40-unindexed.db", 3_040_001);
    Client client =
        connect(
            """
            CREATE TABLE sound (x, a REAL AS (x) STORED, b TEXT AS (x) STORED, c INT AS (x) STORED,
              d AS (x) STORED, e AS (a || b || c || d) STORED);
            INSERT INTO sound VALUES (9007199254740993), ('9007199254740993'), (3 * 1.1), ('2.0'),
              (2.0), (1e300), (NULL), (x'00'), ('a');
            """);

    client.run("CREATE INDEX by_e ON sound (e)", "CREATE INDEX by_net ON named (net + 1)");
    client.run("BEGIN", "CREATE INDEX undone ON named (code)", "ROLLBACK");
    client.run("BEGIN", "INSERT INTO named (net) VALUES (1), (1)");
    assertThat(client.error("CREATE UNIQUE INDEX failed ON named (code)")).contains("UNIQUE");
    client.run("COMMIT", "UPDATE named SET count = 4");

    assertThat(client.query("SELECT count(*) FROM named")).isEqualTo("3");
    assertThat(client.query("SELECT name FROM sqlite_schema WHERE name LIKE 'flotilla%'"))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {3_040_001, 3_054_001})
  void withNoIndexOnlyAnUpdateThatWouldBreakSomethingIsRefused(int writer) throws IOException {
    load("sqlite-3.40-drifting.db", writer);
    Client client = connect();

    for (String table : List.of("checked", "child", "missed")) {
      assertThat(client.error("UPDATE " + table + " SET note = 1")).contains("an older SQLite");
    }
    assertThat(client.query("SELECT due FROM beside")).isEqualTo("2.68");
    client.run("UPDATE followed SET note = 1", "UPDATE beside SET note = 1");
    client.run("UPDATE checked SET note = 1 WHERE price = 3", "UPDATE missed SET price = 4");

    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
    for (String table : List.of("search", "missed_search", "titles")) {
      client.run("INSERT INTO %s (%<s, rank) VALUES ('integrity-check', 1)".formatted(table));
    }
  }

  @Test
  void aDatabaseWithNoIndexOpensHoweverLittleTimeThereIsForItsStoredColumns() throws IOException {
    for (int readings = 100; readings < 2_000; readings += 1 + readings / 20) {
      load("sqlite-3.40-long.db", 3_040_001);
      nanosPerClockReading = REQUEST_NANOS / readings;
      Client client = connect();

      assertThat(client.query("SELECT due FROM t WHERE rowid = 3001")).isEqualTo("2.68");
    }
    assertThat(connect().error("UPDATE t SET note = 1")).contains("an older SQLite");
  }

  @Test
  void aDatabaseWithNoIndexOpensEvenIfNothingCanBeCommitted() throws IOException {
    load("sqlite-3.40-long.db", 3_040_001);
    limitTransactionsTo(1);

    assertThat(connect().query("SELECT count(*) FROM t")).isEqualTo("3001");
    assertThat(database.commits).isEmpty();
  }

  @Test
  void alterColumnChangesNoOlderStoredValueThatHasACopy() throws IOException {
    load("sqlite-3.40-drifting.db", 3_040_001);
    Client client = connect();
    String alter = "ALTER TABLE Followed ALTER COLUMN price TO price real";

    assertThat(client.error(alter)).contains("an older SQLite", "run UPDATE \"followed\"");
    assertThat(client.query("SELECT label FROM search('68')")).isEqualTo("a 2.68");
    assertThat(client.error("ALTER TABLE missed ALTER COLUMN price TO price real"))
        .contains("run UPDATE \"missed\" SET \"price\" = \"price\"");

    client.run("UPDATE followed SET price = price", alter);
    client.run("INSERT INTO search (search, rank) VALUES ('integrity-check', 1)");
    assertThat(client.query("SELECT typeof(price), label FROM followed")).isEqualTo("real|a 2.67");
  }

  @Test
  void aMigrationsCopyOfAnOlderStoredColumnIsProtectedAndSoIsItsSource() throws IOException {
    load("sqlite-3.40-drifting.db", 3_040_001);
    Client client =
        connect(
            """
            CREATE INDEX by_due ON beside (due);
            ALTER TABLE beside RENAME TO earlier;
            CREATE TABLE beside (id INTEGER PRIMARY KEY, note, price, title,
              due AS (round(price, 2)) STORED);
            CREATE INDEX by_due_too ON beside (due);
            INSERT INTO beside SELECT * FROM earlier;
            """);

    for (String table : List.of("beside", "earlier")) {
      client.runAfterRemedy("UPDATE " + table + " SET note = 4");
    }
    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "REAL", "TEXT", "INT", "NUMERIC"})
  void noRowThatIsUpToDateIsRefused(String type) throws IOException {
    load("sqlite-3.40-unindexed.db", 3_040_001);
    for (String input : List.of("", "REAL", "TEXT", "INT")) {
      Client client =
          connect(
              """
              CREATE TABLE sound (x %s, count, v AS (x), s %s AS (v) STORED);
              CREATE INDEX by_s ON sound (s);
              INSERT INTO sound (x) VALUES (9007199254740993), ('9007199254740993'), (3 * 1.1),
                ('2.0'), (2.0), (2), (1e300), (NULL), (x'00'), ('a');
              """
                  .formatted(input, type));

      client.run("UPDATE sound SET count = 4", "DROP TABLE sound");
    }
  }

  @Test
  @NeedsLongReals
  void aScriptsIndexBesideStoredColumnsWaitsForTheLockAndRunsOnce() throws IOException {
    load("sqlite-3.40-unindexed.db", 3_040_001);
    Client other = connect();
    other.run("BEGIN", "INSERT INTO free (net) VALUES (1)");
    Client client = connect();
    Run run =
        client.start(
            Requests.sequence(
                "BEGIN; CREATE INDEX later ON named (code); DELETE FROM free WHERE net = 1; END"));

    assertThat(run.advance()).isFalse();
    assertThat(run.advance()).isFalse();
    other.run("COMMIT");
    assertThat(run.advance()).isTrue();
    run.release();

    assertThat(run.results().getFirst().getError().getMessage()).isEmpty();
    assertThat(client.query("SELECT count(*) FROM free")).isEqualTo("1");
    assertThat(client.error("UPDATE named SET count = 4")).contains("an older SQLite");
  }

  @Test
  @NeedsLongReals
  void noTriggerOfTheAppsLetsAHarmfulUpdatePass() throws IOException {
    load("sqlite-3.40-unindexed.db", 3_040_001);
    Client client = connect();
    client.run("CREATE TRIGGER quiet AFTER UPDATE ON chained BEGIN SELECT RAISE(IGNORE); END");

    assertThat(client.error("UPDATE chained SET count = 4")).contains("an older SQLite");
    client.run("UPDATE chained SET count = 4 WHERE net = 0", "UPDATE chained SET net = net + 10");
    client.run("UPDATE chained SET count = 3");
    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
  }

  @Test
  void noUpdateGivesARowAStoredValueThatIsTaken() throws IOException {
    load("sqlite-3.40-odd.db", 3_040_001);
    Client client = connect();

    assertThat(client.error("UPDATE merged_too SET other = 1")).contains("an older SQLite");
    client.run("UPDATE merged_too SET x = 9 WHERE x = 2.675", "UPDATE merged_too SET other = 1");
    assertThat(client.query("PRAGMA integrity_check(merged_too)")).isEqualTo("ok");
  }

  @Test
  @NeedsLongReals
  void fullTextIndexesOfTheAppsTextChangeOnlyInTheirSpelling() throws IOException {
    load("sqlite-3.40-search.db", 3_040_001);
    Client client = connect();
    String found = "SELECT group_concat(rowid) || '' FROM %s WHERE %<s MATCH '%s'";

    for (String table : List.of("whole", "brief", "old", "signs")) {
      assertThat(client.query(found.formatted(table, "3000000000000003")))
          .as(table)
          .isEqualTo("1,2,3");
      client.run(
          table.equals("old")
              ? "INSERT INTO old (old) VALUES ('integrity-check')"
              : "INSERT INTO %s (%<s, rank) VALUES ('integrity-check', 1)".formatted(table));
    }
    assertThat(client.query(found.formatted("some", "3000000000000003"))).isEqualTo("1");
    assertThat(client.query(found.formatted("some", "pen OR draft OR prepared"))).isEqualTo("1,3");
    assertThat(client.query(found.formatted("old_some", "pen OR draft"))).isEqualTo("1");
    assertThat(client.query("SELECT count(*) FROM sqlite_schema WHERE name LIKE 'flotilla%'"))
        .isEqualTo("0");
    assertThat(client.query("SELECT (3 * 1.1) || ''")).isEqualTo("3.3000000000000003");
    assertThat(client.query("PRAGMA integrity_check(some)")).isEqualTo("ok");
  }

  @ParameterizedTest
  @ValueSource(ints = {3_040_001, 3_054_001})
  @NeedsLongReals
  void aRebuiltFts4IndexOutlastsALaterStepThatIsUndone(int writer) throws IOException {
    load("sqlite-3.40-texts.db", writer);

    assertThat(connect().query("SELECT count(*) FROM own WHERE own MATCH '7999* OR 2'"))
        .isEqualTo("6");
  }

  @Test
  @NeedsLongReals
  void anOlderFts4IndexOfSomeRowsFindsARealAsItIsNowSpelled() throws IOException {
    load("sqlite-3.40-search.db", 3_040_001);

    assertThat(
            connect().query("SELECT docid FROM old_some WHERE old_some MATCH '3000000000000003'"))
        .isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(ints = {3_040_001, 3_054_001})
  @NeedsLongReals
  void onlyRowsThatHoldTheirOldTextAreSpelledAnewWhereverItComesFrom(int writer)
      throws IOException {
    load("sqlite-3.40-texts.db", writer);
    Client client = connect();
    String found = "SELECT group_concat(rowid ORDER BY +rowid) || '' FROM %s WHERE %<s MATCH '%s'";

    for (String table : List.of("mixed", "stemmed", "viewed4", "viewed5")) {
      assertThat(client.query(found.formatted(table, "79999999999999993")))
          .as(table)
          .isEqualTo("1,6");
      assertThat(client.query(found.formatted(table, "8"))).as(table).isEqualTo("3,4");
      assertThat(client.query(found.formatted(table, "pens OR draft OR own OR more OR pad")))
          .as(table)
          .isEqualTo("1,3,4,5");
    }
    assertThat(client.query("SELECT total_changes(), last_insert_rowid()")).isEqualTo("0|0");
    assertThat(client.error(found.formatted("uncounted", "8"))).contains("fill it again");
    client.run("INSERT INTO uncounted (uncounted) VALUES ('rebuild')");
    assertThat(client.query(found.formatted("uncounted", "7999*"))).isEqualTo("1,2,3,4,6");
    assertThat(client.query(found.formatted("mixed", "79*"))).isEqualTo("1,6");
    for (String table : List.of("virtual4", "virtual5")) {
      assertThat(client.query(found.formatted(table, "79999999999999993")))
          .as(table)
          .isEqualTo("1,2,3,4,6");
      assertThat(client.query("PRAGMA integrity_check(" + table + ")")).isEqualTo("ok");
    }
    client.run("INSERT INTO virtual5 (virtual5, rank) VALUES ('integrity-check', 1)");
    assertThat(client.query("SELECT count(*) FROM sqlite_schema WHERE name LIKE 'flotilla%'"))
        .isEqualTo("0");
  }

  @ParameterizedTest
  @ValueSource(ints = {3_040_001, 3_054_001})
  @NeedsLongReals
  void oldWordsGoAndAMalformedIndexIsLeftToTheApp(int writer) throws IOException {
    load("sqlite-3.40-words.db", writer);
    Client client = connect();

    for (String table : List.of("plain", "threes")) {
      client.run("INSERT INTO %s (%<s, rank) VALUES ('integrity-check', 1)".formatted(table));
    }
    assertThat(client.query("SELECT count(*) FROM plain('8')")).isEqualTo("0");
    assertThat(client.query("SELECT rowid FROM threes('7999')")).isEqualTo("1");
    assertThat(client.query("SELECT rowid FROM late('8')")).isEqualTo("1");
    assertThat(client.query("SELECT count(*) FROM sqlite_schema WHERE name LIKE 'flotilla%'"))
        .isEqualTo("0");
  }

  @ParameterizedTest
  @ValueSource(ints = {3_040_001, 3_054_001})
  @NeedsLongReals
  void respellingThatTakesTooLongIsUndoneAndTheRestIsDone(int writer) throws IOException {
    load("sqlite-3.40-endless.db", writer);
    nanosPerClockReading = REQUEST_NANOS / 20_000;

    assertThat(connect().query("PRAGMA integrity_check(item)")).isEqualTo("ok");
    assertThat(connect().query("SELECT rowid FROM first('79999999999999993')")).isEqualTo("1");
    assertThat(database.commits).containsOnly(Backing.UPKEEP);
  }

  @Test
  @NeedsLongReals
  void respellingThatWritesTooMuchIsUndoneAndTheRestIsDone() throws IOException {
    load("sqlite-3.40-words.db", 3_040_001);
    limitTransactionsTo(16_384);

    assertThat(connect().query("PRAGMA integrity_check(item)")).isEqualTo("ok");
    assertThat(connect().error("SELECT rowid FROM plain('8')"))
        .contains("full-text index plain", "VALUES ('rebuild')");
    assertThat(database.commits).containsOnly(Backing.UPKEEP);
  }

  @Test
  void databaseThatWasInUseOpensEvenIfThereIsNoTimeForIt() throws IOException {
    load("sqlite-3.40-more.db", Sqlite.load().versionNumber());
    nanosPerClockReading = REQUEST_NANOS / 150;

    assertThat(connect().query("SELECT count(*) FROM item")).isEqualTo("3");

    assertThat(database.commits).containsExactly(Backing.UPKEEP);
    nanosPerClockReading = 0;
    assertThat(connect().query("SELECT label FROM stock WHERE net = 3")).isEqualTo("3.3 EUR");
  }

  @Test
  void databaseThatWasInUseOpensEvenIfNothingCanBeCommitted() throws IOException {
    load("sqlite-3.40-more.db", Sqlite.load().versionNumber());
    limitTransactionsTo(1);

    assertThat(connect().query("SELECT count(*) FROM item")).isEqualTo("3");
    assertThat(database.commits).isEmpty();
  }

  @Test
  void happensOnceAndIsNoWriteOfTheTenant() {
    assertThat(connect().query("SELECT total_changes(), count(*) FROM sqlite_schema"))
        .isEqualTo("0|8");
    connect().run("DELETE FROM \"7\"");

    assertThat(database.commits).containsExactly(Backing.UPKEEP, 1L);
  }

  @Test
  void waitsForTheWriteLock() {
    Backing other = database.newBacking();
    other.beginRead();
    other.beginWrite();
    Run run = connect().start(Requests.execute(BY_EXPRESSION));
    assertThat(run.advance()).isFalse();

    other.endWrite();
    other.endRead();

    assertThat(run.advance()).isTrue();
    assertThat(Requests.text(run.results().getFirst().getOk().getExecute().getResult()))
        .isEqualTo("1");
  }

  @Test
  void aStreamThatWaitedDoesNotDoItAgain() {
    Backing other = database.newBacking();
    other.beginRead();
    other.beginWrite();
    Run run = connect().start(Requests.execute(BY_EXPRESSION));
    assertThat(run.advance()).isFalse();
    other.endWrite();
    other.endRead();

    connect().run("SELECT 1");

    assertThat(run.advance()).isTrue();
    assertThat(database.commits).containsExactly(Backing.UPKEEP);
  }

  @Test
  void noStatementUsesAnIndexUntilItHasBeenRebuilt() throws IOException {
    int refusals = 0;
    for (int readings = 10; readings < 2_000; readings += 1 + readings / 20) {
      load("sqlite-3.40-more.db", 3_040_001);
      Client client = connect();
      nanosPerClockReading = REQUEST_NANOS / readings;
      for (int request = 0; request < 3; request++) {
        var result = client.send(Requests.execute(DEAR));
        if (result.hasError()) {
          refusals++;
          assertThat(result.getError().getMessage()).containsAnyOf("out of time", "index dear");
        } else {
          assertThat(Requests.text(result.getOk().getExecute().getResult())).isEqualTo("pad");
        }
        assertThat(database.isIdle()).isTrue();
      }
      nanosPerClockReading = 0;
      nowNanos += REQUEST_NANOS;
      // At some speeds of the clock, the index outlasts a request and is left to its owner.
      if (client.send(Requests.execute(DEAR)).getError().getMessage().contains("Run REINDEX")) {
        client.run("REINDEX dear");
      }
      assertThat(client.query(DEAR)).as("after %s readings", readings).isEqualTo("pad");
      client.session.close();
    }
    assertThat(refusals).isPositive();
  }
}
