package dev.flotilla.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.Limits;
import dev.flotilla.limits.FairPool;
import dev.flotilla.sqlite.Sqlite;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uploads that a person wrote, with no transaction. */
class ScriptTest {
  @TempDir Path dir;

  private final Conversions convert =
      new Conversions(
          () -> new Scratch(Sqlite.load(), Limits.DEFAULT, () -> 0, dir, new FairPool(1L << 30)));

  @ParameterizedTest
  @ValueSource(strings = {"fts3", "fts4", "fts5"})
  void theLastRowidOutlastsAFullTextIndexsFlush(String module) throws IOException {
    String script =
        """
        CREATE TABLE posts (id INTEGER PRIMARY KEY, body);
        CREATE TABLE tags (post NOT NULL, tag NOT NULL);
        CREATE VIRTUAL TABLE search USING %s (body);
        CREATE TRIGGER feed AFTER INSERT ON posts BEGIN
          INSERT INTO search (rowid, body) VALUES (new.id, new.body);
        END;
        INSERT INTO posts VALUES (7, 'words');
        INSERT INTO tags VALUES (last_insert_rowid(), 'a'), (8, 'b');
        """
            .formatted(module);

    assertThat(new String(convert.dump(convert.load(script.getBytes(UTF_8))), UTF_8))
        .contains("VALUES(7,'a')");
  }
}
