/**
 * Drives a node's cores, so that they share each write, fsync and network message, and joins each
 * core to its state machine.
 */
package dev.flotilla.raft.driver;
