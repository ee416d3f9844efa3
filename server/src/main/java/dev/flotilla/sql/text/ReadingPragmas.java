package dev.flotilla.sql.text;

/** The pragmas that only describe or check a database. */
public final class ReadingPragmas {
  private ReadingPragmas() {}

  public static boolean include(String sql) {
    SqlTokens tokens = new SqlTokens(sql);
    if (!tokens.skip("PRAGMA")) {
      return false;
    }
    var _ = tokens.skip("main", ".");
    return switch (tokens.nextName()) {
      case "table_info",
          "table_xinfo",
          "table_list",
          "index_info",
          "index_xinfo",
          "index_list",
          "foreign_key_list",
          "foreign_key_check",
          "integrity_check",
          "quick_check" ->
          true;
      case "user_version",
          "application_id",
          "schema_version",
          "page_count",
          "page_size",
          "freelist_count" ->
          tokens.isAtAny("", ";");
      default -> false;
    };
  }
}
