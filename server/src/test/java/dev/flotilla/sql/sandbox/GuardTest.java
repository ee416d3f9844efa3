package dev.flotilla.sql.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sql.SessionFixture;
import java.util.List;
import org.junit.jupiter.api.Test;

class GuardTest extends SessionFixture {
  @Test
  void sqlCannotLeaveItsDatabase() {
    Client client = connect("CREATE TABLE t (a)");
    String path = tempDir.resolve("other.db").toString();
    for (String sql :
        List.of(
            "ATTACH '" + path + "' AS other",
            "ATTACH '' AS other",
            "ATTACH ':mem' || 'ory:' AS other",
            "VACUUM INTO '" + path + "'",
            "SELECT load_extension('" + path + "')",
            "SELECT FTS3_TOKENIZER('simple')",
            "PRAGMA writable_schema = ON",
            "PRAGMA schema_version = 9",
            "PRAGMA hard_heap_limit = 1",
            "PRAGMA Soft_Heap_Limit = 1",
            "SELECT * FROM pragma_hard_heap_limit",
            "PRAGMA temp_store_directory = ''")) {
      assertThat(client.error(sql)).as(sql).startsWith("SQLITE_AUTH");
    }
    assertThat(client.error("SELECT * FROM sqlite_dbpage")).contains("no such table");
    assertThat(client.error("DELETE FROM sqlite_master")).contains("may not be modified");
  }

  @Test
  void habitualPragmasAreHarmless() {
    Client client = connect();
    assertThat(client.query("PRAGMA journal_mode = WAL")).isEqualTo("wal");
    assertThat(client.query("PRAGMA busy_timeout = 5000")).isEqualTo("0");
    client.run(
        "PRAGMA journal_mode = OFF",
        "PRAGMA synchronous = NORMAL",
        "PRAGMA cache_size = -1000000",
        "PRAGMA page_size = 512",
        "PRAGMA locking_mode = EXCLUSIVE",
        "PRAGMA encoding = 'UTF-16'",
        "PRAGMA mmap_size = 268435456",
        "PRAGMA temp_store = MEMORY",
        "PRAGMA wal_checkpoint(TRUNCATE)",
        "PRAGMA no_such_thing = 1",
        "CREATE TABLE t (a)");
    client.run(
        "BEGIN",
        NUMBERS.formatted(3000) + "INSERT INTO t SELECT zeroblob(2000) FROM n",
        "ROLLBACK");
    assertThat(database.isIdle()).isTrue();
    assertThat(client.session.pack()).isNotNull();
    assertThat(
            client.query("SELECT * FROM pragma_page_size, pragma_encoding, pragma_integrity_check"))
        .isEqualTo("4096|UTF-8|ok");
  }

  @Test
  void foreignKeysAreOnUntilAMigrationTurnsThemOff() {
    Client client =
        connect(
            """
            CREATE TABLE parent (id INTEGER PRIMARY KEY);
            CREATE TABLE child (parent REFERENCES parent ON DELETE CASCADE);
            INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1);
            """);
    assertThat(client.error("INSERT INTO child VALUES (2)")).contains("FOREIGN KEY");
    client.run(
        "PRAGMA foreign_keys = OFF", "BEGIN", "CREATE TABLE next (id INTEGER PRIMARY KEY, a)");
    client.run("INSERT INTO next SELECT id, 0 FROM parent", "DROP TABLE parent");
    client.run("ALTER TABLE next RENAME TO parent", "COMMIT", "PRAGMA foreign_keys = ON");
    assertThat(client.query("SELECT * FROM child")).isEqualTo("1");
    client.run("DELETE FROM parent");
    assertThat(client.query("SELECT * FROM child")).isEmpty();
  }

  @Test
  void sqlitesFeaturesWork() {
    connect(
        """
        PRAGMA auto_vacuum = INCREMENTAL;
        CREATE TABLE t (a); CREATE INDEX i ON t (a);
        CREATE VIRTUAL TABLE f USING fts5 (body);
        CREATE VIRTUAL TABLE r USING rtree (id, x0, x1);
        CREATE TRIGGER indexed AFTER INSERT ON t BEGIN INSERT INTO f VALUES (new.a); END;
        INSERT INTO t VALUES ('small boats'), (hex(randomblob(50000)));
        INSERT INTO r VALUES (5, 1, 2);
        DELETE FROM t WHERE rowid = 2;
        PRAGMA incremental_vacuum; PRAGMA user_version = 4; ANALYZE; VACUUM; REINDEX; PRAGMA optimize;
        """);
    Client client = connect();
    assertThat(client.query("SELECT body FROM f('boats')")).isEqualTo("small boats");
    assertThat(client.query("SELECT id FROM r WHERE x0 < 1.5")).isEqualTo("5");
    assertThat(client.query("SELECT value FROM json_each('[1,2]')")).isEqualTo("1,2");
    assertThat(client.query("SELECT * FROM pragma_user_version, pragma_integrity_check"))
        .isEqualTo("4|ok");
    assertThat(client.query("SELECT name FROM pragma_table_info('t')")).isEqualTo("a");
    assertThat(client.query("SELECT datetime('now') > '2025'")).isEqualTo("1");
    assertThat(client.error("DELETE FROM f_data")).contains("may not be modified");
    assertThat(client.query("PRAGMA page_count")).isEqualTo("" + database.pages().size());
  }

  @Test
  void vacuumIntoNoFileIsRefusedToo() {
    Client client = connect("CREATE TABLE t (a)");
    for (String sql :
        new String[] {
          "VACUUM INTO ''", "; /**/ vacuum main into (SELECT '')", "VACUUM temp INTO 'x'"
        }) {
      assertThat(client.error(sql)).as(sql).startsWith("SQLITE_AUTH");
    }
    client.run("VACUUM", "VACUUM main");
  }

  @Test
  void contentTableThatIsNamedAsAShadowSaysHowToFreeIt() {
    Client app =
        connect(
            "CREATE TABLE p_content (body); INSERT INTO p_content VALUES ('a'); CREATE VIRTUAL"
                + " TABLE p USING fts5 (body, content = p_content)");

    assertThat(app.error("INSERT INTO p_content VALUES ('b')")).contains("under another name");
    app.run(
        "DROP TABLE p",
        "CREATE VIRTUAL TABLE q USING fts5 (body, content = p_content)",
        "INSERT INTO p_content VALUES ('b')");

    assertThat(app.query("SELECT count(*) FROM q")).isEqualTo("2");
  }
}
