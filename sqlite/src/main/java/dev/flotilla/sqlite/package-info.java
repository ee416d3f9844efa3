/**
 * SQLite's C API, through the Foreign Function API. The library gets its files and its memory from
 * Java: each {@link dev.flotilla.sqlite.Connection} has a {@link dev.flotilla.sqlite.Supervisor},
 * which supplies both and may refuse anything. The policy is in {@code dev.flotilla.sql}.
 */
package dev.flotilla.sqlite;
