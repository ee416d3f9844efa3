/** The files that SQLite reads and writes, which Java supplies. */
package dev.flotilla.sqlite.file;
