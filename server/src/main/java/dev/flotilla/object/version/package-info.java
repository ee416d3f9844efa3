/** A database's versions at its leader, and the commits that make them. */
package dev.flotilla.object.version;
