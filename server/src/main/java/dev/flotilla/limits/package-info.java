/**
 * How accounts share a node: its loop, its memory, and its capacity for large messages. These
 * classes decide who waits and who is refused, and know nothing of what the work is.
 */
package dev.flotilla.limits;
