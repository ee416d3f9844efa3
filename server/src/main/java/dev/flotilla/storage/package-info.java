/**
 * A node's disk: sorted key spaces that all roles share, with one log and one sync for them all.
 * {@link dev.flotilla.storage.Store} is the contract. {@link dev.flotilla.storage.log.LoggedStore}
 * keeps it, and {@link dev.flotilla.storage.rocks.RocksStore} gives that real files, RocksDB and
 * threads.
 */
package dev.flotilla.storage;
