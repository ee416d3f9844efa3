package dev.flotilla.sql.connection;

import dev.flotilla.sql.resource.SqlFailure;
import java.util.OptionalLong;

/** The stored versions of a database, and which of them its embedded replicas have. It blocks. */
public interface Past {
  long oldestVersion();

  long newestVersion();

  /** The version must hold the page. It throws {@link SqlFailure} if that cannot be read. */
  byte[] read(int page, long version);

  /** The oldest version that a replica of Turso's sync engine may have after so many pulls. */
  OptionalLong versionAfterPulls(long pulls);
}
