/**
 * Puts the catalog's changes in order. Each entry is stored centrally, published to the routing
 * replicas and committed by its shard, in that order.
 *
 * <p>A node waits as a {@code Standby}, begins an {@code Epoch} with a {@code Takeover}, and gives
 * up that epoch on any doubt. Nothing here knows what an entry means.
 */
package dev.flotilla.control.sequencer;
