/**
 * Decides where shards and databases live, and which nodes are in the fleet. The {@code Placer}
 * polls the hosts, and then lets each part act on their reports by appending entries to the
 * sequencer.
 */
package dev.flotilla.control.placement;
