/** Takes a pipeline from an edge to its database's shard, so that it is applied at most once. */
package dev.flotilla.edge.query;
