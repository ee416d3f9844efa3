package dev.flotilla.sql.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sql.SessionFixture;
import org.junit.jupiter.api.Test;

class PlanningTest extends SessionFixture {
  /** Its program loads the limit as a variable only if it was planned for every argument. */
  private static final String LIMITED = "EXPLAIN SELECT * FROM t LIMIT ?";

  @Test
  void aStatementIsPlannedOnceForAllArguments() {
    Client client = migrated("CREATE TABLE t(name); CREATE INDEX by_name ON t(name)");
    assertThat(client.query(LIMITED, 7)).contains("Variable");

    client.execute("SELECT * FROM t WHERE name LIKE ?", "ab%");
    assertThat(client.query(LIMITED, 7)).contains("Variable");
  }

  @Test
  void anArgumentStillFindsAPartialIndex() {
    Client client = migrated("CREATE TABLE t(state, at)");
    client.execute("SELECT * FROM t");
    client.execute("CREATE INDEX due ON t(at) where state = 'open'");

    assertThat(plan(client, "state = ? AND at = 5", "open")).contains("INDEX due");
    assertThat(plan(client, "state = ? AND at = 5", "done")).doesNotContain("INDEX due");
  }

  @Test
  void aPatternStillUsesAnIndexThatIgnoresCase() {
    Client client = migrated("CREATE TABLE t(name TEXT COLLATE nocase UNIQUE, other)");
    assertThat(client.query(LIMITED, 7)).contains("Variable");

    assertThat(plan(client, "name LIKE ?", "ab%")).contains("SEARCH");
  }

  @Test
  void anExactPatternStillUsesAnyIndex() {
    Client client = migrated("CREATE TABLE t(name TEXT UNIQUE, other)");
    assertThat(plan(client, "name GLOB ?", "ab*")).contains("SEARCH");
  }

  @Test
  void soDoesALikeThatHasBeenMadeExact() {
    Client client = migrated("CREATE TABLE t(name TEXT UNIQUE, other)");
    client.execute("PRAGMA case_sensitive_like = ON");
    assertThat(plan(client, "name LIKE ?", "ab%")).contains("SEARCH");
  }

  /** A stream on a database that another stream has given this schema. */
  private Client migrated(String script) {
    connect(script);
    return connect();
  }

  private static String plan(Client client, String condition, String argument) {
    return client.query("EXPLAIN QUERY PLAN SELECT * FROM t WHERE " + condition, argument);
  }
}
