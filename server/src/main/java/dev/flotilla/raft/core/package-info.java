/**
 * The protocol, as a pure state machine with one class for each role. It takes messages and time,
 * and yields writes, sends and a commit index.
 */
package dev.flotilla.raft.core;
