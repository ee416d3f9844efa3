/**
 * What a data shard replicates, and how each log entry changes it. Every replica runs this code, so
 * it knows nothing of leaders, objects or the network.
 */
package dev.flotilla.host.state;
