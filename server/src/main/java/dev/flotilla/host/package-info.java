/**
 * The host role: the shards that a node is a member of, and the work of those that it leads.
 *
 * <p>{@code state} holds what a data shard replicates. {@code Leadership} is everything that only
 * its leader has, and lasts for one term, so being deposed throws all of it away at once. {@code
 * move}, {@code copy} and {@code history} see it only as a {@code leader.ShardLeader}.
 */
package dev.flotilla.host;
