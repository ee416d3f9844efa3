/** The host role: the shards that a node is a member of, and the work of those that it leads. */
package dev.flotilla.host;
