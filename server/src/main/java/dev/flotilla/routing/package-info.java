/**
 * The whole catalog at every site. A {@link dev.flotilla.routing.RoutingReplica} follows the feed
 * and answers look-ups from its own disk, asking its peers when an answer must be certain. Edges
 * and hosts reach it through a {@link dev.flotilla.routing.RoutingClient}. No answer waits on the
 * central region.
 */
package dev.flotilla.routing;
