package dev.flotilla.sql.connection;

import com.github.benmanes.caffeine.cache.Cache;
import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import dev.flotilla.runtime.Caches;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.schema.BTreeReader;
import dev.flotilla.sql.schema.Definition;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** Looks rows up by their rowids in the stored versions of a database. For a worker. */
public final class PastRows {
  private static final int KEPT_VERSIONS = 64;

  private record Tables(BTreeReader reader, Map<String, Integer> rootPages) {}

  private final Past past;
  private final PipelineTerms terms;
  private final Cache<Long, Tables> versions = Caches.bounded(KEPT_VERSIONS).build();

  public PastRows(Past past, PipelineTerms terms) {
    this.past = past;
    this.terms = terms;
  }

  /** The table's name is in lower case. */
  public boolean has(long version, String table, long rowid) {
    return look(version, table, rowid, _ -> true).isPresent();
  }

  /** The row's record, in SQLite's format. */
  public Optional<ByteString> get(long version, String table, long rowid) {
    return look(version, table, rowid, record -> ByteString.copyFrom(record.get()));
  }

  private <T> Optional<T> look(
      long version, String table, long rowid, Function<Supplier<ByteBuffer>, T> read) {
    if (version == 0) {
      return Optional.empty();
    }
    try {
      Tables tables = versions.get(version, this::tablesOf);
      return Optional.ofNullable(tables.rootPages().get(table))
          .flatMap(root -> tables.reader().find(root, rowid))
          .map(read);
    } catch (IndexOutOfBoundsException | IllegalArgumentException | BufferUnderflowException _) {
      throw SqlFailure.Code.SQLITE_IOERR.because("an earlier version of the database is malformed");
    }
  }

  private Tables tablesOf(long version) {
    byte[] header = past.read(1, version);
    BTreeReader reader =
        new BTreeReader(
            (number, _) -> {
              terms.checkBeforeRead();
              return ByteBuffer.wrap(past.read(number, version));
            },
            header);
    Map<String, Integer> rootPages = new HashMap<>();
    reader.forEach(
        1,
        row -> {
          Definition each = SchemaReader.readSchemaRow(row, header);
          if (each.isOrdinaryTable()) {
            rootPages.put(Ascii.toLowerCase(each.name()), each.rootPage());
          }
        });
    return new Tables(reader, rootPages);
  }
}
