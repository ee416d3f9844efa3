/** The functions of SQL that Turso's databases have besides SQLite's own and those of vectors. */
package dev.flotilla.sqlite.function;
