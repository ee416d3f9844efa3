package dev.flotilla.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What counts as the rebuild of a table, once some stream has turned foreign keys off. */
final class StrandedPragmaTest extends SessionFixture {
  private static final String SCHEMA =
      """
      CREATE TABLE parent (id INTEGER PRIMARY KEY);
      CREATE TABLE child (parent REFERENCES parent ON DELETE CASCADE);
      INSERT INTO parent VALUES (1);
      INSERT INTO child VALUES (1);
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT 1 | INSERT INTO child VALUES ((SELECT id FROM parent))
          SELECT 1 | CREATE VIEW v AS SELECT * FROM parent
          UPDATE parent SET id = id | INSERT INTO child SELECT id FROM parent
          BEGIN; ROLLBACK | INSERT INTO child SELECT id FROM parent
          """)
  void neitherALookUpNorAPragmaThatWasUsedMakesARebuild(String sameStream, String later) {
    connect(SCHEMA);
    connect("PRAGMA foreign_keys=OFF; " + sameStream);
    connect().run(later);

    assertThat(connect("DROP TABLE parent").query("SELECT * FROM child")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"child JOIN parent", "(parent)", "(SELECT * FROM parent)"})
  void aCopyMayNameItsSourceInOtherWays(String source) {
    connect(SCHEMA);
    connect().run("PRAGMA foreign_keys=OFF");
    connect().run("CREATE TABLE next AS SELECT id FROM " + source);

    assertThat(connect().error("DROP TABLE parent")).contains("another stream");
  }
}
