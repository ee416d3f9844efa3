/** SQLite's result codes, and the exception that carries one. */
package dev.flotilla.sqlite.error;
