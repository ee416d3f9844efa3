/**
 * What data shards and ledger shards have in common: following the catalog feed, and being found by
 * their callers.
 */
package dev.flotilla.shard;
