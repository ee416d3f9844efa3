/**
 * Live updates at an edge: one subscription for each database, and the streams of its listeners.
 */
package dev.flotilla.edge.live;
