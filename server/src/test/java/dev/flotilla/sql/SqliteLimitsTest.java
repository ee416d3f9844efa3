package dev.flotilla.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The limits of computed values that docs/use/sql.md states. Plain SQLite has them too. */
class SqliteLimitsTest extends SessionFixture {
  @Test
  @NeedsLongReals
  void anIndexOfTheAppsOwnWordsHasThePresentSpellingOnceItIsRebuilt() throws IOException {
    Client client = open("sqlite-3.40-search.db");
    String search = "SELECT rowid FROM some(?) WHERE rowid = 3";

    client.run("INSERT INTO some (some) VALUES ('rebuild')");
    assertThat(client.query(search, "3000000000000003")).isEqualTo("3");
  }

  @Test
  void aUniqueStoredColumnGetsItsNewValueOnceThatIsFree() throws IOException {
    Client client = open("sqlite-3.40-odd.db");
    String stale = "SELECT cents FROM merged WHERE cents != round(x, 2)";

    assertThat(client.error("UPDATE merged SET x = x")).contains("UNIQUE");
    client.run("DELETE FROM merged WHERE x = 2.67", "UPDATE merged SET x = x");
    assertThat(client.query(stale)).isEmpty();
  }

  @Test
  void anUpdateTurnsEmbeddedJsonIntoAStringIfNothingReliesOnIt() {
    Client client = connect("CREATE TABLE t (n, j, s AS (json_array(j)) STORED)");

    assertThat(client.query("INSERT INTO t VALUES (1, json('[1]')) RETURNING s"))
        .isEqualTo("[[1]]");
    assertThat(client.query("UPDATE t SET n = 2 RETURNING s")).isEqualTo("[\"[1]\"]");
  }
}
