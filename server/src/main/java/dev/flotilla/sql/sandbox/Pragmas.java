package dev.flotilla.sql.sandbox;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import dev.flotilla.sql.text.ForeignKeysPragma;
import org.jspecify.annotations.Nullable;

/** What a tenant may do with each PRAGMA. */
public final class Pragmas {
  enum Rule {
    /** The pragma inspects or changes the database, and leaves nothing on the connection. */
    OPEN(
        """
        application_id compile_options data_version database_list foreign_key_check foreign_key_list
        freelist_count incremental_vacuum index_info index_list index_xinfo integrity_check optimize
        page_count pragma_list quick_check shrink_memory table_info table_list table_xinfo
        user_version wal_checkpoint
        """),
    /** SQLite's answer would show what the connection's earlier streams used. */
    LISTING("collation_list function_list module_list"),
    /** A setting that lasts for the stream. */
    STREAM(
        """
        analysis_limit auto_vacuum automatic_index case_sensitive_like cell_size_check
        count_changes defer_foreign_keys empty_result_callbacks foreign_keys full_column_names
        ignore_check_constraints legacy_alter_table query_only read_uncommitted recursive_triggers
        reverse_unordered_selects secure_delete short_column_names trusted_schema
        """),
    /** Tuning that is the host's business. Setting it does nothing. */
    FIXED(
        """
        cache_size cache_spill checkpoint_fullfsync default_cache_size encoding fullfsync page_size
        synchronous temp_store
        """),
    /** As {@link #FIXED}, but SQLite answers a change with the value that is now in force. */
    FIXED_AND_ECHOED(
        """
        busy_timeout journal_mode journal_size_limit locking_mode max_page_count mmap_size threads
        wal_autocheckpoint
        """),
    /** Setting it could corrupt the database. */
    READ_ONLY("schema_version writable_schema"),
    /** The pragma concerns the whole process. */
    REFUSED("data_store_directory hard_heap_limit soft_heap_limit temp_store_directory"),
    /** The pragma does nothing, as in SQLite, even if a later library knows it. */
    UNKNOWN("");

    private final ImmutableSet<String> names;

    Rule(String names) {
      this.names = ImmutableSet.copyOf(Splitter.onPattern("\\s").omitEmptyStrings().split(names));
    }
  }

  private static final ImmutableMap<String, Rule> RULES = index();

  private static final ImmutableSet<String> OF_SCHEMA =
      ImmutableSet.of(
          "foreign_key_list",
          "index_info",
          "index_list",
          "index_xinfo",
          "table_info",
          "table_list",
          "table_xinfo");

  private Pragmas() {}

  private static ImmutableMap<String, Rule> index() {
    ImmutableMap.Builder<String, Rule> rules = ImmutableMap.builder();
    for (Rule rule : Rule.values()) {
      rule.names.forEach(name -> rules.put(name, rule));
    }
    return rules.buildOrThrow();
  }

  static Rule rule(String name) {
    return RULES.getOrDefault(name, Rule.UNKNOWN);
  }

  /**
   * Whether it names a setting that ends with its stream, and that SQLite would keep for longer.
   */
  public static boolean endsWithStream(String name) {
    // The first is stored in a new database, and the second ends with its transaction anyway.
    return rule(name) == Rule.STREAM
        && !name.equals("auto_vacuum")
        && !name.equals("defer_foreign_keys");
  }

  /** Whether it tells nothing that the schema's table does not. */
  static boolean describesSchema(String name) {
    return OF_SCHEMA.contains(name);
  }

  /** Whether it changes nothing, and tells nothing of any table's rows. */
  static boolean suitsTokenForTables(String name, String argument) {
    if (name.equals("foreign_keys")) {
      return argument.isEmpty() || ForeignKeysPragma.ON.contains(argument);
    }
    return describesSchema(name)
        || (isInHeader(name) && argument.isEmpty())
        || rule(name) == Rule.FIXED
        || rule(name) == Rule.FIXED_AND_ECHOED;
  }

  static boolean checksIntegrity(String name) {
    return name.equals("integrity_check") || name.equals("quick_check");
  }

  /** Whether it sets a number in its database's header. */
  static boolean isInHeader(String name) {
    return name.equals("user_version") || name.equals("application_id");
  }

  /** The SQL that answers in place of a {@link Rule#FIXED_AND_ECHOED} pragma, if any does. */
  static @Nullable String echo(String name, boolean sets) {
    if (name.equals("journal_mode")) {
      // Readers have snapshots and never block the writer, which is what an app asks WAL for.
      return "SELECT 'wal' AS journal_mode";
    }
    return sets ? "PRAGMA " + name : null;
  }
}
