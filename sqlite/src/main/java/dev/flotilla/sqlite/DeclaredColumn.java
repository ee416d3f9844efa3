package dev.flotilla.sqlite;

import static dev.flotilla.sqlite.ffi.Memory.NULL;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.flotilla.sqlite.error.ResultCode;
import dev.flotilla.sqlite.ffi.Memory;
import dev.flotilla.sqlite.ffi.NativeFunction;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Optional;

/** A table's column in the schema that a connection has loaded. Finding it runs no statement. */
public record DeclaredColumn(String type, boolean isInPrimaryKey) {
  /**
   * A rowid counts as a column.
   *
   * @param schema empty to look for the table as a query would
   */
  public static Optional<DeclaredColumn> find(
      Connection connection, String schema, String table, String column) {
    connection.enter();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment type = arena.allocate(JAVA_LONG);
      MemorySegment isKey = arena.allocate(JAVA_INT);
      NativeFunction metadata = connection.api().tableColumnMetadata;
      long code =
          metadata.call(
              connection.handle(),
              schema.isEmpty() ? NULL : arena.allocateFrom(schema).address(),
              arena.allocateFrom(table).address(),
              arena.allocateFrom(column).address(),
              type.address(),
              NULL,
              NULL,
              isKey.address(),
              NULL);
      if ((int) code == ResultCode.ERROR && !connection.hasFailedCallback()) {
        return Optional.empty();
      }
      connection.check(code);
      return Optional.of(
          new DeclaredColumn(
              Memory.getString(type.get(JAVA_LONG, 0)), isKey.get(JAVA_INT, 0) != 0));
    }
  }
}
