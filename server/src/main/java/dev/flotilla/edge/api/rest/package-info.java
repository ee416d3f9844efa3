/** The management calls, which follow Turso's Platform API. */
package dev.flotilla.edge.api.rest;
