package dev.flotilla.sql.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sql.SessionFixture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonIndexCheckTest extends SessionFixture {
  private static final String INSERT = "INSERT INTO t (n, j) VALUES (1, json('[1]'))";
  private static final String SCHEMA =
      """
      CREATE TABLE t (n INTEGER PRIMARY KEY, twice AS (2 * n), j, other);
      CREATE INDEX i ON t (json_array(j));
      CREATE TABLE inbox (x);
      CREATE TRIGGER pass AFTER INSERT ON inbox BEGIN INSERT INTO t (j) VALUES (new.x); END;
      INSERT INTO t VALUES (7, '[7]', NULL);
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        INSERT,
        "INSERT INTO t (j) VALUES ('a'), (CASE WHEN random() THEN json_array(1) ELSE 'b' END)",
        "INSERT INTO t (j) SELECT value FROM json_each('[[1]]')",
        "INSERT INTO t (j) SELECT json_group_array(1)",
        "INSERT INTO t (n) VALUES (7) ON CONFLICT DO UPDATE SET j = '[[1]]' -> 0",
        "INSERT INTO inbox VALUES (json('[1]'))",
        "UPDATE t SET j = json_set(j, '$[0]', 8)"
      })
  void aWriteThatTheIndexWouldMissIsRefused(String write) {
    Client client = connect(SCHEMA);

    assertThat(client.error(write)).contains("t.j as JSON", "index i ");
    assertThat(client.error(write)).contains("json(j)");
    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE t (n, j, v AS (json_object('k', \"J\")) UNIQUE)",
        "TABLE t (n, j, v AS (coalesce(j, 0))); CREATE INDEX i ON t (json_quote(v))",
        "TABLE t (n, j, s AS (json(j)) STORED); CREATE INDEX i ON t (json_array(s))",
        "TABLE t (n, j); CREATE INDEX i ON t (n) WHERE length(json_set('{}', '$.a', j)) > 9",
        "TABLE t (j, n PRIMARY KEY) WITHOUT ROWID; CREATE INDEX i ON t (json_array(j))",
        "TEMP TABLE t (n, j); CREATE INDEX i ON t (json_array(j))",
        "TABLE t (n, j); BEGIN; CREATE INDEX i ON t (json_array(j))"
      })
  void soItIsForEachKindOfIndex(String schema) {
    assertThat(connect("CREATE " + schema).error(INSERT)).contains("as JSON");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "json_array(json(j))",
        "json_array(j ->> 0, n)",
        "json_array(j || '')",
        "json_set(j, '$[0]', n)",
        "json_object('j', n)",
        "s"
      })
  void anIndexThatReadsItTheSameLaterRefusesNothing(String term) {
    Client client =
        connect(
            "CREATE TABLE t (n, j, s AS (json_array(j)) STORED); CREATE INDEX i ON t (%s)"
                .formatted(term));

    client.run(INSERT);

    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
  }

  @Test
  void plainTextAndOtherColumnsCanBeWritten() {
    Client client = connect(SCHEMA);

    client.run(
        "INSERT INTO t (j, other) VALUES (json('[1]') || '', json('[1]'))",
        "UPDATE t SET other = json_array(j), j = json_set(j, '$[0]', 8) || ''");

    assertThat(client.query("PRAGMA integrity_check")).isEqualTo("ok");
  }
}
