/**
 * Raft for all the shards of a node. {@link dev.flotilla.raft.Replicas} puts the parts together.
 */
package dev.flotilla.raft;
