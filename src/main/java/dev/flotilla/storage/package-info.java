/**
 * A node's disk: sorted key spaces that all roles share, with one log and one fsync for them all.
 * {@link dev.flotilla.storage.Store} is the contract, and {@link dev.flotilla.storage.RocksStore}
 * keeps it with RocksDB.
 */
package dev.flotilla.storage;
