package dev.flotilla.object;

import dev.flotilla.pages.DamagedPageException;
import dev.flotilla.sql.connection.Past;
import dev.flotilla.sql.resource.SqlFailure;
import java.util.OptionalLong;

/** A database's past, as its shard has it. For a worker. */
record StoredPast(OpenDatabase database) implements Past {
  @Override
  public long oldestVersion() {
    return database.shard.oldestVersion(database.record.getRoute().getSequence());
  }

  @Override
  public long newestVersion() {
    return database.pages.stored().number;
  }

  @Override
  public byte[] read(int page, long version) {
    try {
      return database.pages.reader.read(page, version).bytes();
    } catch (DamagedPageException _) {
      throw SqlFailure.Code.SQLITE_IOERR.because(
          "the database's history has expired or is damaged");
    }
  }

  @Override
  public OptionalLong versionAfterPulls(long pulls) {
    return database.shard.versionAfterPulls(database.record.getRoute().getSequence(), pulls);
  }
}
