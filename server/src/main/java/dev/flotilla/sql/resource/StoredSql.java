package dev.flotilla.sql.resource;

import static dev.flotilla.sql.resource.SqlFailure.Code.PROTOCOL_ERROR;
import static dev.flotilla.sql.resource.SqlFailure.Code.SQL_STORE_TOO_LARGE;
import static dev.flotilla.sql.resource.SqlFailure.Code.SQL_STORE_TOO_MANY;

import dev.flotilla.runtime.WireReader;
import dev.flotilla.wire.hrana.CloseSql;
import dev.flotilla.wire.hrana.StoreSql;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * The SQL texts that a stream has stored, to refer to by number. Each counts as its length in
 * characters, so that unpacking a stream reads none of them.
 */
public final class StoredSql {
  private static final int MAX_TEXTS = 1000;

  /** What a text takes of the heap beside its letters, however few those are. */
  public static final int TEXT_BYTES = 96;

  private final long limitBytes;
  private final Map<Integer, String> texts = new HashMap<>();
  private long bytes;

  public StoredSql(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public void store(WireReader request) {
    int id = request.next(StoreSql.SQL_ID_FIELD_NUMBER) ? (int) request.number() : 0;
    String sql = request.rewind().next(StoreSql.SQL_FIELD_NUMBER) ? request.string() : "";
    if (texts.containsKey(id)) {
      throw PROTOCOL_ERROR.because("SQL text " + id + " is already stored");
    }
    if (texts.size() >= MAX_TEXTS) {
      throw SQL_STORE_TOO_MANY.because("the limit is " + MAX_TEXTS + " stored SQL texts");
    }
    if (bytes + sql.length() > limitBytes) {
      throw SQL_STORE_TOO_LARGE.because(
          "the limit on a stream's stored SQL is " + SqlFailure.size(limitBytes));
    }
    put(id, sql);
  }

  public void restore(Map<Integer, String> packed) {
    packed.forEach(this::put);
  }

  private void put(Integer id, String sql) {
    texts.put(id, sql);
    bytes += sql.length();
  }

  public void close(WireReader request) {
    String sql =
        texts.remove(request.next(CloseSql.SQL_ID_FIELD_NUMBER) ? (int) request.number() : 0);
    if (sql != null) {
      bytes -= sql.length();
    }
  }

  public String get(int id) {
    String text = texts.get(id);
    if (text == null) {
      throw PROTOCOL_ERROR.because("SQL text " + id + " is not stored");
    }
    return text;
  }

  public Map<Integer, String> texts() {
    return Collections.unmodifiableMap(texts);
  }

  public long bytes() {
    return bytes;
  }

  public long heapBytes() {
    return bytes + (long) TEXT_BYTES * texts.size();
  }

  public void clear() {
    texts.clear();
    bytes = 0;
  }
}
