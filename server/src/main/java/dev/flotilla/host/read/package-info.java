/**
 * Answers lone reads outside their database's object: on any of the leader's loops, and, while the
 * database is hot, from copies on other hosts.
 */
package dev.flotilla.host.read;
