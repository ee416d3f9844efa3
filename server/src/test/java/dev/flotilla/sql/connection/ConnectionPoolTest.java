package dev.flotilla.sql.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sql.MemoryDatabase;
import dev.flotilla.sql.Requests;
import dev.flotilla.sql.Run;
import dev.flotilla.sql.SessionFixture;
import dev.flotilla.sql.pipeline.Session.Progress;
import dev.flotilla.sql.pipeline.Sessions;
import dev.flotilla.sql.resource.NeedsWorker;
import dev.flotilla.sqlite.Sqlite;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectionPoolTest extends SessionFixture {
  /** Makes a database whose one row is {@code value}, and reads it on a stream of its own. */
  private Client newDatabase(long account, String columns, int value) {
    database = new MemoryDatabase();
    database.account = account;
    Client client =
        connect("CREATE TABLE t (%s); INSERT INTO t (a) VALUES (%d)".formatted(columns, value));
    client.session.reset();
    assertRow(client, value);
    return client;
  }

  private static void assertRow(Client client, int value) {
    assertThat(client.query("SELECT a FROM t")).isEqualTo("" + value);
    client.session.reset();
  }

  @Test
  void databasesShareAConnectionOnlyWithinAnAccountAndASchema() {
    newDatabase(1, "a", 0);
    newDatabase(1, "a", 0);
    long bytes = sessions.idleBytes();
    for (int value = 1; value < 50; value++) {
      newDatabase(1, "a", value);
    }
    assertThat(sessions.idleBytes()).isLessThan(bytes + (20 << 10));

    bytes = sessions.idleBytes();
    newDatabase(2, "a", 1);
    assertThat(sessions.idleBytes()).isGreaterThan(bytes + (10 << 10));
    newDatabase(1, "b, a", 2);
  }

  @ParameterizedTest
  @CsvSource({
    "PRAGMA module_list, generate_series",
    "SELECT group_concat(name) FROM pragma_module_list, fts5",
    "PRAGMA main.function_list, md5",
    "SELECT group_concat(name || typeof(narg)) FROM pragma_function_list(), sha1integer",
    "PRAGMA collation_list, NOCASE",
    "SELECT * FROM PRAGMA_Collation_List, RTRIM"
  })
  void aListingShowsNothingOfTheStreamsThatHadTheConnectionBefore(String listing, String entry) {
    String ofNew = newDatabase(2, "a", 0).query(listing);
    Client earlier = newDatabase(1, "a", 1);
    Client later = newDatabase(1, "a", 2);
    earlier.run(
        "SELECT sha1(value), md5(value) FROM json_each('[1]'), jsonb_tree('[]') USING (value)",
        "SELECT * FROM generate_series(1, 2), pragma_page_size",
        "SELECT * FROM pragma_table_list WHERE 0");
    earlier.session.reset();
    long opens = sessions.opens();

    assertThat(later.query(listing)).contains(entry).isEqualTo(ofNew);
    assertThat(sessions.opens()).isEqualTo(opens);
  }

  @Test
  void poolStaysWithinItsBound() {
    sessions = new Sessions(Sqlite.load(), limits, () -> 0, tempDir, 500_000);
    List<Client> clients = new ArrayList<>();
    for (int value = 0; value < 100; value++) {
      clients.add(newDatabase(1, "a, b" + value, value));
    }
    for (int value = 0; value < 100; value++) {
      assertRow(clients.get(value), value);
      assertThat(sessions.idleBytes()).isBetween(300_000L, 500_000L);
    }
  }

  /** Gives readers of that many databases with different schemas, in a pool for about ten. */
  private List<Client> overfill(int databases, IntUnaryOperator account) {
    sessions = new Sessions(Sqlite.load(), limits, () -> 0, tempDir, 500_000);
    return IntStream.range(0, databases)
        .mapToObj(value -> newDatabase(account.applyAsInt(value), "b" + value + ", a", value))
        .toList();
  }

  private long opensToRead(List<Client> clients) {
    long before = sessions.opens();
    for (int value = 0; value < clients.size(); value++) {
      assertRow(clients.get(value), value);
    }
    return sessions.opens() - before;
  }

  @Test
  void aFullPoolOpensNoConnectionForAnotherSchemaOfTheAccount() {
    List<Client> clients = overfill(100, _ -> 1);
    long loads = sessions.schemaLoads();
    assertThat(opensToRead(clients)).isZero();
    assertThat(sessions.schemaLoads() - loads).isGreaterThan(85);
  }

  @Test
  void schemasThatAreSeldomUsedDisplaceNoOther() {
    List<Client> seldom = overfill(100, _ -> 1);
    Client often = newDatabase(1, "a", 7);
    assertRow(often, 7);
    opensToRead(seldom);
    long loads = sessions.schemaLoads();
    assertRow(often, 7);
    assertThat(sessions.schemaLoads()).isEqualTo(loads);
  }

  @Test
  void noAccountTakesOverTheConnectionOfAnother() {
    assertThat(opensToRead(overfill(100, value -> value))).isEqualTo(100);
  }

  @Test
  void aFullPoolMakesRoomForTheSchemasOfAnotherAccount() {
    overfill(100, _ -> 1);
    List<Client> clients =
        IntStream.range(0, 5).mapToObj(value -> newDatabase(2, "a, b" + value, value)).toList();
    for (int round = 0; round < 5; round++) {
      opensToRead(clients);
    }
    long loads = sessions.schemaLoads();
    assertThat(opensToRead(clients)).isZero();
    assertThat(sessions.schemaLoads()).isEqualTo(loads);
  }

  @Test
  void aTurnThatMissesAPageOfTheSchemaKeepsItsConnection() {
    Client client = newDatabase(1, "a", 7);
    sessions.closeIdle();
    long opens = sessions.opens();
    database.beforeRead =
        () -> {
          throw NeedsWorker.INSTANCE;
        };
    client.start(Requests.execute("SELECT a FROM t"));
    assertThat(client.session.advance(/* brief= */ true)).isEqualTo(Progress.NEEDS_WORKER);
    client.session.reset();

    database.beforeRead = () -> {};
    assertRow(client, 7);
    assertThat(sessions.opens() - opens).isOne();
  }

  @Test
  void schemaOfManyPagesWithLongRowsIsToldApartByItsLastByte() {
    String padding = "/* " + "x".repeat(9000) + " */";
    for (int value = 1; value <= 3; value++) {
      database = new MemoryDatabase();
      StringBuilder schema = new StringBuilder();
      for (int view = 0; view < 40; view++) {
        schema.append(
            "CREATE VIEW v%d AS SELECT %s %d;".formatted(view, padding, view == 20 ? value : 0));
      }
      Client client = connect(schema.toString());
      client.session.reset();
      assertThat(client.query("SELECT * FROM v20")).isEqualTo("" + value);
      client.session.reset();
    }
  }

  @Test
  void fullTextSettingThatWasRolledBackIsForgotten() {
    String rank = "INSERT INTO f (f, rank) VALUES ('rank', 'bm25(%s)')";
    Client client =
        connect(
            "CREATE VIRTUAL TABLE f USING fts5 (a, b); INSERT INTO f VALUES ('x', 'y'), ('y', 'x');"
                + rank.formatted("9, 1"));
    client.session.reset();
    client.run("BEGIN", rank.formatted("1, 9"));
    client.session.reset();
    assertThat(client.query("SELECT rowid FROM f('x') ORDER BY rank LIMIT 1")).isEqualTo("1");
  }

  @Test
  void writeThatWaitedThroughAMigrationLeavesNoNewSchemaUnderTheOldOne() {
    String schema =
        "CREATE TABLE t (a); CREATE VIEW v AS WITH r(x) AS (VALUES (1)) SELECT * FROM r";
    Client holder = connect(schema);
    holder.run(
        "BEGIN", "DROP VIEW v", "CREATE VIEW v AS WITH r(x) AS (VALUES (2)) SELECT * FROM r");
    Client waiter = connect();
    Run waiting = waiter.start(Requests.execute("INSERT INTO t VALUES (1)"));
    assertThat(waiting.advance()).isFalse();
    holder.run("COMMIT");
    assertThat(waiting.advance()).isTrue();
    waiter.session.reset();

    database = new MemoryDatabase();
    Client twin = connect(schema);
    twin.session.reset();
    assertThat(twin.query("SELECT * FROM v")).isEqualTo("1");
  }

  @Test
  void integrityCheckSeesNoIndexThatAFullTextTableRemembers() {
    Client writer = connect("CREATE TABLE t (a); CREATE VIRTUAL TABLE f USING fts5 (a)");
    String search = "SELECT count(*) FROM f('x')";
    String insert = "INSERT INTO f VALUES ('x')";
    Client client = connect();
    for (String check : List.of("PRAGMA integrity_check", "SELECT * FROM pragma_quick_check")) {
      for (String meanwhile : List.of("", "", "end", "BEGIN; INSERT INTO t VALUES (1)")) {
        client.run(search);
        writer.run(insert);
        if (meanwhile.equals("end")) {
          client.session.reset();
        } else {
          client.send(Requests.sequence(meanwhile));
        }
        assertThat(client.query(check)).as(meanwhile).isEqualTo("ok");
      }
      String found = client.query(search);
      client.run("SAVEPOINT s", insert, check, search, "ROLLBACK TO s");
      assertThat(client.query(search)).isEqualTo(found);
      client.run(insert, check, insert, "COMMIT");
      assertThat(connect().query(check)).isEqualTo("ok");
    }
    assertThat(client.query(search)).isEqualTo("12");
  }

  @Test
  void checkInATransactionHidesNoRowsFromTheCount() {
    for (String between : List.of("SELECT 1", "PRAGMA integrity_check")) {
      database = new MemoryDatabase();
      Client client = connect("CREATE VIRTUAL TABLE f USING fts5 (a)");
      long before = Long.parseLong(client.query("SELECT total_changes()"));
      client.run("BEGIN", "INSERT INTO f VALUES ('x')", between, "COMMIT");
      assertThat(database.commits)
          .containsExactly(Long.parseLong(client.query("SELECT total_changes()")) - before);
    }
  }
}
