package dev.flotilla.edge.socket;

import dev.flotilla.hrana.HeapEstimate;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.hrana.SqlText;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StreamRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The texts that a WebSocket has stored. They serve all of its streams, which hosts know nothing
 * of, so the edge writes them into each request as it arrives.
 */
final class SocketSql {
  private static final int MAX_TEXTS = 4_096;
  private static final int TEXT_BYTES = 80;

  private final Belongings belongings;
  private final int maxBytes;
  private final Map<Integer, String> texts = new HashMap<>();
  private long storedBytes;

  /** What the request that is being expanded may still grow by. */
  private long roomBytes;

  /** {@code maxBytes} bounds all texts together, and what they add to one request. */
  SocketSql(Belongings belongings, int maxBytes) {
    this.belongings = belongings;
    this.maxBytes = maxBytes;
  }

  void store(int id, String sql) {
    if (texts.containsKey(id)) {
      throw Code.BAD_REQUEST.because("sql_id " + id + " is already in use");
    }
    if (texts.size() >= MAX_TEXTS || storedBytes + sql.length() > maxBytes) {
      throw Code.TOO_LARGE.because(
          "a connection can store " + MAX_TEXTS + " SQL texts, of " + maxBytes + " bytes in all");
    }
    texts.put(id, sql);
    storedBytes += sql.length();
    belongings.add(TEXT_BYTES + HeapEstimate.of(sql));
  }

  void remove(int id) {
    String sql = texts.remove(id);
    if (sql != null) {
      storedBytes -= sql.length();
      belongings.remove(TEXT_BYTES + HeapEstimate.of(sql));
    }
  }

  /** A copy. */
  Map<Integer, String> texts() {
    return Map.copyOf(texts);
  }

  long bytes() {
    return storedBytes;
  }

  int count() {
    return texts.size();
  }

  void clear() {
    List.copyOf(texts.keySet()).forEach(this::remove);
  }

  /** An id that is unknown, or that comes with a text, is left for the object to report. */
  StreamRequest expand(StreamRequest request) {
    roomBytes = maxBytes;
    if (texts.isEmpty()) {
      return request;
    }
    StreamRequest.Builder expanded = request.toBuilder();
    switch (request.getRequestCase()) {
      case EXECUTE -> expand(expanded.getExecuteBuilder().getStmtBuilder());
      case BATCH ->
          expanded
              .getBatchBuilder()
              .getBatchBuilder()
              .getStepsBuilderList()
              .forEach(step -> expand(step.getStmtBuilder()));
      case SEQUENCE -> expand(expanded.getSequenceBuilder());
      case DESCRIBE -> expand(expanded.getDescribeBuilder());
      default -> {}
    }
    return expanded.build();
  }

  /** What the last request that was expanded has grown by. */
  long addedBytes() {
    return maxBytes - roomBytes;
  }

  private void expand(Stmt.Builder statement) {
    if (statement.hasSqlId() && !statement.hasSql()) {
      text(statement.getSqlId()).ifPresent(sql -> statement.clearSqlId().setSql(sql));
    }
  }

  private void expand(SqlText.Builder text) {
    if (text.hasSqlId() && !text.hasSql()) {
      text(text.getSqlId()).ifPresent(sql -> text.clearSqlId().setSql(sql));
    }
  }

  private Optional<String> text(int id) {
    Optional<String> sql = Optional.ofNullable(texts.get(id));
    roomBytes -= sql.map(String::length).orElse(0);
    if (roomBytes < 0) {
      throw Code.TOO_LARGE.because(
          "with its stored SQL, the request is larger than the limit of " + maxBytes + " bytes");
    }
    return sql;
  }
}
