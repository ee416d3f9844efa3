/** Reads SQL text, where SQLite has no call that gives the answer. */
package dev.flotilla.sql.text;
