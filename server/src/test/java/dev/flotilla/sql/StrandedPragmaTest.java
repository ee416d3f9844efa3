package dev.flotilla.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.known.ExpectedToFail;
import org.junit.jupiter.api.Test;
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
          SELECT 1 | CREATE TABLE t AS SELECT 1, parent FROM child ORDER BY 1, parent
          SELECT 1 | CREATE VIEW v AS SELECT * FROM parent
          INSERT INTO parent VALUES (2) | INSERT INTO child SELECT id FROM parent
          CREATE TABLE t (id) | INSERT INTO child SELECT id FROM parent
          """)
  void neitherALookUpNorAPragmaThatWasUsedMakesARebuild(String sameStream, String later) {
    connect(SCHEMA);
    connect("PRAGMA foreign_keys=OFF; " + sameStream);
    connect().run(later);

    assertThat(connect("DROP TABLE parent").query("SELECT * FROM child")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "child JOIN parent",
        "(parent)",
        "(SELECT * FROM parent)",
        "(SELECT 1 v) d, parent",
        "(child, main.parent)",
        "child a JOIN child b ON (1), parent"
      })
  void aCopyMayNameItsSourceInOtherWays(String source) {
    connect(SCHEMA);
    connect().run("PRAGMA foreign_keys=OFF");
    connect().run("CREATE TABLE next AS SELECT id FROM " + source);

    assertThat(connect().error("DROP TABLE parent")).contains("another stream");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM child WHERE parent IS NULL", "BEGIN; COMMIT"})
  void aPragmaMayComeWithOtherWork(String work) {
    connect(SCHEMA);
    connect("PRAGMA foreign_keys=OFF; " + work);

    assertRebuildIsRefused("parent");
  }

  @Test
  void aCopyMayGoThroughViews() {
    connect(SCHEMA);
    connect("PRAGMA foreign_keys=OFF");
    connect("CREATE VIEW v AS SELECT * FROM parent");
    connect("CREATE VIEW IF NOT EXISTS main.W (id) AS SELECT * FROM v");

    assertRebuildIsRefused("w");
  }

  @Test
  @ExpectedToFail("children left")
  void aPragmaMayComeWithTheNewTable() {
    connect(SCHEMA);
    connect("PRAGMA foreign_keys=OFF; CREATE TABLE next (id)");

    assertRebuildIsRefused("parent");
  }

  @Test
  @ExpectedToFail("children left")
  void aCopyMayGoThroughAViewThatIsOlderThanThePragma() {
    connect(SCHEMA + "CREATE VIEW v AS SELECT * FROM parent");
    connect("PRAGMA foreign_keys=OFF");

    assertRebuildIsRefused("v");
  }

  private void assertRebuildIsRefused(String source) {
    connect("CREATE TABLE IF NOT EXISTS next (id)");
    connect("INSERT INTO next SELECT * FROM " + source);

    var drop = connect().start(Requests.execute("DROP TABLE parent"));
    assertThat(drop.advance()).isTrue();
    drop.release();

    assertThat(connect().query("SELECT * FROM child")).as("children left").isEqualTo("1");
    assertThat(connect().error("DROP TABLE parent")).contains("another stream");
  }
}
