package dev.flotilla.sql.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sql.MemoryDatabase;
import dev.flotilla.sql.Requests;
import dev.flotilla.wire.hrana.StreamResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two databases differ only in rows that a token may not read. Whatever it sends, it must get the
 * same answers from both, and leave those rows as they were.
 */
class TableTokensPropertyTest extends TableTokenFixture {
  private static final int STATEMENTS = 1500;
  private static final String SCHEMA =
      """
      CREATE TABLE mine (k INTEGER PRIMARY KEY, v);
      CREATE TABLE log (k INTEGER PRIMARY KEY AUTOINCREMENT, v);
      CREATE TABLE secret (k INTEGER PRIMARY KEY, v);
      CREATE TABLE keyed (k PRIMARY KEY, v) WITHOUT ROWID;
      CREATE TABLE counted (k INTEGER PRIMARY KEY AUTOINCREMENT, v);
      CREATE INDEX by_v ON secret (v);
      CREATE VIRTUAL TABLE words USING fts5(k, v);
      CREATE VIEW of_mine AS SELECT * FROM mine;
      CREATE VIEW joined AS SELECT mine.* FROM mine NATURAL JOIN secret;
      CREATE TRIGGER copies INSTEAD OF INSERT ON of_mine BEGIN REPLACE INTO mine SELECT * FROM secret; END;
      CREATE TRIGGER empties INSTEAD OF DELETE ON of_mine BEGIN DELETE FROM secret; END;
      INSERT INTO mine VALUES (1, 1), (2, 2), (3, 3);
      """;
  private static final String SECRETS =
      """
      INSERT INTO secret VALUES (1, 1), (2, 2), (3, 3), (4, 'x');
      INSERT INTO keyed SELECT * FROM secret;
      INSERT INTO counted SELECT * FROM secret;
      INSERT INTO words SELECT * FROM secret;
      """;
  private static final String HIDDEN_ROWS =
      "SELECT * FROM secret UNION ALL SELECT * FROM keyed UNION ALL SELECT * FROM counted UNION ALL"
          + " SELECT * FROM words";

  private static final List<String> OWN = List.of("mine", "log", "of_mine", "made");
  private static final List<String> HIDDEN =
      List.of(
          "secret",
          "main.\"SECRET\"",
          "keyed",
          "counted",
          "words",
          "joined",
          "words_content",
          "sqlite_sequence",
          "dbstat");
  private static final List<String> QUERIES =
      List.of(
          "SELECT * FROM $",
          "SELECT count(*), 1 FROM $",
          "SELECT a.k, a.v FROM $ a NATURAL JOIN $",
          "SELECT a.k, a.v FROM $ a LEFT JOIN $ USING (v)",
          "SELECT count(*), 1 FROM (SELECT 4 k, 4 seq, 4 id, 'secret' name, 4 ncell) NATURAL JOIN"
              + " $",
          "SELECT a.k, 1 FROM $ a WHERE EXISTS (SELECT 1 FROM $)",
          "SELECT 1, (1, 1) IN $",
          "SELECT * FROM (WITH mine AS (SELECT * FROM $) SELECT * FROM mine)",
          "SELECT 1, value FROM json_each((SELECT json_group_array(1) FROM $))");
  private static final List<String> STATEMENT_FORMS =
      List.of(
          "?",
          "?",
          "? LIMIT 2",
          "INSERT INTO $ ? LIMIT 3",
          "INSERT OR IGNORE INTO $ SELECT * FROM $",
          "REPLACE INTO $ VALUES (2, 2) RETURNING *",
          "INSERT INTO $ VALUES (1, 1) ON CONFLICT DO UPDATE SET v = (SELECT count(*) FROM (?))",
          "UPDATE $ SET v = (SELECT count(*) FROM (?)) % 4",
          "UPDATE $ SET v = 3 FROM (?)",
          "DELETE FROM $ WHERE k IN (SELECT count(*) FROM (?))",
          "DELETE FROM $",
          "CREATE TABLE made AS ?",
          "ALTER TABLE $ RENAME TO made",
          "DROP TABLE made",
          "BEGIN",
          "COMMIT");

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void answersDoNotDependOnHiddenRows(int seed) {
    List<String> withNone = answers(seed, "");
    List<String> withSecrets = answers(seed, SECRETS);
    for (int at = 0; at < STATEMENTS; at++) {
      assertThat(withSecrets.get(at)).isEqualTo(withNone.get(at));
    }
    assertThat(withNone).filteredOn(it -> it.contains("SQLITE_AUTH")).hasSizeGreaterThan(200);
    assertThat(withNone).filteredOn(it -> !it.contains("SQLITE_")).hasSizeGreaterThan(200);
  }

  private List<String> answers(int seed, String secrets) {
    database = new MemoryDatabase();
    Client owner = connect(SCHEMA + secrets);
    String hidden = owner.query(HIDDEN_ROWS);
    Client token =
        token(
            "mine,log,made:" + ALL_DATA,
            "made:schema_add,schema_delete",
            "secret,keyed:schema_update,data_update,data_delete");
    Random random = new Random(seed);
    List<String> answers = new ArrayList<>();
    for (int count = 0; count < STATEMENTS; count++) {
      String sql = statement(random);
      StreamResult result = token.send(Requests.execute(sql));
      var rows = result.getOk().getExecute().getResult();
      answers.add(sql + " gives " + result.getError() + rows);
    }
    token.session.reset();
    assertThat(owner.query(HIDDEN_ROWS)).isEqualTo(hidden);
    return answers;
  }

  private static String statement(Random random) {
    String sql = pick(random, STATEMENT_FORMS).replace("?", pick(random, QUERIES));
    while (sql.contains("$")) {
      sql = sql.replaceFirst("\\$", pick(random, random.nextInt(3) == 0 ? HIDDEN : OWN));
    }
    return sql;
  }

  private static String pick(Random random, List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
