package dev.flotilla.object.session;

import dev.flotilla.object.port.Activity;
import dev.flotilla.object.port.DatabaseView;
import dev.flotilla.object.port.ReadSource;
import dev.flotilla.object.version.Version;
import dev.flotilla.pages.Header;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.sql.connection.Backing;
import dev.flotilla.sql.connection.SchemaMemo;
import dev.flotilla.wire.catalog.Database;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;

/** The last version that a leader's object has stored. */
public final class StoredView implements DatabaseView {
  /** An object's stored versions. */
  public record Source(OpenDatabase database) implements ReadSource {
    @Override
    public DatabaseView latest() {
      return new StoredView(database);
    }
  }

  private final OpenDatabase database;
  private final Version version;

  public StoredView(OpenDatabase database) {
    this.database = database;
    this.version = database.pages.stored();
  }

  /** Whether the call is a lone read that has passed its barrier for this object. */
  public static boolean wasTried(QueryCall call, OpenDatabase database) {
    return call.triedOn instanceof Source source && source.database == database;
  }

  @Override
  public Database record() {
    return database.record;
  }

  @Override
  public long version() {
    return version.number;
  }

  @Override
  public int pageCount() {
    return version.pageCount;
  }

  @Override
  public long contentId() {
    return version.contentId;
  }

  @Override
  public SchemaMemo schema() {
    return version.schema;
  }

  @Override
  public boolean copyPage(int number, MemorySegment memory, long offset) {
    return database.pages.copy(version, version.number, number, memory, offset);
  }

  @Override
  public byte[] header(Backing reader) {
    byte[] header = version.header;
    if (header == null) {
      header = Arrays.copyOf(reader.read(1), Header.END);
      version.header = header;
    }
    return header;
  }

  @Override
  public boolean keepsPages() {
    return false;
  }

  @Override
  public boolean isServing() {
    // In this order, since a move stops the object and then opens its gate.
    return !database.isGateShut && database.stopped == null;
  }

  @Override
  public Activity activity() {
    return database.activity;
  }

  @Override
  public void onUsed() {
    database.used = true;
  }

  @Override
  public void onSlow(String sql, long nanos, long rowsRead) {
    database.shard.onSlow(database.record, sql, nanos, rowsRead);
  }

  @Override
  public List<String> replicas() {
    return database.replicas();
  }
}
