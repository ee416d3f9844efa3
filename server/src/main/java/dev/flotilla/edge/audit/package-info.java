/**
 * The list of management calls. Each edge keeps those that it answered on its own disk, so a call
 * costs no message and nothing in the central store, and a reader asks every edge.
 */
package dev.flotilla.edge.audit;
