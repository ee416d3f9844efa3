/**
 * The central region. One {@link dev.flotilla.control.Control} node at a time is the sequencer: it
 * turns management calls into catalog entries, writes them to the central store, publishes them at
 * the sites, delivers them to their shards, and only then answers. It also places shards. No query
 * depends on anything here.
 */
package dev.flotilla.control;
