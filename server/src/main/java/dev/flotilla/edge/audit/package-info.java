/**
 * The list of management calls. Each edge keeps those that it answered on its own disk, and gives
 * another edge a copy. So a call costs nothing in the central store, and a reader asks every edge.
 */
package dev.flotilla.edge.audit;
