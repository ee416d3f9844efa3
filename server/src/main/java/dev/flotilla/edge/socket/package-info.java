/**
 * Hrana 1 to 3 over WebSocket. The edge turns each of a connection's streams into pipelines and a
 * baton, so hosts know only one protocol. Stored SQL and cursors stay at the edge.
 */
package dev.flotilla.edge.socket;
