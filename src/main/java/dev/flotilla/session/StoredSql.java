package dev.flotilla.session;

import static dev.flotilla.session.SqlFailure.Code.PROTOCOL_ERROR;
import static dev.flotilla.session.SqlFailure.Code.SQL_STORE_TOO_LARGE;
import static dev.flotilla.session.SqlFailure.Code.SQL_STORE_TOO_MANY;

import com.google.common.base.Utf8;
import dev.flotilla.wire.hrana.SqlText;
import dev.flotilla.wire.hrana.Stmt;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/** The SQL texts that a stream has stored, to refer to by number. */
final class StoredSql {
  private static final int MAX_TEXTS = 1000;

  private final long limitBytes;
  private final Map<Integer, String> texts = new HashMap<>();
  private long bytes;

  StoredSql(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  void store(int id, String sql) {
    if (texts.containsKey(id)) {
      throw PROTOCOL_ERROR.because("SQL text " + id + " is already stored");
    }
    if (texts.size() >= MAX_TEXTS) {
      throw SQL_STORE_TOO_MANY.because("the limit is " + MAX_TEXTS + " stored SQL texts");
    }
    int size = Utf8.encodedLength(sql);
    if (bytes + size > limitBytes) {
      throw SQL_STORE_TOO_LARGE.because(
          "the limit on a stream's stored SQL is " + SqlFailure.size(limitBytes));
    }
    texts.put(id, sql);
    bytes += size;
  }

  void close(int id) {
    String sql = texts.remove(id);
    if (sql != null) {
      bytes -= Utf8.encodedLength(sql);
    }
  }

  String resolve(Stmt stmt) {
    return resolve(stmt.hasSql(), stmt.getSql(), stmt.hasSqlId(), stmt.getSqlId());
  }

  String resolve(SqlText text) {
    return resolve(text.hasSql(), text.getSql(), text.hasSqlId(), text.getSqlId());
  }

  private String resolve(boolean hasSql, String sql, boolean hasId, int id) {
    if (hasSql == hasId) {
      throw PROTOCOL_ERROR.because("exactly one of sql and sql_id must be given");
    }
    String text = hasSql ? sql : texts.get(id);
    if (text == null) {
      throw PROTOCOL_ERROR.because("SQL text " + id + " is not stored");
    }
    return text;
  }

  Map<Integer, String> texts() {
    return Collections.unmodifiableMap(texts);
  }

  long bytes() {
    return bytes;
  }

  void clear() {
    texts.clear();
    bytes = 0;
  }
}
