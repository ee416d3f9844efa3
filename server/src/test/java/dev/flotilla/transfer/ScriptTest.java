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
      new Conversions(() ->
          new TransferSpace(Sqlite.load(), Limits.DEFAULT, () -> 0, dir, new FairPool(1L << 30)));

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

  @ParameterizedTest
  @ValueSource(strings = {"fts3", "fts4", "fts5"})
  void soDoesTheCountOfChanges(String module) throws IOException {
    String script =
        """
        CREATE TABLE posts (body);
        CREATE TABLE counts (n NOT NULL, how NOT NULL);
        CREATE VIEW relay AS SELECT 0 AS how;
        CREATE TRIGGER relayed INSTEAD OF INSERT ON relay BEGIN
          DELETE FROM counts WHERE 0;
          INSERT INTO counts VALUES (changes(), new.how);
        END;
        CREATE VIRTUAL TABLE search USING %s (body);
        CREATE TRIGGER feed AFTER INSERT ON posts BEGIN
          INSERT INTO search (rowid, body) VALUES (new.rowid, new.body);
        END;
        %2$s INSERT INTO counts VALUES (changes(), 'one');
        %2$s INSERT INTO counts VALUES (changes(), 'several'), (0, 'update');
        %2$s UPDATE counts SET n = changes() WHERE how = 'update';
        %2$s CREATE TABLE made AS SELECT changes(), 'create';
        %2$s CREATE TABLE other (x); INSERT INTO counts VALUES (changes(), 'after a create');
        %2$s DELETE FROM counts WHERE 0; INSERT INTO counts VALUES (changes(), 'none');
        %2$s INSERT INTO relay VALUES ('in a trigger');
        """
            .formatted(module, "INSERT INTO posts VALUES ('a'), ('b'), ('c');");

    assertThat(new String(convert.dump(convert.load(script.getBytes(UTF_8))), UTF_8))
        .contains(
            "(3,'one')",
            "(3,'several')",
            "(3,'update')",
            "(3,'create')",
            "(3,'after a create')",
            "(0,'none')",
            "(0,'in a trigger')");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ANALYZE p",
        "; /* a view */ analyze v",
        "ALTER TABLE z RENAME TO y; SELECT * FROM boxes"
      })
  void theCountOfChangesOutlastsWhatSqliteCompilesForItself(String between) throws IOException {
    String script =
        """
        CREATE TABLE p (b UNIQUE); CREATE TABLE z (x); CREATE VIEW v AS SELECT 1;
        CREATE TABLE counts (n NOT NULL, how NOT NULL);
        CREATE VIRTUAL TABLE boxes USING rtree (id, low, high);
        ANALYZE;
        INSERT INTO p VALUES ('a'), ('b'), ('c');
        %s;
        INSERT INTO counts VALUES (changes(), 'after');
        """
            .formatted(between);

    assertThat(new String(convert.dump(convert.load(script.getBytes(UTF_8))), UTF_8))
        .contains("(3,'after')");
  }
}
