/**
 * The edge role: it checks tokens, finds databases and passes calls on. It keeps nothing but
 * caches, so any edge can serve any call. {@link dev.flotilla.edge.Edge} is the typed service,
 * which knows nothing of HTTP, and {@code edge.http} puts it on the network.
 */
package dev.flotilla.edge;
