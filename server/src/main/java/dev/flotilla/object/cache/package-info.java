/** A node's cache of stored pages, for all of its databases. */
package dev.flotilla.object.cache;
