/**
 * What objects share with their host: the shard that they call, the threads that they run on, and
 * what they count.
 */
package dev.flotilla.object.port;
