/**
 * Database objects: the actors that run tenants' SQL on a shard's leader.
 *
 * <p>An object has two halves. {@link dev.flotilla.object.DatabaseObject} lives on the node's loop:
 * it admits requests, keeps streams and holds replies at the output gate. Its {@code Engine} runs
 * on the SQL workers, one task at a time, and owns the connections, the write lock and the pages
 * that are not yet replicated. The halves share nothing but the messages between them.
 */
package dev.flotilla.object;
