/**
 * The public API: the URLs and JSON of the management calls, which follow Turso's Platform API, and
 * the endpoints of Hrana. It only translates; the rules are in the typed services that it calls.
 */
package dev.flotilla.edge.api;
