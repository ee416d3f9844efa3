package dev.flotilla.sql.connection;

import dev.flotilla.fleet.Limits;
import dev.flotilla.limits.Holdings;
import dev.flotilla.sql.resource.Allowance;
import dev.flotilla.sql.resource.Scratch;
import dev.flotilla.sqlite.Edition;
import dev.flotilla.sqlite.Sqlite;
import java.nio.file.Path;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** What the sessions of one node have in common. */
public record SessionResources(
    Supplier<Sqlite> sqlite,
    IntSupplier level,
    Limits limits,
    LongSupplier nanoClock,
    Path tempDir,
    Scratch scratch,
    Allowance.Pool memory,
    Allowance.Pool stagedPages,
    Allowance.Pool temporaryFiles,
    Allowance.Pool answers,
    Holdings textWork,
    ConnectionPool connections) {
  public Sqlite library() {
    return sqlite.get();
  }

  /** The newest that the fleet may use now. */
  Edition edition() {
    return Edition.atLevel(level.getAsInt());
  }
}
