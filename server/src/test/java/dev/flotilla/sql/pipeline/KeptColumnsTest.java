package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.Requests.sequence;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sql.SessionFixture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** While a database accepts pushes, its columns stay in their places. */
final class KeptColumnsTest extends SessionFixture {
  @BeforeEach
  void acceptPushes() {
    connect("CREATE TABLE t (id TEXT PRIMARY KEY, a, b)");
    database.acceptsPushes = true;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t DROP b",
        "alter table main.\"T\" drop column a",
        "BEGIN; CREATE TABLE n (id, a); DROP TABLE t; ALTER TABLE n RENAME TO t; COMMIT",
        "BEGIN; ALTER TABLE t RENAME TO o; CREATE TABLE T (id, b, a); DROP TABLE o; COMMIT",
        "SAVEPOINT s; DROP TABLE IF EXISTS t; CREATE TABLE t (x, id, a, b); RELEASE s"
      })
  void noneIsDroppedOrMovedUntilTheSettingIsOff(String script) {
    assertThat(connect().error(sequence(script))).contains("BLOCKED", "accept_pushes");
    assertThat(database.commits).isEmpty();

    database.acceptsPushes = false;
    connect(script);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ADD c; ALTER TABLE t RENAME a TO z",
        "BEGIN; CREATE TABLE n (ID, a NOT NULL, b, c); DROP TABLE t; ALTER TABLE n RENAME TO t;"
            + " END",
        "BEGIN; DROP TABLE t; COMMIT",
        "BEGIN; SAVEPOINT s; DROP TABLE t; CREATE TABLE t (x); ROLLBACK TO s; COMMIT",
        "BEGIN; DROP TABLE t; ROLLBACK; ALTER TABLE t RENAME a TO z; BEGIN; COMMIT",
        "CREATE TEMP TABLE t (a, b); ALTER TABLE t DROP b"
      })
  void otherChangesPass(String script) {
    assertThat(connect(script).session.inTransaction()).isFalse();
  }
}
