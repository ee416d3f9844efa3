/**
 * Database objects: the actors that run tenants' SQL on a shard's leader.
 *
 * <p>{@link dev.flotilla.object.DatabaseObject} joins the parts. {@code ActiveRequests} admits a
 * request, which then goes through the states of {@code RequestState}. The {@code Engine} gives it
 * turns on a {@code ReadWriteSession}, on the loop if they are brief and on a worker if not. A turn
 * reads one {@code Version} of the {@code WorkingCopy}. Its commits go through the {@code
 * OutputGate} to the log, and its answer waits there for whatever it has seen. {@code Replies} then
 * ends the request, and leaves its stream with the {@code IdleStreams}.
 */
package dev.flotilla.object;
