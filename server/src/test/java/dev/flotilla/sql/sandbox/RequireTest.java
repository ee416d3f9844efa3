package dev.flotilla.sql.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sql.SessionFixture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code require} gives its message only for a row that its statement gives. */
final class RequireTest extends SessionFixture {
  private static final String SCHEMA =
      """
      CREATE TABLE moves (id INTEGER PRIMARY KEY, n, player);
      INSERT INTO moves VALUES (1, 1, 'ann'), (2, 2, 'bob');
      CREATE VIEW last_move AS SELECT * FROM moves ORDER BY n DESC LIMIT 1;
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT require(player != 'ann', 'no') FROM moves ORDER BY n DESC LIMIT 1",
        "SELECT n, require(player != 'ann', 'no') FROM moves ORDER BY n LIMIT 1 OFFSET 1",
        "SELECT require(value = 2, 'no') FROM json_each('[1, 2]') ORDER BY -value LIMIT 1",
        "SELECT n, require(player != 'ann', 'no') FROM moves EXCEPT SELECT 1, 1",
        "SELECT n, require(player != 'ann', 'no') FROM moves UNION ALL SELECT 9, 1 ORDER BY 1 DESC"
            + " LIMIT 1"
      })
  void oneThatMayHaveMetAnotherRowSaysHowToWriteIt(String query) {
    assertThat(connect(SCHEMA).error(query))
        .contains(StoredOperations.MISPLACED)
        .doesNotContain(StoredOperations.UNMET);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT require((SELECT player FROM moves ORDER BY n DESC LIMIT 1) != 'ann', 'no')",
        "SELECT require(player != 'ann', 'no') FROM moves ORDER BY id DESC LIMIT 1",
        "SELECT require(player != 'ann', 'no') FROM last_move"
      })
  void oneThatMeetsOnlyItsRowPasses(String query) {
    assertThat(connect(SCHEMA).query(query)).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT require(player != 'bob', 'no') FROM moves ORDER BY id DESC LIMIT 1",
        "SELECT require(player != 'bob', 'no') FROM moves ORDER BY n",
        "SELECT DISTINCT require(player != 'bob', 'no') FROM moves",
        "SELECT require((SELECT player FROM last_move) != 'bob', 'no')",
        "SELECT require(count(*) < 1, 'no') FROM last_move",
        "SELECT require(player IN (SELECT player FROM last_move), 'no') FROM moves",
        "SELECT require(0, 'no'), (SELECT player FROM moves ORDER BY n DESC LIMIT 1)",
        "SELECT require(0, 'no'), (SELECT n FROM moves UNION SELECT id FROM moves ORDER BY 1)",
        "SELECT 1 UNION ALL SELECT require(0, 'no')",
        "UPDATE moves SET n = require(player != 'bob', 'no')"
      })
  void anyOtherGivesItsMessage(String statement) {
    assertThat(connect(SCHEMA).error(statement)).endsWith(StoredOperations.UNMET + "no");
  }
}
