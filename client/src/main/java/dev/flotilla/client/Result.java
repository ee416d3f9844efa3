package dev.flotilla.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one statement gave. */
public sealed interface Result {
  /** Each value is null, a Long, a Double, a String or a byte[]. */
  record Rows(List<String> columns, List<List<@Nullable Object>> rows, long affectedRows)
      implements Result {}

  /** The code is SQLite's, such as {@code SQLITE_CONSTRAINT}, or the platform's. */
  record Failed(String code, String message) implements Result {}

  /** The statement did not run, because an earlier one failed. */
  record Skipped() implements Result {}
}
