/** The production store: a data folder, with RocksDB and real files and threads. */
package dev.flotilla.storage.rocks;
