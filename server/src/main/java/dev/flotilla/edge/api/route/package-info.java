/** What all calls share: the table of routes, their callers, bodies and refusals. */
package dev.flotilla.edge.api.route;
