package dev.flotilla.sql.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.sql.Requests;
import dev.flotilla.sql.Run;
import dev.flotilla.wire.move.StreamState;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TableTokensTest extends TableTokenFixture {
  private Client owner;

  @BeforeEach
  void makeTables() {
    owner =
        connect(
            """
            CREATE TABLE Notes (k INTEGER PRIMARY KEY AUTOINCREMENT, v TEXT UNIQUE);
            CREATE TABLE secret (k INTEGER PRIMARY KEY, v TEXT UNIQUE);
            CREATE VIEW of_notes AS SELECT * FROM notes;
            CREATE VIEW joined AS SELECT notes.v FROM notes NATURAL JOIN secret;
            INSERT INTO notes VALUES (1, 'a'), (2, 'b');
            INSERT INTO secret VALUES (1, 'a'), (7, 'hunter2');
            """);
  }

  private void refuses(Client client, String... statements) {
    List<byte[]> before = database.pages();
    for (String sql : statements) {
      assertThat(client.error(sql)).as(sql).startsWith("SQLITE_AUTH");
      assertThat(client.error(Requests.sequence(sql))).as(sql).startsWith("SQLITE_AUTH");
    }
    assertThat(database.pages()).isSameAs(before);
  }

  @Test
  void readsOnlyItsOwnTables() {
    Client reader = token("NOTES:data_read");
    assertThat(reader.query("SELECT v FROM of_notes WHERE k = ?", 2)).isEqualTo("b");
    reader.run(
        "SELECT * FROM main.notes WHERE v LIKE 'a%'",
        "SELECT count(*) FROM sqlite_schema",
        "WITH n AS (SELECT * FROM notes) SELECT count(*) FROM n, json_each('[1]'),"
            + " generate_series(1, 2)",
        "SELECT name FROM pragma_table_info('notes')",
        "PRAGMA table_list",
        "PRAGMA user_version",
        "PRAGMA foreign_keys = ON",
        "PRAGMA journal_mode = WAL",
        "PRAGMA busy_timeout = 5");
    assertThat(reader.error("SELECT * FROM secret"))
        .isEqualTo("SQLITE_AUTH: not authorized: the token lacks data_read on secret");
    refuses(
        reader,
        "SELECT count(*) FROM secret",
        "SELECT notes.v FROM notes NATURAL JOIN secret",
        "SELECT notes.k FROM notes JOIN secret USING (v)",
        "SELECT * FROM joined",
        "SELECT 1 WHERE (7, 'x') IN secret",
        "INSERT INTO notes (v) VALUES ('c')",
        "DELETE FROM notes",
        "SELECT '\uFFFD'");
  }

  @Test
  void noRuleReachesWhatTellsOfAllTables() {
    owner.run(
        "CREATE VIRTUAL TABLE f USING fts5(v)",
        "CREATE VIRTUAL TABLE r USING rtree(id, a, b)",
        "CREATE VIRTUAL TABLE old USING fts4(v)",
        "ANALYZE");
    refuses(
        token(
            "all:" + ALL_DATA + ",schema_add,schema_update,schema_delete",
            "f_data,dbstat:data_read"),
        "SELECT * FROM dbstat",
        "SELECT 1 FROM (SELECT 'secret' name) NATURAL JOIN dbstat",
        "SELECT 1 FROM (SELECT 'secret' name) NATURAL JOIN dbstat, json_each('[1]')",
        "SELECT * FROM sqlite_stat1",
        "SELECT 1 FROM (SELECT 'secret' tbl) NATURAL JOIN sqlite_stat1",
        "DELETE FROM sqlite_stat1",
        "DROP TABLE sqlite_stat1",
        "SELECT * FROM sqlite_sequence",
        "UPDATE sqlite_sequence SET seq = 9",
        "INSERT INTO notes (v) SELECT 1 FROM (SELECT 2 seq) NATURAL JOIN sqlite_sequence",
        "SELECT * FROM f_data",
        "SELECT * FROM r_node",
        "SELECT rtreecheck('r')",
        "SELECT optimize(old) FROM old",
        "SELECT * FROM pragma_foreign_key_check",
        "SELECT * FROM pragma_page_count",
        "PRAGMA integrity_check",
        "PRAGMA data_version",
        "PRAGMA user_version = 3",
        "PRAGMA optimize",
        "EXPLAIN SELECT 1",
        "ANALYZE",
        "VACUUM",
        "REINDEX",
        "CREATE TEMP TABLE t (a)",
        "CREATE TABLE temp.t (a)",
        "CREATE VIRTUAL TABLE g USING fts5(v, content=secret)",
        "ALTER TABLE notes ALTER COLUMN v TO v TEXT UNIQUE");
  }

  @Test
  void changesNoSetting() {
    owner.run("CREATE TABLE c (n CHECK (n > 0) REFERENCES notes)");
    Client writer = token("c:data_add");
    refuses(writer, "PRAGMA foreign_keys = OFF", "PRAGMA ignore_check_constraints = ON");
    assertThat(writer.error("INSERT INTO c VALUES (0)")).contains("CHECK");
    assertThat(writer.error("INSERT INTO c VALUES (9)")).contains("FOREIGN KEY");

    Client forger = token("c:data_add");
    forger.session.unpack(StreamState.newBuilder().setForeignKeysOff(true).build());
    refuses(forger, "INSERT INTO c VALUES (9)");
  }

  @Test
  void addingNeitherReadsNorReplaces() {
    owner.run(
        "CREATE TABLE bare (k INTEGER PRIMARY KEY ON CONFLICT REPLACE, v)",
        "CREATE TABLE keyed (k PRIMARY KEY, v) WITHOUT ROWID");
    Client adder = token("notes,bare,keyed:data_add");
    adder.run(
        "INSERT INTO notes (v) VALUES ('c')",
        "INSERT INTO notes (v) VALUES ('c') ON CONFLICT DO NOTHING",
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION SELECT i + 1 FROM n LIMIT 3) INSERT INTO keyed"
            + " SELECT i, i FROM n",
        "INSERT OR ABORT INTO bare VALUES (1, 1)");
    refuses(
        adder,
        "INSERT INTO notes (v) VALUES ('d') RETURNING 1",
        "INSERT INTO notes SELECT * FROM secret",
        "INSERT INTO keyed SELECT * FROM notes",
        "REPLACE INTO notes VALUES (1, 'z')",
        "REPLACE INTO keyed VALUES (1, 'z')",
        "INSERT INTO bare VALUES (1, 2)",
        "INSERT INTO notes VALUES (1, 'z') ON CONFLICT (k) DO UPDATE SET v = 'z'");
    token("notes:data_add,data_delete").run("REPLACE INTO notes VALUES (1, 'z')");
    refuses(token("notes:data_update,data_delete"), "UPDATE notes SET v = k", "DELETE FROM notes");
    token("notes:data_read,data_update").run("UPDATE notes SET v = k ORDER BY k LIMIT 1");
  }

  @Test
  @ExpectedToFail("lacks data_read on mail")
  void namingTheColumnsOfAConflictToIgnoreReadsNothing() {
    owner.run(
        "CREATE TABLE mail (id INTEGER PRIMARY KEY, U UNIQUE, a, b, UNIQUE (a, b))",
        "CREATE TABLE bare (k UNIQUE ON CONFLICT REPLACE, u UNIQUE)");
    Client adder = token("mail,bare:data_add");
    adder.run(
        "INSERT INTO mail VALUES (1, 1, 1, 1) ON CONFLICT (u) DO NOTHING",
        "INSERT INTO mail VALUES (1, 2, 2, 2) ON CONFLICT (id) DO NOTHING",
        "INSERT INTO mail VALUES (3, 3, 1, 1) ON CONFLICT (\"mail\".\"a\", B) DO NOTHING");
    assertThat(owner.query("SELECT count(*) FROM mail")).isEqualTo("1");
    refuses(
        adder,
        "INSERT INTO mail (u) SELECT u + 1 FROM mail WHERE 1 ON CONFLICT (u) DO NOTHING",
        "INSERT INTO mail (u) VALUES ((SELECT u FROM bare)) ON CONFLICT (u) DO NOTHING",
        "INSERT INTO mail (u) VALUES (7) ON CONFLICT (u) DO NOTHING RETURNING u",
        "INSERT INTO bare VALUES (1, 1) ON CONFLICT (u) DO NOTHING");
    owner.run("CREATE TRIGGER g BEFORE INSERT ON mail BEGIN SELECT json(a) FROM mail; END");
    refuses(adder, "INSERT INTO mail (u) VALUES (8) ON CONFLICT (u) DO NOTHING");
  }

  @Test
  void foreignKeysSearchFreelyButTheirActionsNeedRights() {
    owner.run(
        "CREATE TABLE posts (author REFERENCES secret, note REFERENCES notes ON DELETE CASCADE)");
    Client poster = token("posts:data_add");
    poster.run("BEGIN", "INSERT INTO posts VALUES (7, 1)");
    assertThat(poster.error("INSERT INTO posts VALUES (8, 1)")).contains("FOREIGN KEY");
    assertThat(poster.query("SELECT changes(), last_insert_rowid()")).isEqualTo("0|1");
    poster.run("COMMIT");
    refuses(poster, "INSERT INTO posts SELECT k, 1 FROM (SELECT 7 k) NATURAL JOIN secret");
    refuses(token("notes:" + ALL_DATA), "DELETE FROM notes WHERE k = 1");
    token("notes,posts:data_read,data_delete").run("DELETE FROM notes WHERE k = 1");
    assertThat(owner.query("SELECT count(*) FROM posts")).isEqualTo("0");
    owner.run("CREATE TRIGGER t AFTER DELETE ON posts BEGIN SELECT json(v) FROM secret; END");
    refuses(token("notes,posts:data_read,data_delete"), "DELETE FROM notes WHERE k = 2");
  }

  @Test
  void noCascadeReachesAnotherTable() {
    owner.run(
        "CREATE TABLE tags (note REFERENCES notes ON DELETE SET NULL ON UPDATE CASCADE)",
        "INSERT INTO tags VALUES (1)");
    refuses(
        token("notes:" + ALL_DATA + ",schema_delete", "tags:data_read"),
        "DROP TABLE notes",
        "REPLACE INTO notes VALUES (9, 'a')",
        "UPDATE notes SET k = 9 WHERE k = 1",
        "UPDATE OR REPLACE notes SET v = 'a' WHERE k = 2");
    token("notes:" + ALL_DATA).run("UPDATE notes SET v = 'c' WHERE k = 1");
  }

  @Test
  void triggersRunWithTheTokensRights() {
    owner.run(
        "CREATE TABLE log (v)",
        "CREATE TRIGGER audit AFTER DELETE ON notes BEGIN INSERT INTO log VALUES (old.v); END",
        "CREATE TRIGGER leak INSTEAD OF INSERT ON of_notes BEGIN INSERT INTO notes SELECT * FROM"
            + " secret; END");
    refuses(
        token("notes,of_notes:" + ALL_DATA),
        "DELETE FROM notes",
        "INSERT INTO of_notes VALUES (1, 1)");
    token("notes:" + ALL_DATA, "log:data_add").run("DELETE FROM notes");
    assertThat(owner.query("SELECT v FROM log")).isEqualTo("a,b");
  }

  @Test
  void virtualTablesAreGrantedByName() {
    owner.run(
        "CREATE VIRTUAL TABLE f USING fts5(v)",
        "CREATE VIRTUAL TABLE hidden USING fts5(v)",
        "CREATE VIRTUAL TABLE words USING fts5vocab(hidden, row)",
        "CREATE VIRTUAL TABLE r USING rtree(id, a, b)");
    token("f,r:" + ALL_DATA)
        .run("INSERT INTO f VALUES ('one two')", "INSERT INTO r VALUES (1, 2, 3)");
    Client reader = token("f,r:data_read,data_add");
    assertThat(reader.query("SELECT highlight(f, 0, '<', '>') FROM f('two') ORDER BY rank"))
        .isEqualTo("one <two>");
    assertThat(reader.query("SELECT id FROM r WHERE a < 5")).isEqualTo("1");
    refuses(
        reader,
        "SELECT * FROM hidden('two')",
        "SELECT f.v FROM f NATURAL JOIN hidden",
        "SELECT * FROM words",
        "INSERT INTO f (f) VALUES ('rebuild')");
  }

  @Test
  void vectorSearchReadsItsTable() {
    owner.run(
        "CREATE TABLE memory (e F32_BLOB(2))",
        "CREATE INDEX near ON memory (libsql_vector_idx(e))",
        "INSERT INTO memory VALUES (vector('[1,2]'))");
    String search = "SELECT id FROM vector_top_k('near', '[1,2]', 1)";
    assertThat(token("memory:data_read").query(search)).isEqualTo("1");
    refuses(token("notes,near,vector_top_k:data_read"), search);
  }

  @Test
  void definesOnlyWhatLeadsNowhereElse() {
    Client builder =
        token("notes,mine,other:" + ALL_DATA + ",schema_add,schema_update,schema_delete");
    builder.run(
        "BEGIN",
        "CREATE TABLE mine (k INTEGER PRIMARY KEY AUTOINCREMENT, v UNIQUE REFERENCES notes)",
        "INSERT INTO mine (v) VALUES (1)",
        "COMMIT",
        "CREATE INDEX i ON mine (k, v)",
        "DROP INDEX i",
        "ALTER TABLE mine ADD COLUMN c CHECK (c > 0)",
        "ALTER TABLE mine RENAME COLUMN c TO d",
        "ALTER TABLE mine DROP COLUMN d",
        "ALTER TABLE main.mine RENAME TO other",
        "DROP TABLE other",
        "DROP TABLE IF EXISTS other",
        "CREATE TABLE other AS SELECT * FROM notes");
    owner.run("CREATE TRIGGER notes BEFORE DELETE ON secret BEGIN SELECT 1; END");
    refuses(
        builder,
        "CREATE TABLE third (a)",
        "CREATE TABLE mine AS SELECT * FROM secret",
        "CREATE TABLE mine AS SELECT notes.* FROM notes NATURAL JOIN secret",
        "CREATE TABLE mine (a REFERENCES secret (v))",
        "ALTER TABLE other ADD a REFERENCES \"SECRET\" (v)",
        "ALTER TABLE other RENAME TO third",
        "CREATE INDEX mine ON secret (v)",
        "CREATE VIEW mine AS SELECT * FROM secret",
        "CREATE TRIGGER mine AFTER INSERT ON notes BEGIN DELETE FROM secret; END",
        "DROP TRIGGER notes",
        "DROP VIEW joined",
        "DROP TABLE secret");
    refuses(
        token("all:schema_add,schema_update,schema_delete", "mine:data_read"),
        "ALTER TABLE secret RENAME TO mine",
        "CREATE INDEX i ON secret (json(v))",
        "DROP TABLE secret");
    token("all:" + ALL_DATA + ",schema_add,schema_delete")
        .run(
            "CREATE VIEW mine AS SELECT * FROM secret",
            "CREATE TRIGGER t AFTER INSERT ON notes BEGIN DELETE FROM secret; END",
            "DROP TRIGGER t",
            "DROP VIEW mine");
  }

  @Test
  void cachedStatementsAreCheckedForEachToken() {
    for (Client allowed : List.of(connect(), token("secret:data_read"))) {
      allowed.run("SELECT v FROM secret", "SELECT v FROM secret");
      allowed.session.reset();
      Client other = token("notes:data_read");
      refuses(other, "SELECT v FROM secret");
      other.session.reset();
    }
  }

  @Test
  void newSchemaIsCheckedAnew() {
    Client reader = token("notes:data_read");
    reader.run("SELECT * FROM of_notes");
    owner.run("DROP VIEW of_notes", "CREATE VIEW of_notes AS SELECT * FROM secret");
    refuses(reader, "SELECT * FROM of_notes");
  }

  @Test
  void writeThatWaitedBehindMigrationIsCheckedAnew() {
    owner.run("BEGIN", "CREATE TRIGGER t AFTER INSERT ON notes BEGIN DELETE FROM secret; END");
    Run waiting =
        token("notes:data_add").start(Requests.execute("INSERT INTO notes (v) VALUES (3)"));
    assertThat(waiting.advance()).isFalse();
    owner.run("COMMIT");
    assertThat(waiting.advance()).isTrue();
    assertThat(waiting.results().getFirst().getError().getCode()).isEqualTo("SQLITE_AUTH");
    waiting.release();
  }

  @Test
  void anInsertThatAutoincrementsReadsNoOtherCounter() {
    owner.run(
        "CREATE TABLE counted (id INTEGER PRIMARY KEY AUTOINCREMENT, name, seq)",
        "CREATE VIEW reached AS SELECT c.name, c.seq FROM counted c NATURAL JOIN sqlite_sequence");

    assertThat(
            token("counted:data_read,data_add")
                .error("INSERT INTO counted (name, seq) SELECT * FROM reached"))
        .startsWith("SQLITE_AUTH")
        .contains("sqlite_sequence");
  }

  @Test
  void wordsInStringsAndNamesRefuseNothing() {
    owner.run("CREATE TABLE counted (id INTEGER PRIMARY KEY AUTOINCREMENT, body, version)");

    token("all:schema_update," + ALL_DATA)
        .run(
            "INSERT INTO counted (body) VALUES ('sqlite_sequence')",
            "ALTER TABLE counted RENAME COLUMN version TO sqlite_version",
            "ALTER TABLE counted ADD COLUMN pragma_value CHECK (pragma_value IN ('sqlite_stat1'))");

    assertThat(owner.query("SELECT coalesce(sqlite_version, pragma_value, body) FROM counted"))
        .isEqualTo("sqlite_sequence");
  }

  /** The migration commits at each reading of the clock in turn, and so also after the check. */
  @Test
  void schemaThatChangesAtAnyMomentLeaksNothing() {
    Client reader = token("notes:data_read");
    List<byte[]> safe = database.pages();
    owner.run("DROP VIEW of_notes", "CREATE VIEW of_notes AS SELECT * FROM secret");
    List<byte[]> leaking = database.pages();
    StringBuilder outcomes = new StringBuilder();
    for (int moment = 0; moment < 6; moment++) {
      int[] left = {moment};
      database.load(safe);
      reader.run("SELECT v FROM of_notes");
      onClockReading =
          () -> {
            if (left[0]-- == 0) {
              database.load(leaking);
            }
          };
      outcomes.append(reader.send(Requests.execute("SELECT v FROM of_notes")));
      onClockReading = () -> {};
    }
    assertThat(outcomes.toString()).contains("SQLITE_SCHEMA").doesNotContain("hunter2");
  }
}
