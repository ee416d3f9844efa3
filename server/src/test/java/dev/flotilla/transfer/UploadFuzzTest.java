package dev.flotilla.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.Limits;
import dev.flotilla.fuzz.Fuzz;
import dev.flotilla.fuzz.Mutator;
import dev.flotilla.limits.FairPool;
import dev.flotilla.runtime.Failure;
import dev.flotilla.sqlite.Sqlite;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An upload is refused as the user's fault, or else can be exported, or says why it cannot. */
class UploadFuzzTest {
  private static final byte[] DUMP =
      """
      PRAGMA foreign_keys=OFF;
      PRAGMA user_version = 7;
      BEGIN TRANSACTION;
      CREATE TABLE "a ""b" (id INTEGER PRIMARY KEY AUTOINCREMENT, v TEXT UNIQUE, w AS (v || 1));
      INSERT INTO "a ""b" VALUES (1, 'it''s; -- é'), (2, unistr('\\u000a')), (3, x'00ff');
      CREATE TABLE k (x REAL, y CHECK (y > 0), PRIMARY KEY (x, y)) WITHOUT ROWID; /* ; */
      INSERT INTO k VALUES (1e999, 1), (-0.5, hex(zeroblob(3000)));
      CREATE INDEX i ON k (lower(y)) WHERE x > 0;
      CREATE VIRTUAL TABLE f USING fts5 (body);
      CREATE VIRTUAL TABLE r USING rtree (id, low, high);
      CREATE TRIGGER g AFTER INSERT ON k BEGIN INSERT INTO f VALUES (new.y); END;
      CREATE VIEW v AS SELECT * FROM k;
      COMMIT;
      INSERT INTO k VALUES (2, 'two words');
      INSERT INTO r VALUES (1, 2, 3);
      ANALYZE;
      """
          .getBytes(UTF_8);

  @TempDir private Path directory;

  private final Conversions convert = new Conversions(this::scratch);

  @Test
  void dumps() throws IOException {
    byte[] exported = convert.dump(convert.load(DUMP));
    Fuzz.run(
        "dumps",
        1_000,
        random -> check(Mutator.mutate(random, random.nextBoolean() ? DUMP : exported)));
  }

  @Test
  void files() throws IOException {
    byte[] file = convert.load(DUMP);
    Fuzz.run("database files", 1_000, random -> check(Mutator.overwrite(random, file)));
  }

  private void check(byte[] upload) throws IOException {
    try {
      byte[] accepted = convert.load(upload);
      if (accepted.length > 0) {
        convert.dump(accepted);
      }
    } catch (Failure refusal) {
      assertThat(refusal.code().httpStatus()).as(refusal.getMessage()).isIn(400, 413);
    }
  }

  private TransferSpace scratch() {
    return new TransferSpace(
        Sqlite.load(), Limits.DEFAULT, System::nanoTime, directory, new FairPool(1L << 30));
  }
}
