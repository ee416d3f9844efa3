/**
 * A data shard's leader, and a query's way to its object. A {@link
 * dev.flotilla.host.query.Leadership} lasts for one term, so being deposed throws all of it away at
 * once.
 */
package dev.flotilla.host.query;
