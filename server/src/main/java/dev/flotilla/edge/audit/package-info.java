/**
 * The way into and out of the list of management calls. A node keeps its entries on its own disk
 * until a ledger shard has them, and a reader asks the ledger shards. So a call costs nothing in
 * the central store, and is recorded even while the ledger is out of reach.
 */
package dev.flotilla.edge.audit;
