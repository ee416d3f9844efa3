package dev.flotilla.control;

import com.google.common.collect.ImmutableMap;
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
          // A sequencer that is paused in a transaction must not lock its successor out.
          "options", "-c idle_in_transaction_session_timeout=2000")),

  /** The write-ahead log and the busy timeout let two control processes share the file. */
  SQLITE("INTEGER", Map.of("journal_mode", "WAL", "synchronous", "FULL", "busy_timeout", "2000"));

  private final String keyType;
  private final ImmutableMap<String, String> settings;

  Dialect(String keyType, Map<String, String> settings) {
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

  Properties settings() {
    Properties properties = new Properties();
    properties.putAll(settings);
    return properties;
  }
}
