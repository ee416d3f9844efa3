package dev.flotilla.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one statement gave. */
public sealed interface Result {
  /** Reads a value of Hrana's JSON, as {@link Rows} has them. */
  static @Nullable Object value(JsonNode json) {
    return Pipelines.value(json);
  }

  /** Each value is null, a Long, a Double, a String or a byte[]. */
  record Rows(List<String> columns, List<List<@Nullable Object>> rows, long affectedRows)
      implements Result {}

  /** The code is SQLite's, such as {@code SQLITE_CONSTRAINT}, or the platform's. */
  record Failed(String code, String message) implements Result {}

  /** The statement did not run, because an earlier one failed. */
  record Skipped() implements Result {}
}
