/**
 * Raft for all the shards of a node.
 *
 * <p>The core is {@code Raft}, its {@code Log} and one class for each {@code Role}. It takes
 * messages and time, and yields writes, sends and a commit index. {@link
 * dev.flotilla.consensus.Replicas} drives the cores, so that they share each write, fsync and
 * network message, and a {@code Member} joins each core to its state machine.
 */
package dev.flotilla.consensus;
