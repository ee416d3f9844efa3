/** Copies a shard's state to a follower that the log can no longer bring up to date. */
package dev.flotilla.raft.snapshot;
