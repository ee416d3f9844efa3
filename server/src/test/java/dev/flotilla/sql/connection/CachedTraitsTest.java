package dev.flotilla.sql.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sql.SessionFixture;
import org.junit.jupiter.api.Test;

/**
 * A statement that was compiled under one setting is judged by what it does under the present one.
 */
class CachedTraitsTest extends SessionFixture {
  private static final String SCHEMA =
      """
      CREATE TABLE users (id INTEGER PRIMARY KEY);
      CREATE TABLE posts (user UNIQUE REFERENCES users ON DELETE CASCADE);
      CREATE TABLE archive (body);
      CREATE TRIGGER keep AFTER DELETE ON posts BEGIN INSERT INTO archive VALUES (zeroblob(20000)); END;
      INSERT INTO users VALUES (1);
      INSERT INTO posts VALUES (1);
      """;

  @Test
  void aCascadeCannotPassTheLimitBecauseAnEarlierStreamHadNone() {
    String purge = "DELETE FROM users WHERE id = ?";
    connect(SCHEMA).session.close();
    Client earlier = connect();
    earlier.run("PRAGMA foreign_keys = OFF");
    earlier.execute(purge, 2);
    earlier.session.reset();
    database.sizeLimitBytes = 4096;

    assertThat(connect().error(purge, 1)).startsWith("BLOCKED");
  }

  @Test
  void theReadsOfATriggerThatOnlyALaterSettingFiresAreCounted() {
    String replace = "REPLACE INTO t VALUES (1)";
    connect(
            """
            CREATE TABLE t (id INTEGER PRIMARY KEY);
            CREATE TABLE u AS SELECT value FROM generate_series(1, 100);
            CREATE TRIGGER scan AFTER DELETE ON t BEGIN SELECT sum(value) FROM u; END;
            """)
        .session
        .close();
    Client client = connect();
    client.run(replace, "PRAGMA recursive_triggers = ON");

    assertThat(client.execute(replace).getRowsRead())
        .isEqualTo(client.execute(replace + " ").getRowsRead())
        .isPositive();
  }
}
