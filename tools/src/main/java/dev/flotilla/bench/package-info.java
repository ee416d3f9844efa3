/**
 * The load generator. It uses the public API alone, sends on a schedule that answers cannot slow,
 * counts each wait from the moment the request was due, and checks every answer against a model of
 * its database. Each database belongs to one of the generator's threads, so models need no locks.
 */
package dev.flotilla.bench;
