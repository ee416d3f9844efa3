/**
 * The catalog as one ordered, compacted log, and the protocol that copies it.
 *
 * <p>The central store, each sequencer and each routing replica hold the same log. Replaying it
 * gives the map of accounts, groups, databases and shards, and trimming removes only entries that
 * the replay does not need, so the log is its own snapshot.
 */
package dev.flotilla.catalog;
