/**
 * A leader's side of read regions. It keeps an outpost in each, and announces every commit there
 * before it logs it. So nothing that a shard has applied is news to a region that serves.
 */
package dev.flotilla.host.region;
