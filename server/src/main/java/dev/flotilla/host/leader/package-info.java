/**
 * The core of a data shard's leader, which its features build on: the term and its log, the
 * databases' objects, and the gate at which their queries wait.
 */
package dev.flotilla.host.leader;
