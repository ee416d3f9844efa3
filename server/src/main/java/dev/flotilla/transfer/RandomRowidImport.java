package dev.flotilla.transfer;

import dev.flotilla.sql.text.RandomRowid;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.DiskFile;
import dev.flotilla.sqlite.Quote;
import java.io.IOException;
import java.util.List;

/** Takes libSQL's {@link RandomRowid} out of an upload's schema, which SQLite could not load. */
final class RandomRowidImport {
  private RandomRowidImport() {}

  static void dropOption(TransferSpace scratch, DiskFile file) throws IOException {
    try (LocalDatabase database = LocalDatabase.unread(scratch, file)) {
      Connection connection = database.connection();
      connection.admitDumps();
      // SQLite then passes over the definitions that it cannot parse.
      connection.execute("PRAGMA writable_schema = ON");
      for (List<String> table :
          database.rows(
              "SELECT rowid, sql FROM sqlite_schema WHERE type = 'table' AND sql LIKE"
                  + " '%RANDOM%ROWID%'")) {
        RandomRowid.removeFrom(table.getLast())
            .ifPresent(sql ->
                connection.execute(
                    "UPDATE sqlite_schema SET sql = %s WHERE rowid = %s"
                        .formatted(Quote.text(sql), table.getFirst())));
      }
    }
  }
}
