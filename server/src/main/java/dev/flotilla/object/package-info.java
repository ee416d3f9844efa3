/**
 * Database objects: the actors that run tenants' SQL on a shard's leader.
 *
 * <p>{@link dev.flotilla.object.DatabaseObject} admits requests and keeps streams. Its {@code
 * Engine} gives each request turns on a {@code Connection}, on the loop if they are brief and on a
 * worker if not. A turn reads one {@code Version} of the {@code WorkingCopy}. Its commits go
 * through the {@code OutputGate} to the log, and its answer waits there for whatever it has seen.
 */
package dev.flotilla.object;
