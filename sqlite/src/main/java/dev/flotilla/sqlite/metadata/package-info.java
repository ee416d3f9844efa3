/** What a database's header and a connection's pragmas say about SQLite and its functions. */
package dev.flotilla.sqlite.metadata;
