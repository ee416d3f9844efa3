package dev.flotilla.control.store;

import static java.util.Collections.nCopies;

import com.google.common.collect.ImmutableMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;

/** The little that differs between the two databases that can hold the catalog. */
enum Dialect {
  POSTGRESQL(
      "BIGINT",
      Map.of(
          "ApplicationName", "flotilla",
          "connectTimeout", "2",
          "socketTimeout", "10",
          // Given several hosts, the driver would stay with a standby that can write nothing.
          "targetServerType", "primary",
          // Behind a pooler, a named statement would stay with a session that others then get.
          "prepareThreshold", "0",
          "cancelSignalTimeout", "1"),
      // A statement that the driver gives up on must not go on waiting for a lock, with a
      // connection of the server's.
      /* cancelSeconds= */ 9,
      // A sequencer that is paused in a transaction must not lock its successor out. A server that
      // confirms commits before they are on its disk would lose a restored catalog, of which there
      // is no other copy.
      """
      set_config('idle_in_transaction_session_timeout', '2000', true)
        || CASE current_setting('synchronous_commit')
          WHEN 'off' THEN set_config('synchronous_commit', 'on', true) ELSE '' END IS NOT NULL
      """),

  /** The write-ahead log and the busy timeout let two control processes share the file. */
  SQLITE(
      "INTEGER",
      Map.of("journal_mode", "WAL", "synchronous", "FULL", "busy_timeout", "2000"),
      /* cancelSeconds= */ 0,
      "TRUE");

  /** A table to select from, and the values of its parameters. */
  record Rows(String sql, List<Object> values) {}

  private final String keyType;
  private final ImmutableMap<String, String> settings;
  private final int cancelSeconds;
  private final String guard;

  Dialect(String keyType, Map<String, String> settings, int cancelSeconds, String guard) {
    this.keyType = keyType;
    this.settings = ImmutableMap.copyOf(settings);
    this.cancelSeconds = cancelSeconds;
    this.guard = guard;
  }

  static Dialect of(String url) {
    if (url.startsWith("jdbc:postgresql:")) {
      return POSTGRESQL;
    }
    if (url.startsWith("jdbc:sqlite:")) {
      return SQLITE;
    }
    // The URL may hold a password, so the message leaves it out.
    throw new IllegalArgumentException(
        "the catalog's URL must start with jdbc:postgresql: or jdbc:sqlite:");
  }

  /** The type of a 64-bit primary key. */
  String keyType() {
    return keyType;
  }

  /** After how long a statement is cancelled, or 0 for never. */
  int cancelSeconds() {
    return cancelSeconds;
  }

  /**
   * A condition that always holds, and makes the settings of the transaction that evaluates it.
   * Settings of the session would not do, since a pooler lends a session for one transaction only,
   * and a statement of their own would double the store's operations.
   */
  String guard() {
    return guard;
  }

  /**
   * PostgreSQL plans each statement anew, and a parameter for each value would take most of its
   * time.
   */
  Rows rows(long[] sequences, long[] checksums, byte[][] entries) {
    if (this == POSTGRESQL) {
      return new Rows("unnest(?, ?, ?)", List.of(sequences, checksums, entries));
    }
    List<Object> values = new ArrayList<>();
    for (int i = 0; i < entries.length; i++) {
      values.addAll(List.of(sequences[i], checksums[i], entries[i]));
    }
    return new Rows(
        "(VALUES " + String.join(",", nCopies(entries.length, "(?,?,?)")) + ")", values);
  }

  Properties settings() {
    Properties properties = new Properties();
    properties.putAll(settings);
    return properties;
  }
}
