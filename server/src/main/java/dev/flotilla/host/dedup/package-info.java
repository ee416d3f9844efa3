/** Keeps a request that is sent again from being applied twice. */
package dev.flotilla.host.dedup;
