/**
 * A typed client of the public API: management calls, and Hrana as JSON. It never retries, and its
 * futures never fail: whatever happens to a request is a {@link dev.flotilla.client.Reply}, so a
 * caller can tell a refusal from an unknown outcome.
 */
package dev.flotilla.client;
