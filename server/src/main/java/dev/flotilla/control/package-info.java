/**
 * The central region. One {@link dev.flotilla.control.Control} node at a time is the sequencer: it
 * turns management calls into catalog entries, writes them to the central store, publishes them at
 * the sites, delivers them to their shards, and only then answers. It also places shards. No query
 * depends on anything here.
 *
 * <p>Each package uses only those before it: {@code store}, {@code sequencer}, {@code placement},
 * {@code commands}. This one wires them together.
 */
package dev.flotilla.control;
