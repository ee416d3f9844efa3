/** Finds damaged or old copies, and brings a shard back by an override or from a backup. */
package dev.flotilla.raft.recovery;
