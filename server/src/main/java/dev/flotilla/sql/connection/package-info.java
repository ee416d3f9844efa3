/** One SQLite connection over a database's pages, its statements, and the pool that reuses it. */
package dev.flotilla.sql.connection;
