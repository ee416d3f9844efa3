package dev.flotilla.control.store;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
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
          "targetServerType", "primary"),
      // Not as the driver's options, which the URL's own would replace. A sequencer that is paused
      // in a transaction must not lock its successor out, and a statement that the driver has given
      // up on must not go on waiting for a lock, with a connection of the server's. A server that
      // confirms commits
      // before they are on its disk would lose a restored catalog, of which there is no other copy.
      List.of(
          "SET idle_in_transaction_session_timeout = 2000",
          "SET statement_timeout = 9000",
          "DO $$ BEGIN IF current_setting('synchronous_commit') = 'off' THEN SET synchronous_commit"
              + " = on; END IF; END $$")),

  /** The write-ahead log and the busy timeout let two control processes share the file. */
  SQLITE(
      "INTEGER",
      Map.of("journal_mode", "WAL", "synchronous", "FULL", "busy_timeout", "2000"),
      List.of());

  private final String keyType;
  private final ImmutableMap<String, String> settings;
  private final ImmutableList<String> setUp;

  Dialect(String keyType, Map<String, String> settings, List<String> setUp) {
    this.setUp = ImmutableList.copyOf(setUp);
    this.keyType = keyType;
    this.settings = ImmutableMap.copyOf(settings);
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

  /** The statements with which each connection starts. */
  List<String> setUp() {
    return setUp;
  }

  Properties settings() {
    Properties properties = new Properties();
    properties.putAll(settings);
    return properties;
  }
}
